package job

// Records alone cannot tell a job that has finished from one whose importer was killed. So importers report their runs to any node.

import (
	"cmp"
	"slices"
	"time"

	"github.com/milvale/sidelog/api"
)

const (
	// maxRunCount bounds the runs of one job on one node (I8). The one with the oldest report makes room.
	maxRunCount = 32
	// runTimeout is the silence after which a run counts as interrupted.
	runTimeout = 3 * api.ImportReportInterval
	// maxClockSkew is what the times of two nodes may differ by without a visible effect.
	maxClockSkew = time.Second
)

// RecordRun takes in an importer's report.
func (t *Table) RecordRun(report *api.ReportImportRequest, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	j := t.getOrAddJob(report.JobId)
	if index := slices.IndexFunc(j.runs, func(run *api.ImportRun) bool { return run.RunId == report.RunId }); index >= 0 {
		if j.runs[index].State != api.JobState_JOB_STATE_RUNNING {
			return // The report was delayed past the last one.
		}
		j.runs = slices.Delete(j.runs, index, index+1)
	}
	j.runs = append(j.runs[max(0, len(j.runs)+1-maxRunCount):], &api.ImportRun{
		RunId: report.RunId, State: report.State, RemainingFileCount: report.RemainingFileCount,
		StartTimeUnixMs: now.UnixMilli() - int64(report.DurationMs), ReportTimeUnixMs: now.UnixMilli(),
	})
	t.hasUnsavedActivity = true
}

// judgeRuns reduces job.Runs to the last report of each run, the latest first, and sets the state of a job that no operator has stopped.
func judgeRuns(job *api.Job, now time.Time) {
	slices.SortFunc(job.Runs, func(a, b *api.ImportRun) int {
		return cmp.Or(cmp.Compare(b.ReportTimeUnixMs, a.ReportTimeUnixMs), cmp.Compare(b.State, a.State))
	})
	isSeen := map[uint64]bool{}
	job.Runs = slices.DeleteFunc(job.Runs, func(run *api.ImportRun) (isOutdated bool) {
		isOutdated, isSeen[run.RunId] = isSeen[run.RunId], true
		return isOutdated
	})
	var lastStartUnixMs, lastReportUnixMs int64
	for _, run := range job.Runs {
		lastStartUnixMs, lastReportUnixMs = max(lastStartUnixMs, run.StartTimeUnixMs), max(lastReportUnixMs, run.ReportTimeUnixMs)
	}
	hasState := map[api.JobState]bool{}
	for _, run := range job.Runs {
		if run.State == api.JobState_JOB_STATE_RUNNING && now.Sub(time.UnixMilli(run.ReportTimeUnixMs)) > runTimeout {
			run.State = api.JobState_JOB_STATE_INTERRUPTED
		}
		// A run that began after another's last report is taken for its rerun. Concurrent ones are shards.
		if run.State == api.JobState_JOB_STATE_RUNNING || run.ReportTimeUnixMs >= lastStartUnixMs {
			hasState[run.State] = true
			job.RemainingFileCount = new(job.GetRemainingFileCount() + run.RemainingFileCount)
		}
	}
	lastActivity := time.UnixMilli(job.LastActivityUnixMs)
	hasLaterActivity := lastActivity.Sub(time.UnixMilli(lastReportUnixMs)) > maxClockSkew
	switch {
	case job.State != api.JobState_JOB_STATE_RUNNING:
	case hasState[api.JobState_JOB_STATE_RUNNING], job.UploadsInFlight > 0, hasLaterActivity && now.Sub(lastActivity) < idleTime:
	case hasState[api.JobState_JOB_STATE_INTERRUPTED]:
		job.State = api.JobState_JOB_STATE_INTERRUPTED
	case hasState[api.JobState_JOB_STATE_FAILED]:
		job.State = api.JobState_JOB_STATE_FAILED
	case hasState[api.JobState_JOB_STATE_FINISHED] && !hasLaterActivity:
		job.State = api.JobState_JOB_STATE_FINISHED
	default:
		job.State = api.JobState_JOB_STATE_IDLE
	}
}
