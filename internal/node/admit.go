package node

import (
	"context"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/memory"
	"github.com/milvale/sidelog/internal/scheduler"
)

// An AppendPermit expires after permitTimeoutFactor times the latency target, so that a group without a quorum cannot block the bulk appends of other groups.
const permitTimeoutFactor = 5

// newAppendQueue bounds the bulk inline bytes between proposal and commit. They share the workers'
// inboxes and the Raft connections with small writes, and may take a quarter of the memory for appends.
func newAppendQueue(s *scheduler.Scheduler, budget memory.Budget) *scheduler.Queue {
	maxBytes := budget.GetShareBytes(memory.Appends) / 4
	return s.NewQueue(scheduler.Resource{Name: "appends", MinBytes: 256 << 10, InitialBytes: min(2<<20, maxBytes), MaxBytes: maxBytes, IsCommitPath: true})
}

// AppendPermit admits one bulk append. It is nil for any other.
type AppendPermit = *scheduler.Permit

// GetScheduler returns the scheduler of the node's resources.
func (n *Node) GetScheduler() *scheduler.Scheduler { return n.scheduler }

// GetInlineBytes returns the total size of the records' data and metadata.
func GetInlineBytes(records []*api.NewRecord) (sizeBytes int) {
	for _, record := range records {
		sizeBytes += len(record.GetData()) + len(record.GetMetadata())
	}
	return sizeBytes
}

// writeTimer measures a small write for the scheduler. The zero value measures nothing.
type writeTimer struct{ startTime time.Time }

func startWriteTimer(s *scheduler.Scheduler, request *api.AppendRequest) writeTimer {
	if api.IsBulk(GetInlineBytes(request.Records), len(request.Records)) || !s.ShouldSampleWrite() {
		return writeTimer{}
	}
	return writeTimer{time.Now()}
}

func (t writeTimer) recordCommit(s *scheduler.Scheduler) {
	if !t.startTime.IsZero() {
		s.RecordWrite(t.startTime, time.Now())
	}
}

// AdmitAppend waits until request may be passed to Append. The caller releases the permit with the response.
func (a *appender) AdmitAppend(ctx context.Context, request *api.AppendRequest) (AppendPermit, error) {
	sizeBytes := GetInlineBytes(request.Records)
	if !api.IsBulk(sizeBytes, len(request.Records)) {
		return nil, nil
	}
	// Append refuses a request whose group is unknown.
	target, _ := a.registry.resolveTarget(request)
	permit, err := a.appendQueue.Acquire(ctx, scheduler.Request{
		Class: scheduler.ClassAppend, GroupID: target.GroupID, CostBytes: int64(sizeBytes),
		MaxHoldTime: permitTimeoutFactor * a.appendQueue.Controller.GetStats().Target,
	})
	if err != nil {
		return nil, api.Refusedf(api.Code_CODE_OVERLOADED, "node %s did not admit an append of %d bytes in time: %v", a.address, sizeBytes, err)
	}
	return permit, nil
}
