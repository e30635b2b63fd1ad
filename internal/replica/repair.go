package replica

import (
	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// Any replica is a source for the repair of another, with or without a leader (I13). Entries
// with the same index and term are identical, so the host replaces a damaged one in the store.
// A source that has truncated the entry offers its snapshot instead, which replaces only
// the log's prefix: the later entries may be part of a majority.

// DescribeCopies completes copies, whose entries were read from firstIndex on.
func (s *Set) DescribeCopies(copies *pb.EntryCopies, firstIndex uint64) *api.Error {
	summary, err := s.GetSummary(copies.GroupId)
	if err != nil {
		return err
	}
	copies.ReplicaId, copies.Term = summary.ReplicaId, summary.Term
	if firstIndex < summary.FirstIndex {
		s.runOnReplica(copies.GroupId, func(r *replica) { copies.Snapshot = r.makeSnapshot() })
	}
	return nil
}

// AdmitCopies passes done whether the host may store the entries of copies, and uses their snapshot if it helps.
//
// Both carry a commit index of their source. The replica first enters the source's term
// durably, because a leader of an earlier term may lack an entry that is committed by then.
func (s *Set) AdmitCopies(fromStore uint64, copies *pb.EntryCopies, done func(isAdmitted bool)) {
	isAdmitted := false
	s.runOnReplica(copies.GroupId, func(r *replica) {
		if !r.updateVoteBound() {
			return
		}
		if r.enterTerm(copies.Term); copies.Snapshot != nil {
			r.receive(fromStore, r.raft.MakeRepairEnvelope(copies.ReplicaId, copies.Snapshot))
		}
		isAdmitted = true
	})
	s.submit(logstore.NewBarrier(copies.GroupId), writeCallback(func() { done(isAdmitted) }))
}

// enterTerm raises the replica's term to at least term.
func (r *replica) enterTerm(term uint64) {
	r.raft.EnterTerm(term)
	r.drainReady()
}

// canReplacePrefix reports whether damage or a halt blocks the replica, and a snapshot at base covers entries that it has yet to apply.
func (r *replica) canReplacePrefix(base *pb.Position) bool {
	isBlocked := r.hasDamagedUnappliedEntry() || (r.halt != nil && !r.halt.isVoteOnly)
	isUseful := (isBlocked && base.Index > r.applied.Index) || (r.getRare().damage.lacksAppliedTotals && base.Index >= r.applied.Index)
	return isUseful && r.leader == nil && r.getEntryID(base.Index).term == base.Term
}

// receiveRepairSnapshot handles a snapshot from AdmitCopies. Raft never sees it, because its sender need not lead.
func (r *replica) receiveRepairSnapshot(fromStore uint64, envelope *Envelope) {
	r.drainReady()
	snapshot := r.set.decodeSnapshot(envelope)
	if snapshot == nil || !r.canReplacePrefix(snapshot.Base) || !r.set.admitSnapshot(fromStore, envelope, snapshot) {
		return
	}
	r.editRare().damage.isReplacingPrefix = true
	r.waitForWrites(func() {
		r.editRare().damage.isReplacingPrefix = false
		r.runIsolated(func() { r.replacePrefix(snapshot) })
	})
}

// replacePrefix has the effect of applying the entries through the snapshot's base, truncating
// them, and restarting. The log has the base's index and term, so those are the committed entries.
func (r *replica) replacePrefix(snapshot *pb.Snapshot) {
	base := snapshot.Base
	if r.drainReady(); !r.canReplacePrefix(base) {
		return
	}
	term, vote, commit := r.log.GetHardState()
	r.log.SetHardState(term, vote, max(commit, base.Index))
	checkpoint := makeCheckpoint(snapshot)
	checkStorage(r.log.Truncate(&pb.Truncation{BeforeOffset: base.NextOffset, ThroughIndex: base.Index, Through: base}, checkpoint))
	r.finishRestore(checkpoint)
	r.raft.Restart(r.getDescriptor(), base.Index)
	r.scheduleCampaign(1)
	r.set.Logger.Info("replaced unapplied entries with a snapshot", "group", r.name, "group_id", r.log.GroupID(), "through_index", base.Index)
}
