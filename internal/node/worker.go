package node

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/memory"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// maxTurnReplicas is the number of dirty replicas that ends a turn early, while they are still in the CPU's
// cache, so that the writer and the peers work at the same time as the worker.
const maxTurnReplicas = 128

// getMaxInboxBytes returns the size of queued envelopes above which postEnvelopes blocks the
// peer connections (I8). The transport has the other half of memory.PeerReceives.
func getMaxInboxBytes(budget memory.Budget) int {
	return int(budget.GetShareBytes(memory.PeerReceives) / 2 / maxWorkerCount)
}

// worker runs one replica.Set, on one goroutine of the workerPool at a time. Each turn
// takes the whole inbox, so batches grow with the load. A turn is
// takeInbox, runTask for each task, and finishTurn, which passes the output to the outbox.
type worker struct {
	node     *Node
	set      *replica.Set
	listener *logstore.Listener

	mutex      sync.Mutex
	inbox      []task
	inboxBytes int
	// maxInboxBytes is constant.
	maxInboxBytes int
	inboxDrained  *sync.Cond
	isStopped     bool
	// inboxCost is the share of workerPool.pendingCost that the inbox and a due tick have.
	inboxCost int64
	isTickDue bool
	// missedTickCount is the number of ticks since the due one. It is read without the mutex.
	missedTickCount atomic.Int64
	// isScheduled means that the worker is loading, runnable or running.
	isScheduled bool

	tasks      []task
	prefetcher prefetcher
	// frames and writes collect one turn's output.
	frames  map[uint64]*openFrame
	writes  []*logstore.Write
	decoder replica.Decoder
}

// task is one item of an inbox. It has one of envelopes, write, append and run. The first three avoid allocating a closure.
type task struct {
	envelopes []byte
	fromStore uint64
	write     *logstore.Write
	append    *replica.Append
	run       func(*replica.Set)
	// isLong marks a task that may visit a page of replicas, so that the pool runs the other workers on another goroutine.
	isLong bool
}

func newWorker(n *Node) *worker {
	w := &worker{node: n, maxInboxBytes: getMaxInboxBytes(n.config.Memory), isScheduled: true, frames: map[uint64]*openFrame{}}
	n.pool.unstoppedWorkers.Add(1)
	w.inboxDrained, w.listener = sync.NewCond(&w.mutex), logstore.NewListener(w.postDurableWrites)
	w.set = replica.NewSet(replica.Config{
		StoreID: n.storeID, Store: n.store, Host: workerHost{w}, Logger: n.config.Logger, Confirmations: n.confirmation.getPeerConfirmations(),
		StopProof:        n.confirmation.getStopProof(),
		MaxProducerBytes: n.config.Memory.GetShareBytes(memory.Producers) / int64(n.config.WorkerCount),
		Random:           rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		LeaderTokenSeed:  rand.Uint64(),
	})
	return w
}

// post queues tasks for one turn. It returns false if the worker has stopped.
func (w *worker) post(tasks ...task) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isStopped {
		return false
	}
	w.inbox = append(w.inbox, tasks...)
	if tasks[0].isLong {
		w.scheduleLocked(goroutineCost, false)
	} else {
		w.scheduleLocked(int64(len(tasks)), false)
	}
	return true
}

// postAppends is post for appends, which a stopped worker refuses.
func (w *worker) postAppends(tasks ...task) {
	if !w.post(tasks...) {
		w.refuseAppends(tasks)
	}
}

// postDurableWrites queues all of a sync's writes at once, so that one turn
// completes them and their acknowledgements to one peer share a frame.
func (w *worker) postDurableWrites(writes []*logstore.Write) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isStopped {
		return
	}
	for _, write := range writes {
		w.inbox = append(w.inbox, task{write: write})
	}
	w.scheduleLocked(int64(len(writes)), true)
}

func (w *worker) postTick() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.isStopped {
		if w.isTickDue {
			w.missedTickCount.Add(1)
		}
		w.isTickDue = true
		w.scheduleLocked(goroutineCost, false)
	}
}

func (w *worker) scheduleLocked(cost int64, isDeferrable bool) {
	var runnable *worker
	if w.inboxCost += cost; !w.isScheduled {
		w.isScheduled, runnable = true, w
	}
	w.node.pool.addWork(runnable, cost, isDeferrable)
}

