package node

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/logstore"
	"github.com/milvale/sidelog/internal/memory"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/wakeup"
)

// maxTurnReplicas ends a turn early, while its replicas are still in the CPU's
// cache, so that the writer and the peers work at the same time as the worker.
const maxTurnReplicas = 128

// getMaxInboxBytes returns the size of queued envelopes at which a worker stops its peer
// connections (I8). The transport has the other half of the share.
func getMaxInboxBytes(budget memory.Budget) int {
	return int(budget.GetShareBytes(memory.PeerReceives) / 2 / maxWorkerCount)
}

// worker is the goroutine that runs one replica.Set. Each turn takes the whole
// inbox, so batches grow with the load and need no timer.
type worker struct {
	node *Node
	set  *replica.Set
	wake chan struct{}

	mutex      sync.Mutex
	inbox      []task
	inboxBytes int
	hasRoom    *sync.Cond
	isStopped  bool

	// frames and writes collect one turn's output.
	frames  map[uint64]*[]byte
	writes  []*logstore.Write
	decoder replica.Decoder
}

// task is one item of an inbox. The frequent kinds have fields, to spare a closure.
type task struct {
	envelopes []byte
	fromStore uint64
	write     *logstore.Write
	append    *replica.Append
	run       func(*replica.Set)
}

func newWorker(n *Node) *worker {
	w := &worker{node: n, wake: make(chan struct{}, 1), frames: map[uint64]*[]byte{}}
	w.hasRoom = sync.NewCond(&w.mutex)
	w.set = replica.NewSet(replica.Config{
		StoreID: n.storeID, Store: n.store, Host: workerHost{w}, Logger: n.config.Logger,
		MaxProducerBytes: n.config.Memory.GetShareBytes(memory.Producers) / int64(n.config.WorkerCount),
		Random:           rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
	})
	return w
}

func (n *Node) getWorker(groupID uint64) *worker {
	// Placement assigns groups to nodes in regular patterns, so the ID is mixed first.
	return n.workers[(groupID*0x9e3779b97f4a7c15>>32)%uint64(len(n.workers))]
}

// post queues a task. It returns false if the worker has stopped.
func (w *worker) post(t task) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isStopped {
		return false
	}
	if w.inbox = append(w.inbox, t); len(w.inbox) == 1 {
		wakeup.Notify(w.wake)
	}
	return true
}

// postEnvelopes queues part of a frame once the inbox has room.
func (w *worker) postEnvelopes(fromStore uint64, envelopes []byte) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for w.inboxBytes > getMaxInboxBytes(w.node.config.Memory) && !w.isStopped {
		w.hasRoom.Wait()
	}
	if !w.isStopped {
		w.inbox = append(w.inbox, task{envelopes: envelopes, fromStore: fromStore})
		w.inboxBytes += len(envelopes)
		wakeup.Notify(w.wake)
	}
}

// takeInbox swaps the inbox with spare.
func (w *worker) takeInbox(spare []task, stop bool) []task {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	tasks := w.inbox
	w.inbox, w.inboxBytes, w.isStopped = spare, 0, stop
	w.hasRoom.Broadcast()
	return tasks
}

func (w *worker) run(stored []logstore.StoredReplica, onLoaded func()) {
	onLoaded = sync.OnceFunc(onLoaded)
	defer onLoaded()
	defer w.stop()
	for _, replica := range stored {
		w.set.LoadReplica(replica)
	}
	w.finishTurn()
	onLoaded()
	tickTimer := time.NewTimer(w.getTickDelay())
	defer tickTimer.Stop()
	var tasks []task
	for {
		isTick := false
		select {
		case <-w.wake:
		case <-tickTimer.C:
			isTick = true
			tickTimer.Reset(w.getTickDelay())
		case <-w.node.ctx.Done():
			w.set.Close()
			return
		}
		tasks = w.takeInbox(tasks[:0], false)
		for i := range tasks {
			w.runTask(&tasks[i])
			w.limitTurn()
		}
		clear(tasks)
		if isTick {
			w.set.Process()
			w.set.Tick()
		}
		w.finishTurn()
	}
}

func (w *worker) getTickDelay() time.Duration {
	return wakeup.GetDelay(w.node.storeID, replica.TickInterval)
}

func (w *worker) runTask(t *task) {
	switch {
	case t.envelopes != nil:
		w.receiveEnvelopes(t.fromStore, t.envelopes)
	case t.write != nil:
		w.set.CompleteWrite(t.write)
	case t.append != nil:
		w.set.Append(t.append)
	default:
		t.run(w.set)
	}
}

func (w *worker) limitTurn() {
	if w.set.CountDirty() >= maxTurnReplicas {
		w.finishTurn()
	}
}

func (w *worker) finishTurn() {
	w.set.Process()
	if len(w.writes) > 0 {
		w.node.writer.Submit(w.writes...)
		clear(w.writes)
		w.writes = w.writes[:0]
	}
	for storeID, frame := range w.frames {
		w.flushFrame(storeID, frame)
	}
}

// stop turns a storage failure into the node's, and refuses the appends that are still queued.
func (w *worker) stop() {
	if cause := recover(); cause != nil {
		storageError, ok := cause.(replica.StorageError)
		if !ok {
			panic(cause)
		}
		w.node.fail(storageError.Err)
	}
	for _, t := range w.takeInbox(nil, true) {
		if t.append != nil {
			t.append.Done(t.append, w.node.newStoppedError(api.Refusedf))
		}
	}
}

// call runs start on a worker and waits until it, or a later turn, calls done.
func call[T any](ctx context.Context, w *worker, start func(set *replica.Set, done func(T, *api.Error))) (T, error) {
	var value, zero T
	answer := make(chan *api.Error, 1)
	isPosted := w.post(task{run: func(set *replica.Set) {
		// A replica that halts on a panic may repeat its last answers.
		isAnswered := false
		start(set, func(result T, err *api.Error) {
			if !isAnswered {
				value, isAnswered = result, true
				answer <- err
			}
		})
	}})
	if !isPosted {
		return zero, w.node.newStoppedError(api.Refusedf)
	}
	select {
	case err := <-answer:
		if err != nil {
			return zero, err
		}
		return value, nil
	case <-ctx.Done():
		return zero, api.Unknownf(api.Code_CODE_TIMEOUT, "no answer from the group on node %s: %v", w.node.config.Address, ctx.Err())
	case <-w.node.ctx.Done():
		return zero, w.node.newStoppedError(api.Unknownf)
	}
}

// collect runs query on every worker in turn.
func collect[T any](ctx context.Context, n *Node, query func(*replica.Set) T) ([]T, error) {
	results := make([]T, len(n.workers))
	for i, w := range n.workers {
		var err error
		if results[i], err = call(ctx, w, func(set *replica.Set, done func(T, *api.Error)) { done(query(set), nil) }); err != nil {
			return nil, err
		}
	}
	return results, nil
}

// broadcast runs a function on every worker, without waiting.
func (n *Node) broadcast(run func(*replica.Set)) {
	for _, w := range n.workers {
		w.post(task{run: run})
	}
}
