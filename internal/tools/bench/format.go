package bench

import (
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/milvale/sidelog/internal/tools/bench/workload"
)

// FormatRows returns the report as rows of a label and a text.
func (r *Report) FormatRows() [][]any {
	var rows [][]any
	add := func(label, format string, args ...any) {
		rows = append(rows, []any{label, fmt.Sprintf(format, args...)})
	}
	add("Cluster", "%d nodes, %d groups (created in %.1f s), %v window", len(r.Nodes), r.Config.GroupCount, r.CreateSeconds, r.Config.Duration)
	add("Small writes", "%.0f/s, p50 %v, p99 %v, p99.9 %v, max %v, %d failed", r.SmallPerSecond, r.SmallP50, r.SmallP99, r.SmallP999, r.SmallMax, r.SmallErrorCount)
	if r.Config.Idle > 0 {
		add("  nearly idle", "p99 %v", r.IdleP99)
	}
	if r.Config.ImportsInFlight > 0 {
		add("  importing groups", "p99 %v", r.ImportingP99)
		add("  before imports", "%.0f/s, p50 %v, p99 %v, p99.9 %v", r.SmallOnly.SmallPerSecond, r.SmallOnly.SmallP50, r.SmallOnly.SmallP99, r.SmallOnly.SmallP999)
		add("Import goodput", "%.0f MiB/s (%.0f sent, %.0f acknowledged)", r.ImportMiBPerSecond, r.SentMiBPerSecond, r.AcknowledgedMiBPerSecond)
		add("Imports", "%d acknowledged, %d failed, %d not replicated in time, %.0f in flight",
			r.ImportCount, r.ImportErrorCount, r.Checks.UnreplicatedImportCount, r.MeanImportsInFlight)
		add("  time of one", "p50 %v, p99 %v, max %v; oldest unfinished %v", r.ImportP50, r.ImportP99, r.ImportMax, r.UnfinishedImportMax)
		add("  last replica", "p99 %v after the acknowledgement", r.ReplicaLagP99)
	}
	if r.Config.NodeConsumers != "" {
		const ioFormat = "%.2f written, %.2f sent, %.2f read"
		add("Node consumers", "%d links, %d copies; the goodput and the last replica include them", r.Checks.LinkCount, r.Checks.CopyCount)
		add("  per imported byte", ioFormat+" by this machine", r.ImportIO.Written, r.ImportIO.Sent, r.ImportIO.Read)
		add("  with small writes", ioFormat, r.MaxImportIO.Written, r.MaxImportIO.Sent, r.MaxImportIO.Read)
	}
	if r.Config.NodeConsumers == ConsumersLink && r.Checks.CopyCount > 0 {
		add("  first copy", "%s", r.Checks.CopyReason)
	}
	if r.Config.MediumRate > 0 {
		add("Medium records", "%.0f MiB/s, p50 %v, p99 %v, max %v, %d failed", r.MediumMiBPerSecond, r.MediumP50, r.MediumP99, r.MediumMax, r.MediumErrorCount)
	}
	if r.Config.LeaderReadRate > 0 {
		add("Leader reads", "%.0f/s, p50 %v, p99 %v", r.LeaderReadsPerSecond, r.LeaderReadP50, r.LeaderReadP99)
	}
	if r.DownloadCount > 0 {
		add("Downloads", "%d, p50 %v, max %v", r.DownloadCount, r.DownloadP50, r.DownloadMax)
	}
	if r.Config.ConsumerCount > 0 {
		add("Consumers", "%d at %.0f MiB/s each, lag p50 %v, max %v", r.Config.ConsumerCount, r.ConsumerMiBPerSecond, r.ConsumerLagP50, r.ConsumerLagMax)
	}
	if r.Config.SlowConsumerCount > 0 {
		add("Slow consumers", "%d at %.0f MiB/s together", r.Config.SlowConsumerCount, r.SlowConsumerMiBPerSecond)
	}
	if r.SustainedDiskEfficiency != nil {
		add("Sustained efficiency", "%.2f of %.0f MiB/s over %s", *r.SustainedDiskEfficiency, r.SustainedDiskMiBPerSecond, humanize.IBytes(uint64(r.PeakImportBytes)))
	}
	if r.DiskEfficiency != nil {
		add("Disk efficiency", "%.2f of %.0f MiB/s", *r.DiskEfficiency, *r.DiskMiBPerSecond)
	}
	if r.LinkEfficiency != nil {
		add("Link efficiency", "%.2f of %.0f MiB/s", *r.LinkEfficiency, *r.LinkRooflineMiBPerSecond)
	}
	if r.WriteAmplification != nil {
		add("Write amplification", "%.3f besides %.0f bytes per small write; at most %.3f", *r.WriteAmplification, r.SmallDiskBytes, *r.MaxWriteAmplification)
	}
	add("Elections", "%d, and %d leadership transfers", r.ElectionCount, r.TransferCount)
	add("Within latency bound", "%t (p99 <= %v)", r.WithinLatencyBound, r.P99Bound)
	add("Failed requests", "%d", r.FailedRequestCount)
	add("Resources", "at most %.0f MiB RSS and %.1f cores per node; %.1f cores for the load", r.MaxRSSMiB, r.MaxNodeCPUCores, r.ClientCPUCores)
	if r.Config.ImportsInFlight == 0 {
		add("  per small write", "%.1f µs of CPU time on each replica, %.1f µs for the load", r.NodeCPUMicroseconds, r.ClientCPUMicroseconds)
	} else {
		add("  per imported GiB", "%.1f s of CPU time on all nodes together", r.NodeCPUSecondsPerGiB)
	}
	if len(r.FailedNodes) > 0 {
		add("Failed nodes", "%v", r.FailedNodes)
	}
	if fault := r.Fault; fault != nil {
		add("Fault", "%s of the leader of %d groups: write gap %v, other groups p99 %v, goodput %.0f MiB/s",
			fault.Kind, fault.LedGroupCount, fault.WriteGap, fault.OtherGroupsP99, fault.OutageImportMiBPerSecond)
		const phaseFormat = "p99 %v, goodput %.0f MiB/s (%.0f sent), %d failed"
		add("  before", phaseFormat, fault.Before.SmallP99, fault.Before.ImportMiBPerSecond, fault.Before.SentMiBPerSecond, fault.Before.CountFailures())
		if fault.After != (workload.Summary{}) {
			add("  from 5 s after", phaseFormat, fault.After.SmallP99, fault.After.ImportMiBPerSecond, fault.After.SentMiBPerSecond, fault.After.CountFailures())
		}
		add("  worst group", "unwritable for %v, %d leadership moves; %d leaderships stayed", fault.MaxUnwritable, fault.MaxLeadershipMoves, fault.FinalLedGroupCount)
		if zone := fault.Zone; zone != nil {
			add("  zone reboots", "%.1f s", zone.RebootSeconds)
		}
		if zone := fault.Zone; zone != nil && zone.ServingSeconds > 0 {
			add("  without the node", "every group served %.1f s after the zone's start", zone.ServingSeconds)
		}
		if rebuild := fault.Rebuild; rebuild != nil {
			add("Rebuild", "%s of %d peers at %.0f MiB/s", humanize.IBytes(fault.RebuiltBytes), fault.RebuildPeerCount, fault.RebuildMiBPerSecond)
			if rebuild.SpareMiBPerSecond > 0 {
				add("  efficiency", "%.2f of %.0f MiB/s of spare bandwidth", rebuild.Efficiency, rebuild.SpareMiBPerSecond)
			}
			add("  meanwhile", phaseFormat+"; within the latency bound: %t",
				rebuild.SmallP99, rebuild.ImportMiBPerSecond, rebuild.SentMiBPerSecond, rebuild.CountFailures(), rebuild.WithinLatencyBound)
		}
		add("Recovery", "ready in %.1f s, caught up in %.1f s (under load: %t); fsck passed on %d nodes",
			fault.ReadySeconds, fault.CatchUpSeconds, fault.CaughtUpUnderLoad, r.Checks.FsckNodeCount)
	}
	if r.FirstRequestError != "" {
		add("First request error", "%s", r.FirstRequestError)
	}
	checks := r.Checks
	add("Read back", "%d records, %s; %d failed reads; %d truncations",
		checks.RecordCount, humanize.IBytes(uint64(checks.RecordBytes)), checks.ReadErrorCount, checks.TruncationCount)
	add("Verify", "%d errors; %d replicas (%d unreachable), %d orphans, %d dangling references, %d bytes of drift",
		r.VerifyErrorCount, checks.ReplicaCount, checks.UnreachableReplicaCount, checks.OrphanCount, checks.DanglingCount, checks.DriftBytes)
	return rows
}
