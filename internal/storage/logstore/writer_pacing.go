package logstore

import (
	"slices"
	"time"

	"github.com/milvale/sidelog/internal/scheduler"
)

// minBulkBatchBytes amortizes the cost of a sync on a slow disk.
const minBulkBatchBytes = 256 << 10

// writerPacing connects a Writer to the disk's queue. The Writer cannot wait for a permit,
// because small writes share its batches, so it commits only small writes until the permit is granted.
type writerPacing struct {
	queue *scheduler.Disk
	// onGrant is called, on another goroutine, for a permit that had to wait.
	onGrant func()
	// permit is for costBytes of bulk writes. isInUse says that the running batch has them.
	permit    *scheduler.Permit
	costBytes int64
	isInUse   bool
}

// addBulkWrites completes a batch that has smallBytes so far. The bulk writes may be
// as large, so a backlog of small writes starves no group.
func (p *writerPacing) addBulkWrites(batch []*Write, smallBytes int, bulk *bulkQueue) []*Write {
	if p.permit == nil {
		p.costBytes = bulk.measureBatch(min(max(p.queue.GetCommitBytes(bulk.sizeBytes), minBulkBatchBytes, int64(smallBytes)), maxBatchBytes/2))
		p.permit = p.queue.Submit(scheduler.Request{Class: scheduler.ClassAppend, CostBytes: p.costBytes, IsCommit: true, OnGrant: p.onGrant})
	}
	select {
	case <-p.permit.Granted():
		p.isInUse = true
		return bulk.take(batch, p.costBytes)
	default:
		if batch = bulk.take(batch, 0); len(bulk.order) == 0 {
			// No batch would release the permit.
			p.permit.Release()
			p.permit = nil
		}
		return batch
	}
}

// finishBatch returns the batch's permit, and reports whether the node has small writes.
func (p *writerPacing) finishBatch(writes []*Write) {
	if p.isInUse {
		p.permit.Release()
		p.permit, p.isInUse = nil, false
	}
	if slices.ContainsFunc(writes, (*Write).hasAwaitedSmallRecords) {
		p.queue.Scheduler.RecordActivity(time.Now())
	}
}

// hasAwaitedSmallRecords is false for committed entries, because no client waits for a new replica or for its catch-up.
func (w *Write) hasAwaitedSmallRecords() bool {
	return len(w.links) == 0 && !w.isBulk() && slices.ContainsFunc(w.operations, func(op operation) bool {
		return op.entry != nil && op.entry.commit < op.entry.Index && op.entry.CountRecords() > 0
	})
}
