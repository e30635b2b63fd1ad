package logstore

import (
	"slices"
	"time"

	"github.com/milvale/sidelog/internal/scheduler"
)

// minBulkBatchBytes amortizes the cost of a sync when the disk queue's limit is lower.
const minBulkBatchBytes = 256 << 10

// permitTimeout keeps a commit that waits for space from stopping the flushes and rewrites that free it (I15).
const permitTimeout = 250 * time.Millisecond

// writerPacing connects a Writer to the disk's queue. The Writer cannot wait for a permit,
// because small writes share its batches, so it commits only small writes until the permit is granted.
type writerPacing struct {
	queue *scheduler.Queue
	// onGrant is called, on another goroutine, for a permit that had to wait.
	onGrant func()
	// permit is for costBytes of bulk writes. isInUse says that the running batch has them.
	permit    *scheduler.Permit
	costBytes int64
	isInUse   bool
}

// addBulkWrites completes a batch that has smallBytes so far. The bulk writes may be
// as large, so a backlog of small writes, which lowers the disk's bound, starves no group.
func (p *writerPacing) addBulkWrites(batch []*Write, smallBytes int, bulk *bulkQueue) []*Write {
	if p.permit == nil {
		now := time.Now()
		limitBytes, _ := p.queue.GetLimit(now)
		p.costBytes = bulk.measureBatch(min(max(limitBytes, minBulkBatchBytes, int64(smallBytes)), maxBatchBytes/2))
		p.queue.RecordUse(now, p.costBytes < bulk.sizeBytes)
		p.permit = p.queue.Submit(scheduler.Request{Class: scheduler.ClassAppend, CostBytes: p.costBytes, MaxHoldTime: permitTimeout, OnGrant: p.onGrant})
	}
	select {
	case <-p.permit.Granted():
		p.isInUse = true
		return bulk.take(batch, p.costBytes)
	default:
		if batch = bulk.take(batch, 0); len(bulk.order) == 0 {
			// No batch would release the permit, and it could hold the whole bound.
			p.permit.Release()
			p.permit = nil
		}
		return batch
	}
}

// startWrite times a sample of the writes that a commit may wait for, and that need no permit of their own.
// No client waits for a new replica or for its catch-up.
func (p *writerPacing) startWrite(write *Write) {
	if p.queue.Scheduler.ShouldSampleWrite() && !write.isBulk() && slices.ContainsFunc(write.operations, isUncommittedEntry) {
		write.readyTime = time.Now()
	}
}

// finishBatch returns the batch's permit, and reports the delay of its timed writes.
func (p *writerPacing) finishBatch(writes []*Write) {
	if p.isInUse {
		p.permit.Release()
		p.permit, p.isInUse = nil, false
	}
	now := time.Now()
	for _, write := range writes {
		if write.readyTime.IsZero() {
			continue
		}
		if write.hasInlineRecords() {
			p.queue.Scheduler.RecordActivity(now)
		}
		p.queue.RecordDelay(write.readyTime, now)
	}
}

func isUncommittedEntry(op operation) bool {
	return op.entry != nil && op.entry.commit < op.entry.Index
}

func (w *Write) hasInlineRecords() bool {
	return len(w.links) == 0 && slices.ContainsFunc(w.operations, func(op operation) bool { return op.entry != nil && op.entry.CountRecords() > 0 })
}
