package replica

import (
	"slices"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// KeyRange reads a range of a replica's applied key records without waiting for a write. Each record
// is in the log store or in a write that was pending at OpenKeyRange. Any one goroutine may use it.
type KeyRange struct {
	// ReplicaID must still exist after VisitKeys, because the deleted keys of a removed replica look like pruned ones.
	ReplicaID uint64

	store                                   *logstore.Store
	groupID, afterSequence, throughSequence uint64
	pending                                 []*pb.KeyRecord
}

// OpenKeyRange returns the records whose sequence is in (afterSequence, throughSequence].
func (s *Set) OpenKeyRange(groupID, afterSequence, throughSequence uint64) (*KeyRange, *api.Error) {
	r, err := s.findReplica(Target{GroupID: groupID})
	if err != nil {
		return nil, err
	}
	pending := slices.DeleteFunc(r.raft.ListPendingKeys(), func(record *pb.KeyRecord) bool {
		return record.Result.GetSequence() <= afterSequence || record.Result.GetSequence() > throughSequence
	})
	return &KeyRange{ReplicaID: r.id, store: s.Store, groupID: groupID, afterSequence: afterSequence, throughSequence: throughSequence, pending: pending}, nil
}

// VisitKeys visits each record once, in the order of the sequences, until visit returns false. visit must not change the record.
func (k *KeyRange) VisitKeys(visit func(*pb.KeyRecord) bool) error {
	pending := k.pending
	slices.SortFunc(pending, logstore.CompareKeySequences)
	visitedSequence, isStopped := k.afterSequence, false
	// A pending write may have reached the store since OpenKeyRange.
	visitOnce := func(record *pb.KeyRecord) {
		if sequence := record.Result.GetSequence(); !isStopped && sequence > visitedSequence {
			visitedSequence, isStopped = sequence, !visit(record)
		}
	}
	visitPending := func(throughSequence uint64) {
		for ; len(pending) > 0 && pending[0].Result.GetSequence() <= throughSequence; pending = pending[1:] {
			visitOnce(pending[0])
		}
	}
	err := k.store.VisitKeys(k.groupID, k.afterSequence, k.throughSequence, func(record *pb.KeyRecord) bool {
		visitPending(record.Result.GetSequence())
		visitOnce(record)
		return !isStopped
	})
	if err == nil {
		visitPending(k.throughSequence)
	}
	return err
}
