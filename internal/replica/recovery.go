package replica

import (
	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// A group that has lost its majority is recovered by merging its copies (package logmerge)
// into a new group, of which one store is the only voter. Every copied entry
// counts as committed. The group then grows like any other, by learners.

// DescribeSource passes done the replica's description, or nil without a replica, once all its entries and keys are in the log store.
func (s *Set) DescribeSource(groupID uint64, done func(*pb.SourceLog, *api.Error)) {
	r := s.replicas[groupID]
	if r == nil {
		done(nil, nil)
		return
	}
	var described *pb.SourceLog
	r.runIsolated(r.process)
	r.runIsolated(r.dropBlockedEntries)
	r.runIsolated(func() {
		described = r.log.DescribeSource(&pb.Checkpoint{State: r.state.toProto(), Descriptors: r.descriptors})
	})
	dropCount := r.getRare().damage.dropCount
	s.submit(logstore.NewBarrier(groupID), writeCallback(func() {
		if r.getRare().damage.dropCount != dropCount {
			s.DescribeSource(groupID, done) // described includes dropped entries.
		} else if described != nil {
			done(described, nil)
		} else if stored, err := r.log.Reload(); err != nil { // After a panic only the durable state is valid (I14).
			done(nil, api.AsError(err))
		} else {
			done(stored.Log.DescribeSource(stored.Checkpoint), nil)
		}
	}))
}

// CloneEntry returns the entry that takes the index of entry in the copy. The
// former group's membership changes and its deletion become empty entries.
func CloneEntry(entry *logstore.Entry) logstore.RaftEntry {
	if entry.Raft.Type == logstore.EntryNormal && !entry.Body.Command.GetDelete() {
		return entry.Raft
	}
	return logstore.RaftEntry{Index: entry.Index, Term: entry.Term}
}

// AddClone starts a replica whose log is durable, and reports whether it did.
// It does not if placement has abandoned that group in the meantime.
func (s *Set) AddClone(stored logstore.StoredReplica) bool {
	if s.tombstones[stored.Log.GroupID()] > 0 {
		return false
	}
	s.addReplica(stored.Log, stored.Checkpoint).scheduleCampaign(1)
	return true
}

// GetTombstone returns the highest removed replica ID of the group, or 0.
func (s *Set) GetTombstone(groupID uint64) uint64 { return s.tombstones[groupID] }

// checkVoterCount keeps a recovered group from acknowledging a write that one
// disk could lose. The meta group is exempt, because its own growth needs writes.
// So is a group that is replacing its third voter, whose quorum is two as before.
func (r *replica) checkVoterCount(request request) *api.Error {
	voterCount := 0
	for _, member := range r.members {
		if !member.isLearner {
			voterCount++
		}
	}
	if voterCount >= minVoterCount || r.getDescriptor().DemotedStoreId != 0 || r.log.GroupID() == MetaGroupID {
		return nil
	}
	switch request := request.(type) {
	case *membershipRequest:
		return nil
	case *Command:
		// The further voters may need the space that a truncation frees (I15), and its loss only brings records back.
		if request.Delete || request.SupersedeDeletions || request.Request.GetTruncate() != nil {
			return nil
		}
	}
	return api.Refusedf(api.Code_CODE_UNAVAILABLE, "group %s is being recovered: it has %d voters, and writes need %d", r.getTarget(), voterCount, minVoterCount)
}
