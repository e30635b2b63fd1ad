package node

import (
	"context"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/memory"
	"github.com/milvale/sidelog/internal/scheduler"
)

// An AppendPermit expires after permitTimeoutFactor times the latency target.
const permitTimeoutFactor = 5

// newAppendQueue bounds the bulk inline bytes between proposal and commit. They share the workers'
// inboxes and the Raft connections with small writes, and may take a quarter of the memory for appends.
func newAppendQueue(s *scheduler.Scheduler, budget memory.Budget) *scheduler.Queue {
	maxBytes := budget.GetShareBytes(memory.Appends) / 4
	return s.NewQueue(scheduler.Resource{Name: "appends", MinBytes: 256 << 10, InitialBytes: min(2<<20, maxBytes), MaxBytes: maxBytes, IsCommitPath: true})
}

// AppendPermit admits one bulk append. The zero value admits any other.
type AppendPermit struct {
	permit *scheduler.Permit
	// expiration returns the bytes of a group that does not commit, which must not stop the others.
	expiration *time.Timer
}

// Release ends the permit.
func (p AppendPermit) Release() {
	if p.permit != nil {
		p.expiration.Stop()
		p.permit.Release()
	}
}

// GetScheduler returns the scheduler of the node's resources.
func (n *Node) GetScheduler() *scheduler.Scheduler { return n.scheduler }

func getInlineBytes(request *api.AppendRequest) (sizeBytes int) {
	for _, record := range request.Records {
		sizeBytes += len(record.GetData()) + len(record.GetMetadata())
	}
	return sizeBytes
}

// writeTimer measures a small write for the scheduler. The zero value measures nothing.
type writeTimer struct{ startTime time.Time }

func startWriteTimer(s *scheduler.Scheduler, request *api.AppendRequest) writeTimer {
	if api.IsBulk(getInlineBytes(request), len(request.Records)) || !s.ShouldSampleWrite() {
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
func (n *Node) AdmitAppend(ctx context.Context, request *api.AppendRequest) (AppendPermit, error) {
	sizeBytes := getInlineBytes(request)
	if !api.IsBulk(sizeBytes, len(request.Records)) {
		return AppendPermit{}, nil
	}
	// Append refuses a request whose group is unknown.
	target, _ := n.resolveTarget(request)
	permit, err := n.appendQueue.Acquire(ctx, scheduler.Request{Class: scheduler.ClassAppend, GroupID: target.GroupID, CostBytes: int64(sizeBytes)})
	if err != nil {
		return AppendPermit{}, api.Refusedf(api.Code_CODE_OVERLOADED, "node %s did not admit an append of %d bytes in time: %v", n.config.Address, sizeBytes, err)
	}
	return AppendPermit{permit, time.AfterFunc(permitTimeoutFactor*n.appendQueue.Controller.GetStats().Target, permit.Release)}, nil
}
