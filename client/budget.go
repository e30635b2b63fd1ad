package client

import (
	"context"
	"sync/atomic"
	"time"
)

// budget bounds the bytes of pending appends (I8). Below the limit it costs one
// atomic addition and takes no lock.
type budget struct {
	limitBytes int64
	usedBytes  atomic.Int64
	// released wakes one waiter, which wakes the next.
	released chan struct{}
	// callCount counts appends until their callback has returned.
	callCount atomic.Int64
}

func newBudget(limitBytes int64) *budget {
	return &budget{limitBytes: limitBytes, released: make(chan struct{}, 1)}
}

// acquire admits any size while usage is below the limit, so a large append
// cannot starve. It returns false if ctx ends or closed is closed first.
func (b *budget) acquire(ctx context.Context, closed <-chan struct{}, sizeBytes int) bool {
	hasWaited := false
	for b.usedBytes.Load() >= b.limitBytes {
		hasWaited = true
		select {
		case <-b.released:
		case <-ctx.Done():
			return false
		case <-closed:
			return false
		}
	}
	b.usedBytes.Add(int64(sizeBytes))
	b.callCount.Add(1)
	if hasWaited {
		b.wakeWaiter()
	}
	return true
}

func (b *budget) release(sizeBytes int) {
	b.usedBytes.Add(-int64(sizeBytes))
	b.wakeWaiter()
}

func (b *budget) wakeWaiter() {
	select {
	case b.released <- struct{}{}:
	default:
	}
}

func (b *budget) waitUntilEmpty() {
	for b.callCount.Load() > 0 {
		time.Sleep(time.Millisecond)
	}
}

// completion is a callback that is due.
type completion struct {
	done      AppendCallback
	result    AppendResult
	err       error
	costBytes int
}

// completions collects callbacks under a pipeline's lock, to run them outside it.
type completions []completion

// run returns the calls' bytes to the budget, calls their callbacks and empties the list.
func (c *completions) run(budget *budget) {
	if len(*c) == 0 {
		return
	}
	costBytes := 0
	for i := range *c {
		costBytes += (*c)[i].costBytes
	}
	budget.release(costBytes)
	for i := range *c {
		due := &(*c)[i]
		due.done(due.result, due.err)
	}
	budget.callCount.Add(-int64(len(*c)))
	clear(*c)
	*c = (*c)[:0]
}
