package server

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement/overview"
)

const (
	// maxScrapedAge lets the scrapes of all nodes share one overview.
	maxScrapedAge = 6 * time.Second
	// A scrape that has waited overviewTimeout exports the previous overview, up to an age of maxExportedAge.
	overviewTimeout = 3 * time.Second
	maxExportedAge  = 90 * time.Second
)

func (i *instance) getScrapedOverview() *api.ClusterStatus {
	ctx, cancel := context.WithTimeout(context.Background(), overviewTimeout)
	defer cancel()
	if status, err := i.placement.GetOverview(ctx, &api.GetOverviewRequest{MaxAgeMs: uint32(maxScrapedAge.Milliseconds())}); err == nil {
		return status
	}
	if status, age := i.placement.GetLastOverview(); age < maxExportedAge {
		return status
	}
	return nil
}

// collectOverview exports the cluster's figures, so that any one node is enough for the alerts.
func collectOverview(w sampleWriter, current *instance) {
	status := current.getScrapedOverview()
	if status == nil {
		return
	}
	o := status.Overview
	for _, verdict := range overview.Verdicts {
		w.writeGauge("verdict", "1 for the cluster's overall verdict.", toSample(o.Verdict == verdict), "verdict", verdict)
	}
	w.writeGauge("overview_timestamp_seconds", "Time of the data behind the cluster's figures.", uint64(o.TimeUnixMs/1000))
	var downCount, catchUpBytes uint64
	for _, node := range status.Nodes {
		downCount += toSample(overview.IsDown(node))
		if node.StoreId == current.node.StoreID() && node.KeyBytes != nil {
			w.writeGauge("key_bytes", "Disk space of the idempotency keys.", *node.KeyBytes)
		}
	}
	for _, catchUp := range o.CatchUps {
		catchUpBytes += catchUp.LagBytes
	}
	w.writeGauge("down_nodes", "Nodes of the cluster that are not live.", downCount)
	w.writeGauge("meta_group_healthy", "1 if the meta group has a leader and enough healthy voters.", toSample(status.MetaLeader != "" && !status.MetaGroup.GetUnderReplicated()))
	w.writeGauge("meta_group_available", "0 if the meta group has no majority.", toSample(status.MetaLeader != "" || !status.MetaGroup.GetUnavailable()))
	// A lower bound above 0 must still raise its alert, but one of 0 says nothing.
	writeBound := func(name, help string, value float64, isIncomplete bool) {
		if value > 0 || !isIncomplete {
			w.write(prometheus.GaugeValue, name, help, value)
		}
	}
	omitsCounts := o.OmitsGroupCounts || status.UnknownGroupCount > 0
	writeBound("under_replicated_groups", "Groups of the cluster with fewer healthy voters than their replica count.", float64(status.UnderReplicatedGroupCount), omitsCounts)
	writeBound("unavailable_groups", "Groups of the cluster without a leader or a majority that stores entries.", float64(status.UnavailableGroupCount), omitsCounts)
	w.writeGauge("unknown_groups", "Groups of the cluster whose availability is not known yet.", status.UnknownGroupCount)
	if status.MetaLeader != "" {
		w.writeGauge("zone_violation_groups", "Groups of the cluster with too many voters in one zone, the meta group included.",
			status.ZoneViolationGroupCount+toSample(status.MetaGroup.GetZoneViolation()))
	}
	if verification := status.Verification; verification != nil {
		w.writeGauge("verification_timestamp_seconds", "Time of the cluster's last verification.", uint64(verification.LastTimeUnixMs/1000))
		w.writeGauge("verification_errors", "Errors that verifications found and no later one has cleared.", verification.ErrorCount)
	}
	writeBound("catch_up_bytes", "Estimated bytes that the cluster's reachable replicas lack.", float64(catchUpBytes), o.OmitsGroups)
	writeBound("cursor_max_lag_records", "The most retained records that a cursor of the cluster has not read.", float64(o.Consumers.MaxLagRecords), o.OmitsGroups)
	writeBound("cursor_max_lag_bytes", "The most retained bytes that a cursor of the cluster has not read.", float64(o.Consumers.MaxLagBytes), o.OmitsGroups)
	writeBound("cursor_max_lag_seconds", "The age of the oldest record that a cursor of the cluster has not read.", float64(o.Consumers.MaxLagAgeMs)/1000, o.OmitsGroups)
	writeBound("passed_cursors", "Cursors of the cluster below their group's first offset.", float64(o.Consumers.PassedCursorCount), o.OmitsGroups)
}

// jobCollector exports the overview's latest jobs. Their IDs are only for callers that may read every group.
type jobCollector struct{ server *server }

func (jobCollector) Describe(chan<- *prometheus.Desc) {}

// Collect follows nodeCollector's, which has refreshed the overview.
func (c jobCollector) Collect(samples chan<- prometheus.Metric) {
	current := c.server.instance.Load()
	if current == nil {
		return
	}
	status, age := current.placement.GetLastOverview()
	if age >= maxExportedAge {
		return
	}
	for _, job := range status.GetOverview().GetJobs() {
		write := func(name, help string, value float64, labels ...string) {
			sampleWriter(samples).write(prometheus.GaugeValue, "job_"+name, help, value, append(labels, "job_id", job.JobId)...)
		}
		for state := range api.JobState_name {
			write("state", "1 for the job's state.", float64(toSample(job.State == api.JobState(state))), "state", api.JobState(state).Label())
		}
		write("saved_files", "A lower bound of the records that the job has saved in the cluster.", float64(job.SavedFileCount))
		write("saved_bytes", "A lower bound of the bytes that the job has saved in the cluster.", float64(job.SavedBytes))
		write("bytes_per_second", "The rate at which the job's bytes arrive in the cluster.", job.BytesPerSecond)
		if job.LastActivityUnixMs != 0 {
			write("last_activity_timestamp_seconds", "When the job's last bytes arrived.", float64(job.LastActivityUnixMs)/1000)
		}
		if job.RemainingFileCount != nil {
			write("remaining_files", "The files that the job's importers have yet to save, as they last reported.", float64(*job.RemainingFileCount))
		}
	}
}
