package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/job"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/peer/transfer"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/storage/logstore"
	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	jobSettingsValueName = "job_settings"
	jobActivityValueName = "job_activity"
	jobActivityInterval  = 5 * time.Second
)

// GetJobs returns the node's import jobs. Change their settings only through SetJobSettings.
func (n *Node) GetJobs() *job.Table { return n.jobs }

// SetJobSettings enforces settings unless those in effect are as new. It does not wait for the disk, whose stall is a likely reason for a pause.
func (n *Node) SetJobSettings(settings *pb.JobSettings) error {
	n.settings.mutex.Lock()
	defer n.settings.mutex.Unlock()
	if !n.jobs.SetSettings(settings) {
		return nil
	}
	data, err := settings.MarshalVT()
	if err != nil {
		return err
	}
	write := &logstore.Write{Listener: logstore.NewListener(func([]*logstore.Write) {
		n.savedJobVersion.Store(max(n.savedJobVersion.Load(), settings.Version))
		wakeup.Notify(n.reportSignal)
	})}
	write.SetValue(jobSettingsValueName, data)
	n.writer.Submit(write)
	return nil
}

// GetSavedJobVersion returns the version of the job settings that would survive a power loss.
func (n *Node) GetSavedJobVersion() uint64 { return n.savedJobVersion.Load() }

func (n *Node) saveJobActivity() error {
	if n.GetClusterVersion() < pb.ClusterVersion5 {
		return nil
	}
	if parts := n.jobs.TakeUnsavedActivity(); parts != nil {
		return n.settings.values.saveMessage(jobActivityValueName, &api.Jobs{Jobs: parts})
	}
	return nil
}

func (n *Node) loadJobs() error {
	settings, activity := &pb.JobSettings{}, &api.Jobs{}
	if err := errors.Join(loadMessage(n.store, jobSettingsValueName, settings), loadMessage(n.store, jobActivityValueName, activity)); err != nil {
		return fmt.Errorf("load jobs: %w", err)
	}
	n.jobs.SetSettings(settings)
	n.savedJobVersion.Store(settings.Version)
	n.jobs.LoadActivity(activity.Jobs)
	return nil
}

// getJobID reports whether proposal belongs to a job. A restore obeys no settings of its records' jobs, so it counts as an import without an ID.
func getJobID(proposal *replica.Append) (jobID string, hasJob bool) {
	if proposal.Options == nil || proposal.Options.RestoredTimeUnixMs == nil {
		jobID = proposal.Batch.JobId
	}
	return jobID, jobID != "" || proposal.Batch.ImportFile != nil || proposal.Payload != nil && proposal.Target.GroupID != replica.MetaGroupID
}

// admitToJob sets proposal.Refusal, or wraps proposal.Done. dataBytes is the size of the records without metadata.
func (a *appender) admitToJob(proposal *replica.Append, dataBytes uint64) {
	jobID, hasJob := getJobID(proposal)
	if !hasJob {
		return
	}
	if proposal.CheckOnly {
		proposal.Refusal = a.jobs.Check(jobID)
		return
	}
	var admitted *job.Proposal
	if admitted, proposal.Refusal = a.jobs.Admit(jobID, dataBytes, proposal.Payload == nil); admitted == nil {
		return
	}
	done, recordCount := proposal.Done, uint64(proposal.Batch.RecordCount)
	proposal.Done = func(result *replica.Append, err *api.Error) {
		if err != nil || result.Duplicate {
			recordCount = 0
		}
		admitted.Finish(recordCount)
		done(result, err)
	}
}

func getDataBytes(records []*api.NewRecord) (sizeBytes uint64) {
	for _, record := range records {
		sizeBytes += uint64(len(record.GetData()))
	}
	return sizeBytes
}

// WaitForJobRate may precede the Append of inline records, which otherwise fails with CODE_OVERLOADED while their job is at its rate.
func (a *appender) WaitForJobRate(ctx context.Context, request *api.AppendRequest) error {
	if options := request.Options; options.GetJobId() != "" && options.RestoredTimeUnixMs == nil {
		return a.jobs.PrepayInline(ctx, options.JobId, getDataBytes(request.Records))
	}
	return nil
}

// stageForJob is transfer.Service.Stage under the settings of the upload's job. It sets u.staged.
func (u *Upload) stageForJob(ctx context.Context, request transfer.StageRequest) (err error) {
	a := u.appender
	jobID, hasJob := getJobID(&replica.Append{Target: u.target, Batch: u.batch, Options: u.header.Options, Payload: &pb.PayloadInfo{}})
	if !hasJob || request.Source == nil {
		u.staged, err = a.transfer.Stage(ctx, request)
		return err
	}
	ctx, running := a.jobs.StartTransfer(ctx, jobID)
	defer running.Close()
	if request.SizeBytes >= 0 {
		if err := a.jobs.WaitForRate(ctx, jobID, uint64(request.SizeBytes)); err != nil {
			return err
		}
	}
	request.Source, request.JobID, request.JobWeight = running.Measure(request.Source), jobID, running.Weight
	if u.staged, err = a.transfer.Stage(ctx, request); err == nil && request.SizeBytes < 0 {
		err = a.jobs.WaitForRate(ctx, jobID, u.staged.PayloadInfo().SizeBytes)
	}
	return err
}
