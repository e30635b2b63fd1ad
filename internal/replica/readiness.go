package replica

// After a start, each stored replica is pending until it votes and has caught up, because until then its group
// cannot spare another voter. A replica that waits for a store that is down does not count, so that a cold start
// completes. Nor does one whose group stays unavailable for another cause, which no later stop makes worse.

import (
	"fmt"
	"slices"
	"time"
)

const (
	// connectionTicks is how long after the start a store that is not live may only be slow to complete its first handshake.
	connectionTicks = uint64(5 * time.Second / TickInterval)
	// unavailableGroupTicks is how long no pending replica must have caught up before those without a working leader stop counting.
	// It exceeds the interval of keepalives, which reach every follower of a working leader.
	unavailableGroupTicks = uint64(15 * time.Second / TickInterval)
)

// PendingReplicas holds the replicas of one Set that have not caught up since the start. It belongs to that Set's goroutine.
type PendingReplicas struct {
	set *Set
	// lags is keyed by group ID. It measures the applied index against the leader's commit index.
	lags map[uint64]*followerHealth
	// progressTick is the last tick at which a replica left lags.
	startTick, progressTick uint64
}

// NewPendingReplicas takes a Set that has just loaded its replicas.
func NewPendingReplicas(s *Set) *PendingReplicas {
	p := &PendingReplicas{set: s, lags: map[uint64]*followerHealth{}, startTick: s.tickCount, progressTick: s.tickCount}
	for groupID := range s.replicas {
		p.lags[groupID] = &followerHealth{}
	}
	return p
}

// Readiness counts the replicas for which the stop of another node must wait.
type Readiness struct {
	PendingCount int
	// Example describes one of them.
	Example string
}

// UpdateReadiness must be called every few ticks until PendingCount is 0.
func (p *PendingReplicas) UpdateReadiness() (readiness Readiness) {
	for groupID, lag := range p.lags {
		if r := p.set.replicas[groupID]; r == nil || r.isClosed || r.state.Deleted || r.measureCatchUp(lag) {
			delete(p.lags, groupID)
			p.progressTick = p.set.tickCount
		}
	}
	for groupID := range p.lags {
		if cause := p.findCause(p.set.replicas[groupID]); cause != "" {
			if readiness.PendingCount++; readiness.Example == "" {
				readiness.Example = fmt.Sprintf("the replica of group ID %d %s", groupID, cause)
			}
		}
	}
	return readiness
}

// getLeaderCommit returns the highest commit index that the current leader or an earlier one has shown, or 0 without a leader.
func (r *replica) getLeaderCommit() uint64 {
	switch {
	case r.leader != nil:
		return r.raft.GetCommit()
	case r.leaderStore != 0:
		return r.gate.stall.leaderCommit
	default:
		return 0
	}
}

// measureCatchUp reports whether the replica votes, and applies committed entries within the limit of a healthy one (I12).
// A leader's commit index covers the earlier terms only once an entry of its own term has committed.
func (r *replica) measureCatchUp(lag *followerHealth) bool {
	commit := r.getLeaderCommit()
	if commit == 0 {
		return false
	}
	lag.measure(r.applied.Index, commit, r.set.tickCount)
	return lag.state == lagWithinLimit && r.applied.Term == r.raft.GetTerm() && r.set.unconfirmed[r.log.GroupID()] == nil
}

// findCause returns "" if the stop of another node need not wait for r, which has not caught up.
func (p *PendingReplicas) findCause(r *replica) string {
	s := r.set
	isVoter := slices.ContainsFunc(r.members, func(m member) bool { return m.replicaID == r.id && !m.isLearner })
	isLive := func(storeID uint64) bool {
		return s.Host.GetStore(storeID).Live || s.tickCount < p.startTick+connectionTicks
	}
	isOtherLive := func(storeID uint64) bool { return storeID != s.StoreID && isLive(storeID) }
	hasDownVoter := slices.ContainsFunc(r.members, func(m member) bool { return !m.isLearner && !isLive(m.storeID) })
	switch {
	case !isVoter || r.halt != nil:
		return ""
	case r.applied.Index < r.getLeaderCommit():
		return fmt.Sprintf("has applied entry %d of %d", r.applied.Index, r.getLeaderCommit())
	case !r.members.hasQuorum(isLive), hasDownVoter && r.isBehindBound() && !r.members.hasQuorum(isOtherLive):
		return ""
	}
	// In these two cases the group may have a leader whose messages this replica does not get or answer.
	if s.Host.GetStore(s.StoreID).Stalled {
		return "is on a stalled disk"
	}
	for _, m := range r.members {
		if store := s.Host.GetStore(m.storeID); store.Live && store.CannotSend {
			return fmt.Sprintf("gets no messages, because node %s cannot connect to this one", s.Host.GetAddress(m.storeID))
		}
	}
	// Another voter may wait for the one that is down.
	if s.tickCount >= p.progressTick+unavailableGroupTicks || (hasDownVoter && s.tickCount >= p.progressTick+connectionTicks) {
		return ""
	}
	return "waits for the other voters"
}
