package replica

import (
	"slices"
	"time"

	"github.com/milvale/sidelog/api"
)

const (
	// commitStallTicks is how long a leader may apply none of its entries while no quorum of its stores acknowledges any group's entries.
	commitStallTicks = 100
	// busyCommitStallTicks replaces it while a quorum does, because this group's entries are then probably queued behind those.
	busyCommitStallTicks = 600
)

// commitStall finds a leader whose followers answer heartbeats but store nothing. Its appends would otherwise
// keep the memory that the node's other groups need for theirs (I8). Their entries stay in the log, and may still commit.
type commitStall struct {
	// waitingTicks counts the ticks with unapplied entries since the leader applied appliedIndex.
	appliedIndex uint64
	waitingTicks int
	hasTimedOut  bool
}

// tick fails the appends of a stalled leader. It reports whether any proposal may have to be failed later.
func (s *commitStall) tick(r *replica) bool {
	if r.applied.Index != s.appliedIndex || r.applied.Index >= r.log.GetLast().Index {
		*s = commitStall{appliedIndex: r.applied.Index}
		return r.pendingBytes > 0
	}
	s.waitingTicks++
	if s.hasTimedOut || s.waitingTicks >= busyCommitStallTicks || (s.waitingTicks >= commitStallTicks && !r.leader.hasAcknowledgingQuorum()) {
		s.hasTimedOut = true
		r.leader.failPendingAppends()
	}
	return r.pendingBytes > 0 && !s.hasTimedOut
}

// checkProgress refuses a new entry until a stalled leader applies one, which bounds the uncommitted log.
func (s *commitStall) checkProgress(r *replica) *api.Error {
	if !s.hasTimedOut || r.applied.Index != s.appliedIndex {
		return nil
	}
	return api.Refusedf(api.Code_CODE_UNAVAILABLE, "no majority of group %s has stored entry %d for at least %s",
		r.getTarget(), s.appliedIndex+1, time.Duration(s.waitingTicks)*TickInterval)
}

func (l *leaderState) hasAcknowledgingQuorum() bool {
	return l.members.hasQuorum(func(storeID uint64) bool {
		return storeID == l.set.StoreID || l.set.tickCount < l.set.stores.getHistory(storeID).acknowledgementTick+commitStallTicks
	})
}

// failPendingAppends answers and forgets the appends that wait for a commit.
func (l *leaderState) failPendingAppends() {
	const format = "append to group %s was not confirmed by a majority in time"
	refusal := api.Refusedf(api.Code_CODE_TIMEOUT, format, l.getTarget())
	l.failProposals(new(l.proposed.takeAppends()), api.Unknownf(api.Code_CODE_TIMEOUT, format, l.getTarget()))
	for _, b := range l.barriers {
		if b.isAppend {
			b.done(refusal)
		}
	}
	l.barriers = slices.DeleteFunc(l.barriers, func(b barrier) bool { return b.isAppend })
	// Only until the first entry of the term is applied does the queue wait for a commit.
	if l.tail == nil {
		l.failProposals(new(l.queue.takeAppends()), refusal)
	}
}

func (p *proposal) isAppend() bool {
	_, isAppend := p.request.(*Append)
	return isAppend
}
