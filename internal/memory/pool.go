package memory

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"

	"github.com/milvale/sidelog/internal/wakeup"
)

// Priority selects how much of a Pool a caller may fill.
type Priority int

const (
	// PriorityBulk may fill three quarters of a pool.
	PriorityBulk Priority = iota
	// PrioritySmall may fill all of it, and does not queue behind PriorityBulk.
	PrioritySmall
	priorityCount
)

// Pool counts the bytes in use of one part of a share. It takes no lock unless a caller waits.
type Pool struct {
	limitBytes [priorityCount]int64
	usedBytes  atomic.Int64
	// hasRefused is set when a caller did not get its bytes at once.
	hasRefused     atomic.Bool
	shortageSignal chan struct{}

	waiterCounts [priorityCount]atomic.Int32
	mutex        sync.Mutex
	waiters      [priorityCount]list.List
}

type waiter struct {
	sizeBytes int64
	granted   chan struct{}
}

// NewPool returns a pool that notifies shortageSignal when a caller does not get its bytes at once.
func NewPool(capacityBytes int64, shortageSignal chan struct{}) *Pool {
	return &Pool{limitBytes: [priorityCount]int64{capacityBytes / 4 * 3, capacityBytes}, shortageSignal: shortageSignal}
}

// GetUsedBytes returns the bytes that are acquired.
func (p *Pool) GetUsedBytes() int64 { return p.usedBytes.Load() }

// TakeShortage reports whether a caller waits, or was refused since the previous call.
func (p *Pool) TakeShortage() bool { return p.hasRefused.Swap(false) || p.hasWaiters(PriorityBulk) }

// hasWaiters reports whether a caller of at least this priority waits.
func (p *Pool) hasWaiters(priority Priority) bool {
	return p.waiterCounts[PrioritySmall].Load() > 0 || p.waiterCounts[priority].Load() > 0
}

// addIfFits takes an item above the limit once the pool is almost unused, so that no size waits forever.
func (p *Pool) addIfFits(sizeBytes int64, priority Priority) bool {
	limitBytes := p.limitBytes[priority]
	for {
		usedBytes := p.usedBytes.Load()
		if usedBytes+min(sizeBytes, limitBytes-limitBytes/8) > limitBytes {
			return false
		}
		if p.usedBytes.CompareAndSwap(usedBytes, usedBytes+sizeBytes) {
			return true
		}
	}
}

func (p *Pool) reportShortage() {
	if !p.hasRefused.Swap(true) {
		wakeup.Notify(p.shortageSignal)
	}
}

// TryAcquire takes sizeBytes if they are free and no earlier caller waits.
func (p *Pool) TryAcquire(sizeBytes int64, priority Priority) bool {
	if !p.hasWaiters(priority) && p.addIfFits(sizeBytes, priority) {
		return true
	}
	p.reportShortage()
	return false
}

// Acquire waits for sizeBytes, in FIFO order within a priority. The caller must hold nothing of this pool.
func (p *Pool) Acquire(ctx context.Context, sizeBytes int64, priority Priority) error {
	if p.TryAcquire(sizeBytes, priority) {
		return nil
	}
	w := &waiter{sizeBytes: sizeBytes, granted: make(chan struct{})}
	p.mutex.Lock()
	element := p.waiters[priority].PushBack(w)
	p.waiterCounts[priority].Add(1)
	// A Release before the count changed has not seen this waiter.
	p.grantWaitersLocked()
	p.mutex.Unlock()
	select {
	case <-w.granted:
		return nil
	case <-ctx.Done():
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	select {
	case <-w.granted:
		p.usedBytes.Add(-sizeBytes)
	default:
		p.waiters[priority].Remove(element)
		p.waiterCounts[priority].Add(-1)
	}
	p.grantWaitersLocked()
	return ctx.Err()
}

// Overdraw takes sizeBytes even beyond the capacity. The caller needs another bound on them.
func (p *Pool) Overdraw(sizeBytes int64) {
	if p.usedBytes.Add(sizeBytes) > p.limitBytes[PrioritySmall] {
		p.reportShortage()
	}
}

// Release returns sizeBytes.
func (p *Pool) Release(sizeBytes int64) {
	if p.usedBytes.Add(-sizeBytes); p.hasWaiters(PriorityBulk) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.grantWaitersLocked()
	}
}

func (p *Pool) grantWaitersLocked() {
	for priority := PrioritySmall; priority >= PriorityBulk; priority-- {
		for queue := &p.waiters[priority]; queue.Len() > 0; {
			w := queue.Front().Value.(*waiter)
			if !p.addIfFits(w.sizeBytes, priority) {
				return
			}
			queue.Remove(queue.Front())
			p.waiterCounts[priority].Add(-1)
			close(w.granted)
		}
	}
}
