package replica

// A transfer needs a round trip on the leader's Raft connections, where it can wait for
// seconds behind appends in both directions. Pings have their own connection, so followers
// learn of a degraded leader regardless. If it still leads after takeoverDelayTicks, they
// discard its envelopes and elect one of themselves, as after its failure. To Raft that is
// only message loss, and an attempt that fails its pre-vote changes no term.

const (
	takeoverDelayTicks = 5
	// takeoverTimeoutTicks bounds the time for which one attempt keeps the leader from committing.
	takeoverTimeoutTicks = 15
	// maxTakeoverRetryTicks bounds takeoverState.retryTicks.
	maxTakeoverRetryTicks = 8 * handoverRetryTicks
)

// takeoverState describes a follower's last attempt to replace a degraded leader.
type takeoverState struct {
	// term is that of the leader, or 0 if there was no attempt.
	term, startTick uint64
	// retryTicks is the interval until this follower begins another attempt in term. Each attempt doubles it.
	retryTicks uint64
	// initialIndex is the log's last index at the first of electionState.degradedTicks.
	initialIndex uint64
}

// canReplaceLeader reports whether the leader's store is degraded, and this one belongs to a healthy majority.
// A winner that is not healthy could transfer the leadership back.
func (r *replica) canReplaceLeader(leaderStore uint64) bool {
	isHealthy := func(storeID uint64) bool {
		return r.set.Host.GetStore(storeID).getLeaderPriority() == priorityHealthy && !r.set.hasSameDegradationCause(storeID, leaderStore)
	}
	return r.set.Host.GetStore(leaderStore).Degraded && isHealthy(r.set.StoreID) && r.members.hasQuorum(isHealthy)
}

// tickTakeover requires a live leader. It reports whether the replica must stay active.
func (r *replica) tickTakeover() bool {
	if !r.canReplaceLeader(r.leaderStore) || !r.canCampaign() {
		r.election.degradedTicks = 0
		return false
	}
	if r.election.degradedTicks++; r.election.degradedTicks == 1 {
		r.editRare().takeover.initialIndex = r.log.GetLast().Index
	}
	isRetryDelayed := r.getRare().takeover.term == r.raft.GetTerm() && r.set.tickCount < r.getRare().takeover.startTick+r.getRare().takeover.retryTicks
	if r.election.degradedTicks >= takeoverDelayTicks && !isRetryDelayed && !r.isHandoverDue() {
		r.startTakeover()
	}
	return true
}

// isHandoverDue reports whether the group is idle while transfers from its leader's store still arrive.
// It then probably waits behind maxHandoversPerTick, which the takeovers of all such groups would bypass.
func (r *replica) isHandoverDue() bool {
	return r.set.tickCount < r.set.stores.getHistory(r.leaderStore).handoverDueTick && r.log.GetLast().Index == r.getRare().takeover.initialIndex &&
		r.election.degradedTicks < handoverRetryTicks
}

// startTakeover does nothing within handoverRetryTicks of the last attempt.
func (r *replica) startTakeover() {
	if r.getRare().takeover.term == 0 || r.set.tickCount >= r.getRare().takeover.startTick+handoverRetryTicks {
		retryTicks := uint64(handoverRetryTicks)
		if r.getRare().takeover.term == r.raft.GetTerm() {
			retryTicks = min(2*r.getRare().takeover.retryTicks, maxTakeoverRetryTicks)
		}
		r.editRare().takeover = takeoverState{term: r.raft.GetTerm(), startTick: r.set.tickCount, retryTicks: retryTicks}
		r.forgetLeader()
	}
}

// isDiscardedByTakeover reports whether the envelope is from the leader that a running attempt replaces.
// Raft would follow that leader again, and refuse to vote.
func (r *replica) isDiscardedByTakeover(fromStore uint64, e *Envelope) bool {
	return e.Term == r.getRare().takeover.term && e.Term == r.raft.GetTerm() && fromStore == r.election.failedStore &&
		r.set.tickCount < r.getRare().takeover.startTick+takeoverTimeoutTicks && r.canReplaceLeader(fromStore)
}
