package transport

import (
	"sync"
	"sync/atomic"

	"github.com/milvale/sidelog/api/codec"
	"github.com/milvale/sidelog/internal/wakeup"
)

// frameOverheadBytes is charged for each frame's header and queue entry.
const frameOverheadBytes = 64

// sendQueue holds the frames for one peer.
//
// All queues share one budget, and a queue may hold only half as much as is
// still free. One slow peer therefore stops at a third of the budget, n slow
// peers leave 2/(n+2) of it, and a peer with an empty queue finds room.
type sendQueue struct {
	// nodeBytes counts the frames that the node has queued or is writing, and budgetBytes bounds it (I8).
	nodeBytes   *atomic.Int64
	budgetBytes int64
	// ready is signaled when frames becomes non-empty.
	ready chan struct{}

	mu     sync.Mutex
	frames [][]byte
	// heldBytes is the cost of frames and of the batches that are being written.
	heldBytes int64
	// hasDropped is set when a frame is dropped, and hasWritten when a batch is written after that.
	hasDropped, hasWritten bool
}

func getFrameCost(frame []byte) int64 { return int64(cap(frame)) + frameOverheadBytes }

// push returns false if the frame does not fit.
func (q *sendQueue) push(frame []byte) bool {
	costBytes := getFrameCost(frame)
	q.mu.Lock()
	defer q.mu.Unlock()
	// The term in costBytes keeps a few large frames from taking all that is free.
	// A frame above a small budget passes while little else is queued.
	if freeBytes := max(q.budgetBytes, costBytes*3/2) - q.nodeBytes.Add(costBytes); 2*q.heldBytes+costBytes/4 > freeBytes {
		q.nodeBytes.Add(-costBytes)
		q.hasDropped = true
		return false
	}
	q.heldBytes += costBytes
	q.frames = append(q.frames, frame)
	if len(q.frames) == 1 {
		wakeup.Notify(q.ready)
	}
	return true
}

// takeBatch removes all frames, which stay charged until finishBatch. It reuses the array of recycled.
func (q *sendQueue) takeBatch(recycled [][]byte) [][]byte {
	q.mu.Lock()
	defer q.mu.Unlock()
	batch := q.frames
	q.frames = recycled[:0]
	return batch
}

// finishBatch returns a batch's bytes to the budget, and its frames to codec.Pool.
func (q *sendQueue) finishBatch(batch [][]byte, isWritten bool) {
	if len(batch) == 0 {
		return
	}
	var costBytes int64
	for _, frame := range batch {
		costBytes += getFrameCost(frame)
		codec.Pool{}.Put(&frame)
	}
	clear(batch)
	q.mu.Lock()
	defer q.mu.Unlock()
	q.heldBytes -= costBytes
	q.nodeBytes.Add(-costBytes)
	q.hasDropped = q.hasDropped || !isWritten
	q.hasWritten = q.hasDropped && isWritten
}

func (q *sendQueue) dropAll() { q.finishBatch(q.takeBatch(nil), false) }

// takeRecoveredDrop reports, once, that frames were dropped and the queue has since drained or moved.
func (q *sendQueue) takeRecoveredDrop() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if !q.hasDropped || (!q.hasWritten && q.heldBytes > 0) {
		return false
	}
	q.hasDropped, q.hasWritten = false, false
	return true
}
