package job

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
)

const (
	// maxJobCount is the number of jobs beyond which a node forgets the one that has been idle longest (I8).
	maxJobCount = 256
	// rateSeconds is the period of Job.bytes_per_second. A job with a rate limit sends whole files in bursts, and has limitedRateSeconds.
	rateSeconds, limitedRateSeconds = 10, 60
	// idleTime is the time without a request after which a job is listed as idle.
	idleTime = 5 * time.Second
)

// activity is what one node has seen of a job.
type activity struct {
	savedFileCount, savedBytes uint64
	startTime, lastTime        time.Time
	// arrivedBytes holds the bytes of each of the seconds up to lastTime, at the index of that Unix time.
	arrivedBytes [limitedRateSeconds + 1]uint64
}

func (a *activity) getSecond(unixSeconds int64) *uint64 {
	return &a.arrivedBytes[uint64(unixSeconds)%uint64(len(a.arrivedBytes))]
}

func (a *activity) recordArrival(sizeBytes uint64, now time.Time) {
	if elapsedSeconds := now.Unix() - a.lastTime.Unix(); elapsedSeconds < 0 || elapsedSeconds > limitedRateSeconds {
		a.startTime, a.arrivedBytes = now, [limitedRateSeconds + 1]uint64{}
	} else {
		for age := range elapsedSeconds {
			*a.getSecond(now.Unix() - age) = 0
		}
	}
	a.lastTime = now
	*a.getSecond(now.Unix()) += sizeBytes
}

// computeRate counts the part of the oldest second that lies within the period.
func (a *activity) computeRate(periodSeconds int64, now time.Time) (bytesPerSecond float64) {
	for age := max(now.Unix()-a.lastTime.Unix(), 0); age <= periodSeconds; age++ {
		sizeBytes := float64(*a.getSecond(now.Unix() - age))
		if age == periodSeconds {
			sizeBytes *= 1 - float64(now.Nanosecond())/1e9
		}
		bytesPerSecond += sizeBytes / float64(periodSeconds)
	}
	return bytesPerSecond
}

func getRateSeconds(setting *api.Job) int64 {
	if setting.GetMaxBytesPerSecond() > 0 {
		return limitedRateSeconds
	}
	return rateSeconds
}

func (t *Table) recordSave(j *job, fileCount, sizeBytes, arrivedBytes uint64) {
	j.recordArrival(arrivedBytes, time.Now())
	j.savedFileCount, j.savedBytes = j.savedFileCount+fileCount, j.savedBytes+sizeBytes
	t.savedFileCount, t.savedBytes, t.hasUnsavedActivity = t.savedFileCount+fileCount, t.savedBytes+sizeBytes, true
}

func (t *Table) getOrAddJob(jobID string) *job {
	if j := t.jobs[jobID]; j != nil {
		j.useTime = time.Now()
		return j
	}
	if len(t.jobs) >= t.evictionCount {
		t.evictIdleJobs()
	}
	t.jobs[jobID] = &job{id: jobID, useTime: time.Now(), transfers: map[*Transfer]struct{}{}}
	return t.jobs[jobID]
}

// evictIdleJobs keeps maxJobCount jobs, or those in use if they are more. A client may give each of its appends another job ID.
func (t *Table) evictIdleJobs() {
	idle := slices.DeleteFunc(slices.Collect(maps.Values(t.jobs)), func(j *job) bool {
		return j.proposalCount+len(j.transfers)+len(j.waiters) > 0 || j.cancelReservation != nil
	})
	slices.SortFunc(idle, func(a, b *job) int { return a.useTime.Compare(b.useTime) })
	for _, j := range idle[:min(len(idle), max(len(t.jobs)-maxJobCount, 0))] {
		delete(t.jobs, j.id)
	}
	t.evictionCount = len(t.jobs) + max(len(t.jobs), maxJobCount)
}

// CountSaved returns the records and bytes of all jobs since the process started.
func (t *Table) CountSaved() (fileCount, sizeBytes uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.savedFileCount, t.savedBytes
}

// ListActivity returns this node's part of each job, without settings.
func (t *Table) ListActivity(now time.Time) (parts []*api.Job) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.evictIdleJobs()
	for id, j := range t.jobs {
		// The ID in an earlier release's import key can hold any bytes.
		part := &api.Job{
			JobId: strings.ToValidUTF8(id, "?"), SavedFileCount: j.savedFileCount, SavedBytes: j.savedBytes, UploadsInFlight: uint64(len(j.transfers)), Runs: slices.Clone(j.runs),
		}
		if !j.lastTime.IsZero() {
			part.StartTimeUnixMs, part.LastActivityUnixMs = j.startTime.UnixMilli(), j.lastTime.UnixMilli()
			part.BytesPerSecond = j.computeRate(getRateSeconds(t.settingsByID[id]), now)
		}
		if part.HasActivity() {
			parts = append(parts, part)
		}
	}
	return parts
}

// TakeUnsavedActivity returns ListActivity if a record was saved or a run has reported since the previous call, and otherwise nil.
func (t *Table) TakeUnsavedActivity() []*api.Job {
	t.mutex.Lock()
	hasChanged := t.hasUnsavedActivity
	t.hasUnsavedActivity = false
	if t.mutex.Unlock(); !hasChanged {
		return nil
	}
	return t.ListActivity(time.Now())
}

// LoadActivity continues the counts of an earlier process.
func (t *Table) LoadActivity(parts []*api.Job) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, part := range parts {
		j := t.getOrAddJob(part.JobId)
		j.savedFileCount, j.savedBytes, j.runs, j.useTime = part.SavedFileCount, part.SavedBytes, part.Runs, time.UnixMilli(part.GetLastEventUnixMs())
		if part.LastActivityUnixMs != 0 {
			j.startTime, j.lastTime = time.UnixMilli(part.StartTimeUnixMs), time.UnixMilli(part.LastActivityUnixMs)
		}
	}
}

// Merge returns the cluster's jobs, in the order of api.Jobs, from the settings and from all nodes' ListActivity.
func Merge(settings *pb.JobSettings, parts []*api.Job, now time.Time) []*api.Job {
	byID := map[string]*api.Job{}
	for _, setting := range settings.GetJobs() {
		byID[setting.JobId] = setting.CloneVT()
	}
	for _, part := range parts {
		if byID[part.JobId] == nil {
			byID[part.JobId] = &api.Job{JobId: part.JobId, Weight: 1}
		}
		total := byID[part.JobId]
		total.SavedFileCount += part.SavedFileCount
		total.SavedBytes += part.SavedBytes
		total.BytesPerSecond += part.BytesPerSecond
		total.UploadsInFlight += part.UploadsInFlight
		total.Runs = append(total.Runs, part.CloneVT().Runs...)
		total.LastActivityUnixMs = max(total.LastActivityUnixMs, part.LastActivityUnixMs)
		if part.BytesPerSecond > 0 {
			total.StartTimeUnixMs = min(cmp.Or(total.StartTimeUnixMs, part.StartTimeUnixMs), part.StartTimeUnixMs)
		}
	}
	for _, total := range byID {
		// A job that is younger than the period has had less time for its bytes.
		period := float64(getRateSeconds(total))
		total.BytesPerSecond *= period / min(period, max(now.Sub(time.UnixMilli(total.StartTimeUnixMs)).Seconds(), 1))
		judgeRuns(total, now)
	}
	return slices.SortedFunc(maps.Values(byID), func(a, b *api.Job) int {
		return cmp.Or(cmp.Compare(b.GetLastEventUnixMs(), a.GetLastEventUnixMs()), cmp.Compare(a.JobId, b.JobId))
	})
}
