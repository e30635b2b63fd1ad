package replica

// A slow disk counts as stalled during the end of each commit, and as healthy in between. If all
// voters have such disks, a change of the leader gains nothing, and its election takes several commits.

const (
	// recentStallTicks is how long a store counts as slow after a stall.
	recentStallTicks = 300
	// maxSlowStallTicks is the longest stall of a store that is slow rather than hung.
	maxSlowStallTicks = 80
)

// storeStall is a store's latest period with StoreStatus.Stalled.
type storeStall struct {
	startTick, endTick    uint64
	hasStarted, isRunning bool
	// previousStartTick is the startTick of the stall before it, or 0.
	previousStartTick uint64
}

// update follows each event of the store.
func (s *storeStall) update(isStalled bool, tick uint64) {
	switch {
	case isStalled && !s.isRunning:
		*s = storeStall{startTick: tick, isRunning: true, hasStarted: true, previousStartTick: s.startTick}
	case !isStalled && s.isRunning:
		s.endTick, s.isRunning = tick, false
	}
}

// isSlow reports whether the stall is recent and short.
func (s *storeStall) isSlow(tick uint64) bool {
	endTick := s.endTick
	if s.isRunning {
		endTick = tick
	}
	return s.hasStarted && tick < endTick+recentStallTicks && endTick-s.startTick <= maxSlowStallTicks
}

// hasSameDegradationCause reports whether candidateStore has the same problem for which leaderStore would lose a leadership.
func (s *Set) hasSameDegradationCause(candidateStore, leaderStore uint64) bool {
	candidate, leader := &s.stores.getHistory(candidateStore).stall, &s.stores.getHistory(leaderStore).stall
	if !candidate.isSlow(s.tickCount) || !leader.isSlow(s.tickCount) {
		return false
	}
	if !candidate.isRunning && candidate.endTick < leader.previousStartTick {
		return false // The leader has stalled twice since.
	}
	priority := s.Host.GetStore(leaderStore).getLeaderPriority()
	return priority == priorityStalled || priority == priorityDegraded
}
