package node

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	appendPeriod = 4 * time.Millisecond
	// appendLead lets a batch reach the followers before a saturated disk commits, which is at multiples of 8 ms by default.
	appendLead = 2 * time.Millisecond
	// minPacedAppendCount is the number of unanswered appends below which an append starts a batch of its own.
	minPacedAppendCount = 12
	// maxHeldBytes is the size of a batch that would gain nothing by growing.
	maxHeldBytes = 128 << 10
	// minDeferringStoreCount is the number of stores, this one and its peers, from which a tick defers the next rounds.
	minDeferringStoreCount = 6
)

// appendBatcher passes the appends of a busy node to the workers once per appendPeriod. A batch shares its turns, one frame per
// peer, one commit on each node and the acknowledgements, so no later step of a write needs to wait for a tick.
// Ticks follow the wall clock, so a node also commits the batches of several leaders together.
type appendBatcher struct {
	workers  workerList
	pool     *workerPool
	registry *registry
	pacer    wakeup.Pacer
	// unansweredCount is the number of appends that the workers have. Append.Done must decrement it.
	unansweredCount atomic.Int64

	mutex sync.Mutex
	// held has the batch's tasks for each worker.
	held      [][]task
	heldBytes int
	timer     *time.Timer
}

func newAppendBatcher(workers workerList, pool *workerPool, registry *registry) *appendBatcher {
	b := &appendBatcher{workers: workers, pool: pool, registry: registry, held: make([][]task, len(workers))}
	b.timer = time.AfterFunc(time.Hour, b.handleTick)
	b.timer.Stop()
	return b
}

// addAppend keeps the order of the appends to each worker.
func (b *appendBatcher) addAppend(request *replica.Append) {
	isPaced, index := b.pacer.AddWrites(int(request.Batch.RecordCount)), b.workers.getIndex(request.Target.GroupID)
	b.mutex.Lock()
	isFirst := b.heldBytes == 0
	b.held[index], b.heldBytes = append(b.held[index], task{append: request}), b.heldBytes+len(request.Batch.Records)
	isDue := !isPaced || b.heldBytes >= maxHeldBytes || isFirst && b.unansweredCount.Load() < minPacedAppendCount
	if isFirst && !isDue {
		b.timer.Reset(wakeup.GetTickDelay(appendPeriod, appendLead))
	}
	b.mutex.Unlock()
	if isDue {
		b.postBatch()
	}
}

func (b *appendBatcher) handleTick() {
	if b.registry.countStores() >= minDeferringStoreCount {
		b.pool.deferRounds(2 * appendPeriod)
	}
	b.postBatch()
}

func (b *appendBatcher) postBatch() {
	var refused []task
	b.mutex.Lock()
	for index, tasks := range b.held {
		if len(tasks) > 0 {
			b.unansweredCount.Add(int64(len(tasks)))
			if !b.workers[index].post(tasks...) {
				refused = append(refused, tasks...)
			}
			b.held[index] = slices.Delete(tasks, 0, len(tasks))
		}
	}
	b.heldBytes = 0
	b.mutex.Unlock()
	b.workers[0].refuseAppends(refused)
}
