// Package job enforces an operator's settings for import jobs on one node, and counts each job's traffic.
//
// The meta group stores the settings of all jobs as one versioned value, which each node gets with its reports and
// keeps across restarts. A node enforces them where it leads: on every proposal (Admit) and on every transfer
// of a payload (StartTransfer). Only a rate limit involves the meta leader at run time; see rate.go.
package job

import (
	"cmp"
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
)

// Table holds the jobs of one node. It is safe for concurrent use, and only WaitForRate blocks.
type Table struct {
	// onEnforced is called when GetEnforcedVersion may have risen. It must not block.
	onEnforced func()

	mutex        sync.Mutex
	settings     *pb.JobSettings
	settingsByID map[string]*api.Job
	jobs         map[string]*job
	// evictionCount is the size of jobs from which a new one calls evictIdleJobs.
	evictionCount int
	reserve       Reserver
	// waiterCount is the sum of the jobs' waiters.
	waiterCount int
	// savedFileCount and savedBytes cover all jobs since the process started.
	savedFileCount, savedBytes uint64
	hasUnsavedActivity         bool
}

// job is the state of a job that has had requests on this node. Table.mutex guards it.
type job struct {
	id string
	activity
	balance
	// runs is in the order of the reports. Its elements are never modified.
	runs []*api.ImportRun
	// useTime is that of the last request.
	useTime       time.Time
	proposalCount int
	transfers     map[*Transfer]struct{}
}

// NewTable returns a table without settings.
func NewTable(onEnforced func()) *Table {
	return &Table{onEnforced: onEnforced, jobs: map[string]*job{}}
}

// GetSettings returns the settings in effect, which may be nil and must not be modified.
func (t *Table) GetSettings() *pb.JobSettings {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.settings
}

// SetSettings reports whether settings were newer than those in effect. It ends the transfers of the jobs that they stop.
func (t *Table) SetSettings(settings *pb.JobSettings) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if settings.GetVersion() <= t.settings.GetVersion() {
		return false
	}
	former := t.settingsByID
	t.settings, t.settingsByID = settings, map[string]*api.Job{}
	for _, setting := range settings.Jobs {
		t.settingsByID[setting.JobId] = setting
	}
	for id, j := range t.jobs {
		if refusal := t.checkState(id); refusal != nil {
			for transfer := range j.transfers {
				transfer.cancel(refusal)
			}
		}
		if !former[id].EqualVT(t.settingsByID[id]) {
			t.resetBalance(j)
		}
	}
	t.onEnforced()
	return true
}

// GetEnforcedVersion returns the version of the settings, or 0 while a job that they stop has an unanswered proposal.
func (t *Table) GetEnforcedVersion() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for id, j := range t.jobs {
		if j.proposalCount > 0 && t.checkState(id) != nil {
			return 0
		}
	}
	return t.settings.GetVersion()
}

// Check returns the refusal of a paused or cancelled job's new records, or nil.
func (t *Table) Check(jobID string) *api.Error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.checkState(jobID)
}

func (t *Table) checkState(jobID string) *api.Error {
	switch t.settingsByID[jobID].GetState() {
	case api.JobState_JOB_STATE_PAUSED:
		return api.Refusedf(api.Code_CODE_JOB_PAUSED, "job %.140q is paused until 'sidelog job resume'", jobID)
	case api.JobState_JOB_STATE_CANCELLED:
		return api.Refusedf(api.Code_CODE_JOB_CANCELLED, "job %.140q was cancelled; to use its ID again, run 'sidelog job resume'", jobID)
	default:
		return nil
	}
}

// Proposal is an append that its job has admitted, until its group answers.
type Proposal struct {
	table *Table
	// job is nil after Finish.
	job       *job
	sizeBytes uint64
	isInline  bool
}

// Admit returns either a Proposal or the refusal of its records. It charges inline records to
// the job's rate, and refuses them if that would need a wait. A payload's Transfer has paid for it.
func (t *Table) Admit(jobID string, sizeBytes uint64, isInline bool) (*Proposal, *api.Error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if refusal := t.checkState(jobID); refusal != nil {
		return nil, refusal
	}
	j := t.getOrAddJob(jobID)
	if isInline && !t.tryCharge(j, sizeBytes) {
		return nil, t.newRateError(jobID)
	}
	j.proposalCount++
	return &Proposal{table: t, job: j, sizeBytes: sizeBytes, isInline: isInline}, nil
}

