package replica

import (
	"slices"
	"time"
)

// An entry costs every replica far more than a batch in it does. On a busy Set, the small writes
// to a group whose last entry is recent and unanswered therefore wait, and share the next entry.
// A caller that waits for each answer, and a group with one write per minEntryInterval, never wait.

const (
	minEntryInterval = time.Millisecond
	// maxDelayedBytes is the size of a proposal that pays for an entry of its own.
	maxDelayedBytes = 4 << 10
	// busyTurnCount is one turn per minEntryInterval. Those turns end the delays, so they need no timer.
	busyTurnCount = int(TickInterval / minEntryInterval)
)

// entryBatcher holds the leaders of a Set whose queues wait for minEntryInterval.
type entryBatcher struct {
	delayed []*replica
	// turnCount is the number of turns since the last tick.
	turnCount int
	isBusy    bool
}

func (b *entryBatcher) advanceTick() { b.isBusy, b.turnCount = b.turnCount >= busyTurnCount, 0 }

// startTurn marks the leaders whose delay has ended as dirty.
func (b *entryBatcher) startTurn() {
	b.turnCount++
	b.delayed = slices.DeleteFunc(b.delayed, func(r *replica) bool {
		if r.leader == nil {
			return true
		}
		if r.leader.isDelayed = r.shouldDelayQueue(); !r.leader.isDelayed && len(r.leader.queue) > 0 {
			r.markDirty()
		}
		return !r.leader.isDelayed
	})
}

// delayQueue reports whether the leader's queue must wait. If so, a later turn processes the replica again.
func (r *replica) delayQueue() bool {
	if !r.shouldDelayQueue() {
		return false
	}
	if !r.leader.isDelayed {
		r.leader.isDelayed = true
		r.set.batcher.delayed = append(r.set.batcher.delayed, r)
	}
	return true
}

func (r *replica) shouldDelayQueue() bool {
	queue := r.leader.queue
	return r.set.batcher.isBusy && len(r.proposed) > 0 && len(queue) > 0 && queue[len(queue)-1].sizeBytes < maxDelayedBytes &&
		r.set.Host.Now().Sub(r.leader.lastEntryTime) < minEntryInterval
}