// reschedule ends the calling goroutine's ownership of w.set, and queues the worker again if it has tasks or a due tick.
func (w *worker) reschedule() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isScheduled = w.inboxCost > 0; w.isScheduled {
		w.node.pool.addWork(w, 0, false)
	}
}

// postEnvelopes queues part of a frame once the inbox has room.
func (w *worker) postEnvelopes(fromStore uint64, envelopes []byte, envelopeCount int64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for w.inboxBytes > w.maxInboxBytes && !w.isStopped {
		w.inboxDrained.Wait()
	}
	if !w.isStopped {
		w.inbox = append(w.inbox, task{envelopes: envelopes, fromStore: fromStore})
		w.inboxBytes += len(envelopes)
		w.scheduleLocked(envelopeCount+int64(len(envelopes)/bytesPerCost), true)
	}
}

// takeInbox moves the inbox to w.tasks.
func (w *worker) takeInbox(stop bool) (cost int64, isTickDue bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if cost, isTickDue = w.inboxCost, w.isTickDue; isTickDue {
		w.missedTickCount.Store(0)
	}
	w.tasks, w.inbox = w.inbox, w.tasks[:0]
	w.inboxBytes, w.inboxCost, w.isTickDue, w.isStopped = 0, 0, false, stop
	w.inboxDrained.Broadcast()
	return cost, isTickDue
}

func (w *worker) loadReplicas(stored []logstore.StoredReplica) {
	defer w.stopOnStorageError()
	for _, replica := range stored {
		w.set.LoadReplica(replica)
	}
	w.flushTurn()
	w.reschedule()
}

// runTurn returns the cost of the tasks that it took.
func (w *worker) runTurn() (cost int64) {
	defer w.stopOnStorageError()
	if w.node.ctx.Err() == nil {
		cost = w.runInbox()
	}
	// runInbox may have taken the last tick, which runWorkers posts after the node has stopped.
	if w.node.ctx.Err() != nil {
		w.set.Close()
		w.stop()
	}
	return cost
}

func (w *worker) runInbox() (cost int64) {
	cost, isTickDue := w.takeInbox(false)
	w.prefetcher.listGroups(w.tasks)
	for i := range w.tasks {
		w.runTask(&w.tasks[i])
		w.flushTurnIfFull()
	}
	clear(w.tasks)
	if isTickDue {
		w.flushTurn()
		w.set.Tick()
	}
	w.finishTurn()
	if w.set.HasPendingScan() {
		w.post(task{run: func(*replica.Set) {}, isLong: true})
	}
	return cost
}

func (w *worker) runTask(t *task) {
	switch {
	case t.envelopes != nil:
		w.receiveEnvelopes(t.fromStore, t.envelopes)
	case t.write != nil:
		w.prefetcher.advance(w.set)
		w.set.CompleteWrite(t.write)
		t.write.Recycle()
	case t.append != nil:
		w.prefetcher.advance(w.set)
		w.set.Append(t.append)
	default:
		t.run(w.set)
	}
}

func (w *worker) flushTurnIfFull() {
	if w.set.CountDirty() >= maxTurnReplicas {
		w.flushTurn()
	}
}

// finishTurn lets the dirty replicas propose and run Raft, and moves their writes and frames to the outbox.
func (w *worker) finishTurn() {
	w.set.Process()
	if len(w.writes) > 0 {
		w.node.outbox.addWrites(w.writes)
		w.writes = slices.Delete(w.writes, 0, len(w.writes))
	}
	for storeID, frame := range w.frames {
		w.flushFrame(storeID, frame)
	}
}

// flushTurn is finishTurn for a worker with more tasks to run. It also flushes the outbox, which the pool would do only after them.
func (w *worker) flushTurn() {
	w.finishTurn()
	w.node.flushOutbox(true)
}

// stopOnStorageError must be deferred. It recovers a replica.StorageError panic and fails the node with it.
func (w *worker) stopOnStorageError() {
	if cause := recover(); cause != nil {
		storageError, ok := cause.(replica.StorageError)
		if !ok {
			panic(cause)
		}
		w.node.fail(storageError.Err)
		w.stop()
	}
}

// stop refuses the appends that are still queued.
func (w *worker) stop() {
	defer w.node.pool.unstoppedWorkers.Done()
	w.takeInbox(true)
	w.refuseAppends(w.tasks)
}

func (w *worker) refuseAppends(tasks []task) {
	for _, t := range tasks {
		if t.append != nil {
			t.append.Done(t.append, w.node.newStoppedError(api.Refusedf))
		}
	}
}