// Finish takes the number of records that the proposal has added to the log. It ignores a repeated call.
func (p *Proposal) Finish(savedCount uint64) {
	t := p.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	j := p.job
	if p.job = nil; j == nil {
		return
	}
	if j.proposalCount--; j.proposalCount == 0 && t.checkState(j.id) != nil {
		t.onEnforced()
	}
	switch {
	case savedCount > 0 && p.isInline:
		t.recordSave(j, savedCount, p.sizeBytes, p.sizeBytes)
	case savedCount > 0:
		t.recordSave(j, savedCount, p.sizeBytes, 0)
	case p.isInline && t.getRate(j.id) > 0:
		t.addBalance(j, p.sizeBytes) // The append may only have reached a follower, or the wrong order.
	}
}

// Transfer is the upload of one payload, from before its admission until it is staged.
type Transfer struct {
	table  *Table
	job    *job
	cancel context.CancelCauseFunc
	// Weight is the job's at the start.
	Weight uint32
}

// StartTransfer returns a context whose cause is the job's refusal once it is paused or cancelled. The caller must close the Transfer.
func (t *Table) StartTransfer(ctx context.Context, jobID string) (context.Context, *Transfer) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	transfer := &Transfer{table: t, job: t.getOrAddJob(jobID), Weight: cmp.Or(t.settingsByID[jobID].GetWeight(), 1)}
	ctx, transfer.cancel = context.WithCancelCause(ctx)
	if refusal := t.checkState(jobID); refusal != nil {
		transfer.cancel(refusal)
	}
	transfer.job.transfers[transfer] = struct{}{}
	transfer.job.recordArrival(0, time.Now()) // The wait for the rate belongs to the period in which the bytes arrive.
	return ctx, transfer
}

// Close ends the transfer's context.
func (t *Transfer) Close() {
	t.cancel(nil)
	t.table.mutex.Lock()
	defer t.table.mutex.Unlock()
	delete(t.job.transfers, t)
}

// Measure returns source with its bytes counted as they arrive, so that a job's rate does not jump with each large file.
func (t *Transfer) Measure(source io.Reader) io.Reader { return measuredReader{source, t} }

type measuredReader struct {
	source   io.Reader
	transfer *Transfer
}

func (r measuredReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	if count > 0 {
		r.transfer.table.mutex.Lock()
		defer r.transfer.table.mutex.Unlock()
		r.transfer.job.recordArrival(uint64(count), time.Now())
	}
	return count, err
}

const (
	// maxSettingCount keeps the settings, which travel in one message, at about 1 MiB.
	maxSettingCount = 1000
	// settingLifetime is the age from which a job's settings make room for another's. A group keeps an import's records as long.
	settingLifetime = 30 * 24 * time.Hour
)

// FindSetting returns the settings of a job, or the defaults. settings may be nil. The result must not be modified.
func FindSetting(settings *pb.JobSettings, jobID string) *api.Job {
	for _, setting := range settings.GetJobs() {
		if setting.JobId == jobID {
			return setting
		}
	}
	return &api.Job{JobId: jobID, Weight: 1}
}

// ApplyRequest returns setting with the fields of request.
func ApplyRequest(setting *api.Job, request *api.SetJobRequest) *api.Job {
	return &api.Job{
		JobId: setting.JobId, State: *cmp.Or(request.State, &setting.State), Weight: *cmp.Or(request.Weight, &setting.Weight),
		MaxBytesPerSecond: *cmp.Or(request.MaxBytesPerSecond, &setting.MaxBytesPerSecond), ChangeTimeUnixMs: setting.ChangeTimeUnixMs,
	}
}

// ChangeSettings returns settings after request, at minVersion or later. The jobs are in the order of their changes, and none has only defaults.
func ChangeSettings(settings *pb.JobSettings, request *api.SetJobRequest, minVersion uint64, now time.Time) (*pb.JobSettings, error) {
	changed := ApplyRequest(FindSetting(settings, request.JobId), request)
	changed.ChangeTimeUnixMs = now.UnixMilli()
	jobs := slices.DeleteFunc(slices.Clone(settings.GetJobs()), func(other *api.Job) bool { return other.JobId == request.JobId })
	if changed.State != api.JobState_JOB_STATE_RUNNING || changed.Weight != 1 || changed.MaxBytesPerSecond != 0 {
		jobs = append(jobs, changed)
	}
	if len(jobs) > maxSettingCount {
		if now.Sub(time.UnixMilli(jobs[0].ChangeTimeUnixMs)) < settingLifetime {
			return nil, api.Refusedf(api.Code_CODE_TOO_LARGE,
				"%d jobs have settings from the last 30 days, which is the limit: resume a finished one, and set its weight to 1 and its rate to 0", maxSettingCount)
		}
		jobs = jobs[1:]
	}
	return &pb.JobSettings{Version: max(minVersion, settings.GetVersion()+1), Jobs: jobs}, nil
}
