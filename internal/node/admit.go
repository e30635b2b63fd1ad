package node

import (
	"context"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/admission"
	"github.com/milvale/sidelog/internal/memory"
	"github.com/milvale/sidelog/internal/scheduler"
)

// newBulkWindow leaves most of the memory for appends to the small ones.
func newBulkWindow(budget memory.Budget) *admission.Window {
	return admission.NewWindow(budget.GetShareBytes(memory.Appends) / 4)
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

// AdmitAppend waits until request may be passed to Append. The caller releases
// the permit, which is nil unless the request is a bulk inline append, with the response.
func (n *Node) AdmitAppend(ctx context.Context, request *api.AppendRequest) (*admission.Permit, error) {
	sizeBytes := getInlineBytes(request)
	if !api.IsBulk(sizeBytes, len(request.Records)) {
		return nil, nil
	}
	// Append refuses a request whose group is unknown.
	target, _ := n.resolveTarget(request)
	permit, err := n.bulkWindow.Acquire(ctx, target.GroupID, sizeBytes)
	if err != nil {
		return nil, api.Refusedf(api.Code_CODE_OVERLOADED, "node %s did not admit an append of %d bytes in time: %v", n.config.Address, sizeBytes, err)
	}
	return permit, nil
}
