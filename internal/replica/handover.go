package replica

import (
	"cmp"
	"math"
	"slices"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

const (
	// maxHandoversPerTick keeps the elections of idle groups from delaying those of busy ones.
	maxHandoversPerTick = 256
	// RecordCostBytes is the load of one record, as the payload bytes that cost about as much.
	RecordCostBytes   = 2 << 10
	loadHalfLifeTicks = 50
	// After a transfer has timed out, a handover starts to another follower after
	// handoverPauseTicks, and to the same one after handoverRetryTicks.
	handoverPauseTicks = 2
	handoverRetryTicks = 100
)

// leaderLoad measures the writes of one term of leadership.
type leaderLoad struct {
	// totalCostBytes is the cost of the whole log at tick, and recentCostBytes decays with loadHalfLifeTicks.
	totalCostBytes, recentCostBytes, tick uint64
}

func getTotalCostBytes(position logstore.Position) uint64 {
	return position.NextOffset*RecordCostBytes + position.InlineBytes + position.SideBytes
}

func (load *leaderLoad) addApplied(applied logstore.Position, tick uint64) (addedBytes uint64) {
	addedBytes = max(getTotalCostBytes(applied), load.totalCostBytes) - load.totalCostBytes
	load.recentCostBytes = load.recentCostBytes>>(tick/loadHalfLifeTicks-load.tick/loadHalfLifeTicks) + addedBytes
	load.totalCostBytes, load.tick = load.totalCostBytes+addedBytes, tick
	return addedBytes
}

// needsHandover reports whether this store is degraded and another voter's is healthy.
func (l *leaderState) needsHandover() bool {
	if !l.set.Host.GetStore(l.set.StoreID).Degraded {
		return false
	}
	_, hasCandidate := l.findSuccessor(priorityDegraded)
	return hasCandidate
}

// handOverIfDegraded starts the transfers of the meta group and of the busiest other groups.
// A leader that needsHandover stays active, so later ticks take the rest.
func (s *Set) handOverIfDegraded() {
	if len(s.active) == 0 || !s.Host.GetStore(s.StoreID).Degraded {
		return
	}
	var candidates []handoverCandidate
	keepBusiest := func() {
		slices.SortStableFunc(candidates, func(a, b handoverCandidate) int { return cmp.Compare(b.priority, a.priority) })
		candidates = candidates[:min(len(candidates), maxHandoversPerTick)]
	}
	s.scans.add(scan{
		list: func() []*replica { return s.active },
		visit: func(r *replica) {
			if r.findHandoverSuccessor() == nil {
				return
			}
			if candidates = append(candidates, handoverCandidate{r, r.leader.getHandoverPriority()}); len(candidates) == 2*maxHandoversPerTick {
				keepBusiest()
			}
		},
		finish: func() {
			keepBusiest()
			for _, candidate := range candidates {
				if successor := candidate.findHandoverSuccessor(); successor != nil {
					candidate.runIsolated(func() { candidate.leader.transferLeader(successor) })
				}
			}
		},
	})
}

type handoverCandidate struct {
	*replica
	priority uint64
}

// findHandoverSuccessor returns nil unless the replica leads, its store is degraded, and a transfer can start.
func (r *replica) findHandoverSuccessor() (successor *follower) {
	if r.leader != nil && r.leader.transferee == 0 && r.set.Host.GetStore(r.set.StoreID).Degraded {
		r.runIsolated(func() { successor, _ = r.leader.findSuccessor(priorityDegraded) })
	}
	return successor
}

func (l *leaderState) getHandoverPriority() uint64 {
	if l.log.GroupID() == MetaGroupID {
		return math.MaxUint64
	}
	return l.load.recentCostBytes
}

// recordTransferFailure ends a transfer that has timed out. A follower that cannot
// campaign fails every transfer, and proposals wait during each.
func (l *leaderState) recordTransferFailure(tick uint64) {
	for i := range l.followers {
		if f := &l.followers[i]; f.replicaID == l.transferee {
			f.transferFailureTick = tick
		}
	}
	l.transferee, l.nextHandoverTick = 0, tick+handoverPauseTicks
}

func (l *leaderState) isHandoverDelayed(tick uint64, f *follower) bool {
	retryTicks := uint64(handoverRetryTicks)
	if l.diskProblem != pb.Problem_PROBLEM_NONE {
		// Its writes fail anyway, so the delay only gives the other followers their turn.
		retryTicks = 2 * handoverPauseTicks
	}
	return tick < l.nextHandoverTick || (f.transferFailureTick != 0 && tick < f.transferFailureTick+retryTicks)
}

// findSuccessor returns the fittest caught-up voter whose store is above threshold, or nil.
// hasCandidate reports whether any voter's store is above threshold.
func (l *leaderState) findSuccessor(threshold leaderPriority) (successor *follower, hasCandidate bool) {
	followers, bestPriority := l.followers, threshold
	for i := range followers {
		f := &followers[(uint64(i)+l.log.GroupID())%uint64(len(followers))]
		priority := l.set.Host.GetStore(f.storeID).getLeaderPriority()
		hasCandidate = hasCandidate || (!f.isLearner && priority > threshold)
		if !f.isLearner && priority > bestPriority && l.isCaughtUp(f) && !l.isHandoverDelayed(l.set.tickCount, f) &&
			!l.set.hasSameDegradationCause(f.storeID, l.set.StoreID) {
			successor, bestPriority = f, priority
		}
	}
	return successor, hasCandidate
}
