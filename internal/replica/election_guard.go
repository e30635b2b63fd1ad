package replica

import "github.com/milvale/sidelog/internal/replica/raftgroup"

// A store cannot tell a torn last frame from one that was acknowledged and then altered.
// Its peers cannot either, because a crash makes them forget the last sync positions that they saw.
// After a start that discarded such bytes, a replica's own log is therefore no lower bound for a
// candidate's (I13). It takes the bound from the other voters' pre-votes instead, and until then
// discards the envelopes that would yield its vote. To Raft that is only message loss.

// electionGuardTimeoutTicks bounds the wait for voters that are down or cannot campaign.
// Only the ticks count in which the group has no leader, and a live quorum or a live candidate.
const electionGuardTimeoutTicks = 50

// logEnd is the last entry of a log.
type logEnd struct{ term, index uint64 }

func (e logEnd) isBehind(other logEnd) bool {
	return e.term < other.term || (e.term == other.term && e.index < other.index)
}

// electionGuard is the state of a replica that may lack entries which it has acknowledged.
type electionGuard struct {
	// reportedIDs holds the replicas whose logs end at or before newestEnd.
	reportedIDs map[uint64]bool
	newestEnd   logEnd
	waitedTicks int
	// candidateStore is the store of the last candidate. It may know a later configuration, with a live quorum.
	candidateStore uint64
	// leaderTerm is the term of the last leader since the start, or 0.
	leaderTerm uint64
}

func (r *replica) getLogEnd() logEnd {
	last := r.log.GetLast()
	return logEnd{last.Term, last.Index}
}

// HasElectionGuards reports whether a replica may still lack entries that it acknowledged before the start.
func (s *Set) HasElectionGuards() bool {
	for _, r := range s.ordered {
		if r.electionGuard != nil && !r.isClosed {
			return true
		}
	}
	return false
}

// updateElectionGuard ends the guard once the log has an entry of the current leader, and so every
// entry of earlier terms that is committed. That leader has checked the sync positions of its own term (I7).
func (r *replica) updateElectionGuard() {
	if guard := r.electionGuard; guard != nil && r.raft.GetLeaderID() != 0 {
		if guard.leaderTerm = r.raft.GetTerm(); r.log.GetLast().Term == guard.leaderTerm {
			r.electionGuard = nil
		}
	}
}

func (r *replica) tickElectionGuard() {
	guard := r.electionGuard
	if guard == nil {
		return
	}
	hasLiveCandidate := guard.candidateStore != 0 && r.set.Host.GetStore(guard.candidateStore).Live
	if !hasLiveCandidate && !r.members.hasLiveQuorum(r.set.Host) {
		return
	}
	if guard.waitedTicks++; guard.waitedTicks == electionGuardTimeoutTicks {
		// The discarded envelopes have raised the backoff to seconds.
		r.election.attemptCount = 0
		r.scheduleCampaign(1)
	}
}

// isDiscardedByElectionGuard records the log end that e reports, and reports whether
// e could give this replica's vote to a log that lacks another voter's entries.
func (r *replica) isDiscardedByElectionGuard(e *Envelope) bool {
	guard := r.electionGuard
	if guard == nil {
		return false
	}
	ownEnd := r.getLogEnd()
	candidateEnd, isRefusedByRaft := ownEnd, false
	switch {
	case e.Kind == raftgroup.KindPreVote || e.Kind == raftgroup.KindVote:
		candidateEnd, guard.candidateStore = logEnd{e.LogTerm, e.Index}, r.findStore(e.From)
		isRefusedByRaft = candidateEnd.isBehind(ownEnd) || e.Term < r.raft.GetTerm()
	case e.Kind == raftgroup.KindPreVoteResponse && !e.Reject:
		// The sender's log is not ahead of this one.
	default:
		return false
	}
	if guard.reportedIDs == nil {
		guard.reportedIDs = map[uint64]bool{}
	}
	guard.reportedIDs[e.From] = true
	if guard.newestEnd.isBehind(candidateEnd) {
		guard.newestEnd = candidateEnd
	}
	// For the reason of updateElectionGuard, such a log has every committed entry that this replica may have lost.
	hasLeaderEntry := guard.leaderTerm != 0 && candidateEnd.term >= guard.leaderTerm
	if isRefusedByRaft || hasLeaderEntry || guard.waitedTicks >= electionGuardTimeoutTicks {
		return false
	}
	unreportedCount := 0
	for _, member := range r.members {
		if !member.isLearner && !guard.reportedIDs[member.replicaID] {
			unreportedCount++
		}
	}
	// The count includes this replica. If it is below a quorum, every committed entry is in a reported log.
	return unreportedCount >= r.getDescriptor().GetQuorum() || candidateEnd.isBehind(guard.newestEnd)
}
