package server

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/milvale/sidelog/api"
)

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
