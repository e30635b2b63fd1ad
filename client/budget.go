package client

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/milvale/sidelog/internal/wakeup"
)

// budget bounds the bytes of pending appends (I8). Below the limits it costs two
// atomic additions and takes no lock.
//
// Unavailable groups must not take all of it. A group that has pending appends
// therefore holds no more than is still free of the first three quarters, which
// leaves an equal share for the next group. The last quarter admits only groups
// with nothing pending.
type budget struct {
	usage
	limitBytes int64
	// callCount counts appends until their callback has returned.
	callCount atomic.Int64
	// runners holds one element for each goroutine that completions.dispatch has started.
	runners chan struct{}
}

// usage counts the pending bytes of a client or of one group.
type usage struct {
	usedBytes atomic.Int64
	// released wakes one waiter, which wakes the next. The first waiter creates it, because most groups never have one.
	released atomic.Pointer[chan struct{}]
}

func newBudget(limitBytes int64) *budget {
	return &budget{limitBytes: limitBytes, runners: make(chan struct{}, maxRunnerCount)}
}

// acquire admits any size while usage is below the limits, so a large append
// cannot starve. It returns false if ctx ends or closed is closed first.
func (b *budget) acquire(ctx context.Context, closed <-chan struct{}, group *usage, sizeBytes int) bool {
	// A group above its share waits for its own results, so other groups do not wake it.
	isWithinShare := func() bool {
		groupBytes := group.usedBytes.Load()
		return groupBytes == 0 || groupBytes < b.limitBytes/4*3-b.usedBytes.Load()
	}
	if !group.add(ctx, closed, sizeBytes, isWithinShare) {
		return false
	}
	if !b.add(ctx, closed, sizeBytes, func() bool { return b.usedBytes.Load() < b.limitBytes }) {
		group.release(sizeBytes)
		return false
	}
	b.callCount.Add(1)
	return true
}

// add waits until hasRoom returns true, which it must if the usage is 0.
func (u *usage) add(ctx context.Context, closed <-chan struct{}, sizeBytes int, hasRoom func() bool) bool {
	hasWaited := false
	for !hasRoom() {
		hasWaited = true
		released := u.released.Load()
		if released == nil {
			u.released.CompareAndSwap(nil, new(make(chan struct{}, 1)))
			continue // A release may have found no channel.
		}
		select {
		case <-*released:
		case <-ctx.Done():
			return false
		case <-closed:
			return false
		}
	}
	u.usedBytes.Add(int64(sizeBytes))
	if hasWaited {
		u.wakeWaiter()
	}
	return true
}

func (u *usage) release(sizeBytes int) {
	u.usedBytes.Add(-int64(sizeBytes))
	u.wakeWaiter()
}

func (u *usage) wakeWaiter() {
	if released := u.released.Load(); released != nil {
		wakeup.Notify(*released)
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
	usage     *usage
}

// completions collects callbacks under a pipeline's lock, to run them outside it.
type completions []completion

const (
	maxRunnerCount = 8
	// minDispatchedCount is the number of callbacks that justifies a goroutine.
	minDispatchedCount = 32
)

// dispatch is run, but under a backlog on another goroutine if one is free.
// Otherwise the callbacks of all groups of a node would be limited to one core.
func (c *completions) dispatch(budget *budget) {
	if len(*c) >= minDispatchedCount && budget.callCount.Load() > backlogCallCount {
		select {
		case budget.runners <- struct{}{}:
			due := *c
			*c = make(completions, 0, len(due))
			go func() {
				due.run(budget)
				<-budget.runners
			}()
		default:
		}
	}
	c.run(budget)
}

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
	groupBytes := 0
	for i := range *c {
		groupBytes += (*c)[i].costBytes
		if group := (*c)[i].usage; i == len(*c)-1 || (*c)[i+1].usage != group {
			group.release(groupBytes)
			groupBytes = 0
		}
	}
	for i := range *c {
		due := &(*c)[i]
		due.done(due.result, due.err)
	}
	budget.callCount.Add(-int64(len(*c)))
	clear(*c)
	*c = (*c)[:0]
}
