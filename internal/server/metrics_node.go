package server

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/health/degradation"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/storage/disk"
)

// collectTimeout bounds each query behind /metrics, which must work during an outage.
const collectTimeout = 2 * time.Second

// nodeCollector reads the node's state at scrape time. It is an unchecked
// collector, because most of its series are absent during recovery.
type nodeCollector struct {
	server *server
}

// sampleWriter emits one sample per call. labels alternates names and values.
type sampleWriter chan<- prometheus.Metric

func (w sampleWriter) write(kind prometheus.ValueType, name, help string, value float64, labels ...string) {
	constLabels := prometheus.Labels{}
	for index := 0; index < len(labels); index += 2 {
		constLabels[labels[index]] = labels[index+1]
	}
	w <- prometheus.MustNewConstMetric(prometheus.NewDesc("sidelog_"+name, help, nil, constLabels), kind, value)
}

func (w sampleWriter) writeGauge(name, help string, value uint64, labels ...string) {
	w.write(prometheus.GaugeValue, name, help, float64(value), labels...)
}

func (w sampleWriter) writeCounter(name, help string, value uint64) {
	w.write(prometheus.CounterValue, name, help, float64(value))
}

func (nodeCollector) Describe(chan<- *prometheus.Desc) {}

func (c nodeCollector) Collect(samples chan<- prometheus.Metric) {
	w, s := sampleWriter(samples), c.server
	for _, limit := range []*slotLimit{s.limits.connections, s.limits.payloadConnections, s.limits.uploads, s.limits.streams, s.limits.appendStreams, s.limits.subscriptions} {
		w.writeGauge("limit_used", "Slots in use.", uint64(limit.used.Load()), "resource", limit.resource)
		w.writeGauge("limit_capacity", "Slots beyond which requests are refused.", uint64(limit.capacity), "resource", limit.resource)
	}
	if s.credentials != nil {
		w.writeGauge("certificate_expiry_timestamp_seconds", "Earliest expiry time in the node certificate's chain.", uint64(s.credentials.GetExpiry().Unix()))
	}
	current := s.instance.Load()
	w.writeGauge("ready", "1 once recovery has finished.", toSample(current != nil))
	if current != nil {
		collectNodeStatus(w, current)
		collectReplicas(w, current)
		collectScheduler(w, current)
		collectOverview(w, current)
	}
}

func collectNodeStatus(w sampleWriter, current *instance) {
	status := current.node.GetStatus()
	w.writeGauge("replicas", "Replicas on this node.", status.ReplicaCount)
	w.writeGauge("leaders", "Groups that this node leads.", status.LeaderCount)
	w.writeGauge("inline_bytes", "Log bytes in the main store.", status.InlineBytes)
	w.writeGauge("side_bytes", "Log bytes in side files.", status.SideBytes)
	w.writeGauge("side_files", "Referenced side files.", status.SideFileCount)
	w.writeGauge("halted_replicas", "Replicas that have stopped applying entries.", status.HaltedReplicaCount)
	w.writeGauge("damaged_side_files", "Side files that await repair.", status.DamagedFileCount)
	w.writeGauge("damaged_entries", "Entries of the main store that await repair.", status.DamagedEntryCount)
	w.writeGauge("damaged_index_tables", "Tables of the main store's index that failed the last scrub.", status.DamagedTableCount)
	w.writeCounter("repaired_entries_total", "Entries repaired from other replicas.", status.RepairedEntryCount)
	w.writeGauge("disk_used_bytes", "Disk space in use.", status.DiskUsedBytes)
	w.writeGauge("disk_available_bytes", "Disk space left.", status.DiskAvailableBytes)
	for name, volume := range map[string]*api.VolumeStatus{"data": status.DataVolume, "side": status.SideVolume} {
		if volume != nil {
			w.writeGauge("volume_used_bytes", "Disk space in use on each volume of a node with --side-dir.", volume.UsedBytes, "volume", name)
			w.writeGauge("volume_available_bytes", "Disk space left on each volume of a node with --side-dir.", volume.AvailableBytes, "volume", name)
		}
	}
	w.writeGauge("uploads_in_flight", "Payloads being staged.", status.UploadsInFlight)
	w.writeGauge("peers", "Nodes that this node exchanges messages with.", status.PeerCount)
	w.write(prometheus.GaugeValue, "clock_skew_seconds", "How far this node's clock is ahead of its peers' median.", status.GetClockSkew().Seconds())
	w.writeCounter("cursor_passes_total", "Times that retention or a forced truncation has dropped records which a cursor had not read.", status.CursorPassCount)
	w.writeCounter("degradations_total", "Times that this node has become degraded.", status.DegradationCount)
	for _, cause := range degradation.ListCauses() {
		w.writeGauge("degraded", "1 for the cause for which this node is degraded.", toSample(degradation.GetCause(status.DegradedReason) == cause), "cause", string(cause))
	}
	w.writeCounter("elections_total", "Elections won, leadership transfers included.", status.ElectionCount)
	w.writeCounter("leader_transfers_total", "Elections won through a leadership transfer.", status.TransferCount)
	importedCount, importedBytes := current.node.GetJobs().CountSaved()
	w.writeCounter("imported_records_total", "Saved uploads, imported files and records with a job ID.", importedCount)
	w.writeCounter("imported_bytes_total", "Bytes of those records.", importedBytes)
	w.writeCounter("payload_written_bytes_total", "Payload bytes synced to side files.", status.PayloadWrittenBytes)
	w.writeCounter("disk_written_bytes_total", "Bytes sent to the block layer.", status.DiskWrittenBytes)
	levels := []string{api.SpaceLargeImportsRefused}
	for level := disk.SpaceOK; level <= disk.SpaceExhausted; level++ {
		levels = append(levels, level.String())
	}
	for _, level := range levels {
		w.writeGauge("space_level", "1 for the current disk space level.", toSample(status.Space == level), "level", level)
	}
}

