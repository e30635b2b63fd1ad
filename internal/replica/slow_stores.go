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
	startTick, endTick uint64
	isRunning          bool
	// previousStartTick is the startTick of the stall before it, or 0.
	previousStartTick uint64
}

// recordStall follows each event of storeID.
func (s *Set) recordStall(storeID uint64) {
	switch last, isStalled := s.stalls[storeID], s.Host.GetStore(storeID).Stalled; {
	case isStalled && !last.isRunning:
		s.stalls[storeID] = storeStall{startTick: s.tickCount, isRunning: true, previousStartTick: last.startTick}
	case !isStalled && last.isRunning:
		s.stalls[storeID] = storeStall{startTick: last.startTick, endTick: s.tickCount, previousStartTick: last.previousStartTick}
	}
}

// isSlow reports whether the latest stall of storeID is recent and short.
func (s *Set) isSlow(storeID uint64) bool {
	stall, exists := s.stalls[storeID]
	if stall.isRunning {
		stall.endTick = s.tickCount
	}
	return exists && s.tickCount < stall.endTick+recentStallTicks && stall.endTick-stall.startTick <= maxSlowStallTicks
}

// hasSameDegradationCause reports whether candidateStore has the same problem for which leaderStore would lose a leadership.
func (s *Set) hasSameDegradationCause(candidateStore, leaderStore uint64) bool {
	if !s.isSlow(candidateStore) || !s.isSlow(leaderStore) {
		return false
	}
	if stall := s.stalls[candidateStore]; !stall.isRunning && stall.endTick < s.stalls[leaderStore].previousStartTick {
		return false // The leader has stalled twice since.
	}
	priority := s.Host.GetStore(leaderStore).getLeaderPriority()
	return priority == priorityStalled || priority == priorityDegraded
}
