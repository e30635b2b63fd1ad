package logstore

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// maxBatchBytes bounds one Pebble batch, so that it fits a memtable.
const maxBatchBytes = 8 << 20

// Writer commits the writes of all groups in the background. Each batch takes
// everything that is ready, so one WAL sync serves many groups. A group whose
// write waits for a directory sync skips batches instead of delaying them; the
// writes of one group always commit in the order of submission.
type Writer struct {
	store *Store

	mutex sync.Mutex
	// ready holds writes for the next batch.
	ready []*Write
	// unlinked holds writes for the next directory sync.
	unlinked []*Write
	// waiting holds, for each group with an unlinked write, that write and all later ones.
	waiting map[uint64][]*Write
	closed  bool

	readySignal, unlinkedSignal *sync.Cond
	stopped                     sync.WaitGroup
	queuedBytes                 atomic.Int64
	// linkStart and commitStart are the start times of the running steps, or nil.
	linkStart, commitStart atomic.Pointer[time.Time]
}

// NewWriter starts a writer. It must be the store's only committer until Close.
func NewWriter(store *Store) *Writer {
	w := &Writer{store: store, waiting: map[uint64][]*Write{}}
	w.readySignal, w.unlinkedSignal = sync.NewCond(&w.mutex), sync.NewCond(&w.mutex)
	w.stopped.Go(w.runLinks)
	w.stopped.Go(w.runCommits)
	return w
}

// Submit queues writes. It never blocks; callers bound the queue with GetQueuedBytes (I8).
func (w *Writer) Submit(writes ...*Write) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, write := range writes {
		w.queuedBytes.Add(int64(write.sizeBytes))
		if len(write.links) > 0 {
			w.unlinked = append(w.unlinked, write)
			w.unlinkedSignal.Signal()
		} else if _, isWaiting := w.waiting[write.groupID]; !isWaiting {
			w.ready = append(w.ready, write)
			continue
		}
		w.waiting[write.groupID] = append(w.waiting[write.groupID], write)
	}
	w.readySignal.Signal()
}

// Commit queues a write and waits until it is durable. If the store fails, it returns only when ctx ends.
func (w *Writer) Commit(ctx context.Context, write *Write) error {
	durable := make(chan struct{})
	write.OnDurable = func() { close(durable) }
	w.Submit(write)
	select {
	case <-durable:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// GetQueuedBytes returns the size of the writes that are not durable yet.
func (w *Writer) GetQueuedBytes() int64 { return w.queuedBytes.Load() }

// GetStallDuration returns how long the oldest running sync has taken so far.
func (w *Writer) GetStallDuration() (duration time.Duration) {
	for _, start := range []*time.Time{w.linkStart.Load(), w.commitStart.Load()} {
		if start != nil {
			duration = max(duration, time.Since(*start))
		}
	}
	return duration
}

// Close waits for the running syncs and drops the queued writes, as a crash would.
func (w *Writer) Close() {
	w.mutex.Lock()
	w.closed = true
	w.readySignal.Signal()
	w.unlinkedSignal.Signal()
	w.mutex.Unlock()
	w.stopped.Wait()
}

// take waits for writes and removes up to maxBatchBytes of them from queue. It returns nil after Close.
func (w *Writer) take(queue *[]*Write, signal *sync.Cond) []*Write {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(*queue) == 0 && !w.closed {
		signal.Wait()
	}
	if w.closed {
		return nil
	}
	count := 0
	for sizeBytes := 0; count < len(*queue) && sizeBytes < maxBatchBytes; count++ {
		sizeBytes += (*queue)[count].sizeBytes
	}
	writes := (*queue)[:count]
	*queue = append(make([]*Write, 0, len(*queue)), (*queue)[count:]...)
	return writes
}

func (w *Writer) runLinks() {
	for writes := w.take(&w.unlinked, w.unlinkedSignal); writes != nil; writes = w.take(&w.unlinked, w.unlinkedSignal) {
		w.linkStart.Store(new(time.Now()))
		if w.store.linkFiles(writes) != nil {
			return
		}
		w.linkStart.Store(nil)
		w.releaseWaiting(writes)
	}
}

// releaseWaiting moves each linked write, and the writes behind it that link nothing, to the next batch.
func (w *Writer) releaseWaiting(linked []*Write) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, write := range linked {
		queue := w.waiting[write.groupID]
		count := 1
		for count < len(queue) && len(queue[count].links) == 0 {
			count++
		}
		w.ready = append(w.ready, queue[:count]...)
		if count == len(queue) {
			delete(w.waiting, write.groupID)
		} else {
			w.waiting[write.groupID] = queue[count:]
		}
	}
	w.readySignal.Signal()
}

func (w *Writer) runCommits() {
	for writes := w.take(&w.ready, w.readySignal); writes != nil; writes = w.take(&w.ready, w.readySignal) {
		sizeBytes := 0
		for _, write := range writes {
			sizeBytes += write.sizeBytes
		}
		w.commitStart.Store(new(time.Now()))
		if w.store.commitLinked(writes) != nil {
			return
		}
		w.commitStart.Store(nil)
		w.queuedBytes.Add(-int64(sizeBytes))
	}
}
