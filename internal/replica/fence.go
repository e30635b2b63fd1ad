package replica

import "github.com/milvale/sidelog/internal/pb"

// A recovery fences the group on every reachable store before it copies the log, so that the group cannot
// acknowledge a write that the copy lacks. A fenced store discards the group's envelopes: its replica casts no vote,
// stores no leader's entry and counts no acknowledgement. To Raft that is message loss, so a fence can be removed.

// FenceGroup fences the group for the recovery that has reserved recoveryID. replica is nil if the store has none.
func (s *Set) FenceGroup(groupID, recoveryID uint64) (replica *pb.ReplicaSummary, wasFenced bool) {
	if s.fences[groupID] == nil {
		s.fences[groupID] = map[uint64]bool{}
	}
	wasFenced, s.fences[groupID][recoveryID] = s.fences[groupID][recoveryID], true
	if r := s.replicas[groupID]; r != nil {
		r.runIsolated(r.process)
		replica = r.summarize(&pb.ReplicaSummary{})
	}
	return replica, wasFenced
}

// UnfenceGroup removes the fence of one recovery.
func (s *Set) UnfenceGroup(groupID, recoveryID uint64) {
	if delete(s.fences[groupID], recoveryID); len(s.fences[groupID]) == 0 {
		delete(s.fences, groupID)
	}
}
