package overview

import (
	"cmp"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/milvale/sidelog/api"
)

// SetJobs takes all jobs of the cluster, the latest first.
func SetJobs(o *api.Overview, jobs []*api.Job) {
	for _, job := range jobs {
		o.Traffic.ImportBytesPerSecond += job.BytesPerSecond
		job.Runs = nil
	}
	o.Jobs = jobs[:min(len(jobs), maxListedCount)]
}

// BuildJobTable describes jobs as of now.
func BuildJobTable(jobs []*api.Job, now time.Time) Table {
	return buildTable("jobs", "Import jobs", jobs, func(job *api.Job) []string {
		lastActivity, remaining := "-", Unknown
		if job.RemainingFileCount != nil {
			remaining = FormatCount(*job.RemainingFileCount)
		}
		if job.LastActivityUnixMs != 0 {
			lastActivity = humanize.RelTime(time.UnixMilli(min(job.LastActivityUnixMs, now.UnixMilli())), now, "ago", "")
		}
		return []string{
			cmp.Or(job.JobId, "(no job ID)"), job.State.Label(), FormatCount(job.SavedFileCount), FormatBytes(job.SavedBytes), remaining,
			FormatByteRate(job.BytesPerSecond), FormatCount(job.UploadsInFlight), lastActivity, fmt.Sprint(job.Weight), FormatRateLimit(job),
		}
	}, "Job", "State", "Saved files", "Saved bytes", "Files left", "Rate", "Uploads", "Last activity", "Weight", "Rate limit")
}

// FormatRateLimit returns "none" for a job without one.
func FormatRateLimit(job *api.Job) string {
	if job.MaxBytesPerSecond == 0 {
		return "none"
	}
	return FormatByteRate(float64(job.MaxBytesPerSecond))
}