func collectReplicas(w sampleWriter, current *instance) {
	replicas, err := current.listReplicas(context.Background())
	if err != nil {
		return
	}
	var leaderlessCount, laggingCount, maxLagEntries uint64
	for _, replica := range replicas {
		leaderlessCount += toSample(replica.LeaderStoreId == 0)
		laggingCount += toSample(len(replica.Problems) > 0)
		maxLagEntries = max(maxLagEntries, replica.MaxLagEntries)
	}
	w.writeGauge("leaderless_replicas", "Replicas on this node that know no leader.", leaderlessCount)
	w.writeGauge("lagging_groups", "Groups led by this node with a voter or learner that it has not seen keep up.", laggingCount)
	w.writeGauge("max_lag_entries", "The most entries that a member of a group led by this node lacks.", maxLagEntries)
}

func (i *instance) listReplicas(ctx context.Context) ([]*pb.ReplicaSummary, error) {
	ctx, cancel := context.WithTimeout(ctx, collectTimeout)
	defer cancel()
	return i.node.ListReplicas(ctx)
}

func toSample(condition bool) uint64 {
	if condition {
		return 1
	}
	return 0
}

func collectScheduler(w sampleWriter, current *instance) {
	for _, stats := range current.node.GetScheduler().ListStats() {
		write := func(kind prometheus.ValueType, name, help string, value float64, labels ...string) {
			w.write(kind, "scheduler_"+name, help, value, append(labels, "resource", stats.Name)...)
		}
		write(prometheus.GaugeValue, "limit_bytes", "The bound on bulk bytes in flight.", float64(stats.LimitBytes))
		write(prometheus.GaugeValue, "in_flight_bytes", "The part of the bound that is in use.", float64(stats.InFlightBytes))
		write(prometheus.CounterValue, "limited_seconds_total", "Time in which the bound held traffic back. It grows for the active limit.", stats.LimitedTime.Seconds())
		write(prometheus.GaugeValue, "target_seconds", "The latency within the node above which a small write is late.", stats.Target.Seconds())
		write(prometheus.GaugeValue, "added_delay_seconds", "What bulk traffic adds to the mean delay of small writes.", stats.AddedDelay.Seconds())
		for index, class := range stats.Classes {
			if class == (scheduler.ClassStats{}) {
				continue
			}
			name := scheduler.Class(index).String()
			write(prometheus.GaugeValue, "waiting_requests", "Requests that wait for the resource.", float64(class.WaitingCount), "class", name)
			write(prometheus.CounterValue, "granted_requests_total", "Requests that were granted.", float64(class.GrantedCount), "class", name)
			write(prometheus.CounterValue, "granted_bytes_total", "The cost of the granted requests.", float64(class.GrantedBytes), "class", name)
			write(prometheus.CounterValue, "wait_seconds_total", "Time that the granted requests waited.", class.WaitTime.Seconds(), "class", name)
		}
	}
}
