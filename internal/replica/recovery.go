package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/logstore"
	"github.com/milvale/sidelog/internal/pb"
)

// A group that has lost its majority is recovered by copying one replica's log
// into a new group, of which that store is the only voter. Every copied entry
// counts as committed. The group then grows like any other, by learners.

// Export is what a copy of a replica needs besides its stored entries and keys.
type Export struct {
	Base, Last   logstore.Position
	FirstOffset  uint64
	AppliedIndex uint64
	State        *pb.GroupState
}

// Export passes done the replica's state, once all its entries and keys are in the log store.
func (s *Set) Export(groupID uint64, done func(*Export, *api.Error)) {
	r := s.replicas[groupID]
	if r == nil {
		_, err := s.GetSummary(groupID)
		done(nil, err)
		return
	}
	if r.runIsolated(r.process); r.isClosed {
		done(nil, r.newHaltedError())
		return
	}
	export := &Export{
		Base: r.log.GetBase(), Last: r.log.GetLast(), FirstOffset: r.log.GetFirstOffset(),
		AppliedIndex: r.applied.Index, State: r.state.CloneVT(),
	}
	s.submit(logstore.NewBarrier(groupID), writeCallback(func() { done(export, nil) }))
}

// Clip removes every trace of the entries after last from the state. The state can be ahead
// even of a whole log, if the replica was catching up after a snapshot.
func (e *Export) Clip(last logstore.Position) {
	isDropped := func(result *pb.AppendResult) bool { return result.GetIndex() > last.Index }
	e.Last, e.AppliedIndex, e.FirstOffset = last, min(e.AppliedIndex, last.Index), min(e.FirstOffset, last.NextOffset)
	state := e.State
	if state.Index <= last.Index {
		return
	}
	state.Index, state.TruncatedIndex, state.NextOffset = last.Index, min(state.TruncatedIndex, last.Index), last.NextOffset
	offsets := []*uint64{&state.FirstOffset, &state.ExpiredOffset}
	for _, cursor := range state.Cursors {
		offsets = append(offsets, &cursor.Offset)
	}
	for _, producer := range state.Producers {
		producer.Results = slices.DeleteFunc(producer.Results, isDropped)
		offsets = append(offsets, &producer.EndOffset, &producer.ExpiredOffset)
	}
	for _, offset := range offsets {
		*offset = min(*offset, last.NextOffset)
	}
	if state.Snapshot.GetOffset() >= last.NextOffset {
		state.Snapshot = nil
	}
}

// CopyEntry returns the entry that takes the index of entry in the copy. The
// former group's membership changes and its deletion become empty entries.
func CopyEntry(entry *logstore.Entry) *raftpb.Entry {
	if entry.Raft.GetType() == raftpb.EntryNormal && !entry.Body.Command.GetDelete() {
		return entry.Raft
	}
	return &raftpb.Entry{Index: new(entry.Index), Term: new(entry.Term), Type: raftpb.EntryNormal.Enum()}
}

// AddCopy starts a replica whose log is durable, and reports whether it did.
// It does not if placement has abandoned that group in the meantime.
func (s *Set) AddCopy(stored logstore.StoredReplica) bool {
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
func (r *replica) checkVoterCount(request request) *api.Error {
	voterCount := 0
	for _, member := range r.members {
		if !member.isLearner {
			voterCount++
		}
	}
	if voterCount >= minVoterCount || r.log.GroupID() == MetaGroupID {
		return nil
	}
	switch request := request.(type) {
	case *membershipRequest:
		return nil
	case *Command:
		if request.Delete {
			return nil
		}
	}
	return api.Refusedf(api.Code_CODE_UNAVAILABLE, "group %s is being recovered: it has %d voters, and writes need %d", r.getTarget(), voterCount, minVoterCount)
}
