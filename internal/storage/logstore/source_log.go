package logstore

import (
	"errors"
	"math"
	"slices"

	"github.com/milvale/sidelog/internal/pb"
)

// This file offers a replica to a recovery in the form in which Salvage offers a lost store.

func describeLogState(state *pb.LogState) *pb.SourceLog {
	described := &pb.SourceLog{
		Base: state.Base, FirstOffset: state.FirstOffset, CommitIndex: state.Commit, TermOrigins: map[uint64]*pb.TermOrigin{},
		LastIndex: state.Base.GetIndex(), LastTerm: state.Base.GetTerm(),
	}
	for _, start := range state.TermStarts {
		described.TermOrigins[start.Term] = &pb.TermOrigin{Index: start.Index, PreviousTerm: described.LastTerm}
		described.LastIndex, described.LastTerm = start.Index, start.Term
	}
	return described
}

func describeCheckpoint(checkpoint *pb.Checkpoint) *pb.SourceLog {
	described := &pb.SourceLog{State: checkpoint.State, Group: checkpoint.Descriptors[len(checkpoint.Descriptors)-1]}
	if applied := checkpoint.Applied; applied != nil {
		described.AddCommittedEntry(applied.Index, applied.Term)
	}
	for _, producer := range checkpoint.State.GetProducers() {
		for _, result := range producer.Results {
			described.AddCommittedEntry(result.Index, result.Term)
		}
	}
	return described
}

// DescribeSource describes the log of the replica that has checkpoint.
func (l *Log) DescribeSource(checkpoint *pb.Checkpoint) *pb.SourceLog {
	described := describeLogState(l.encodeState())
	described.Merge(describeCheckpoint(checkpoint))
	described.LastIndex, described.LastTerm = l.last.Index, l.last.Term
	described.CompleteKeyCount = checkpoint.State.GetKeyCount()
	return described
}

// AbandonClone is Destroy for a log that a recovery was filling. It omits the pending entries and values, for which the disk may have no room (I15).
func (l *Log) AbandonClone() *Write {
	write := l.getWrite()
	write.operations = slices.DeleteFunc(write.operations, func(op operation) bool { return op.kind == operationSetEntry || op.kind == operationSet })
	return l.Destroy(math.MaxUint64)
}

// ReadEntryPage adds a page of the group's intact entries after afterIndex to response.
func (s *Store) ReadEntryPage(groupID, afterIndex uint64, response *pb.SourceResponse) error {
	for page := (pb.SourcePage{Response: response}); ; {
		err := s.visitValues(groupID, afterIndex+1, math.MaxUint64-1, func(index uint64, value []byte) (bool, error) {
			return page.AddEntry(index, slices.Clone(value)), nil
		})
		if damaged := AsDamagedEntry(err); damaged != nil && !damaged.IsTransient() {
			// Damage to the index can extend beyond the last entry, so it counts towards the page too.
			if afterIndex = damaged.Index; !page.SkipEntry(afterIndex) {
				return nil
			}
		} else if errors.Is(err, ErrEntryMissing) { // The log ends.
			return nil
		} else {
			return err
		}
	}
}

// ReadKeyPage adds a page of the group's key records after afterSequence to response.
func (s *Store) ReadKeyPage(groupID, afterSequence uint64, response *pb.SourceResponse) error {
	page := &pb.SourcePage{Response: response}
	err := s.VisitKeys(groupID, afterSequence, math.MaxUint64, func(record *pb.KeyRecord) bool {
		afterSequence = record.Result.GetSequence()
		return page.AddKey(record)
	})
	if errors.Is(err, ErrDamaged) {
		return s.readUnindexedKeyPage(groupID, afterSequence, page)
	}
	return err
}

// readUnindexedKeyPage continues page from the records' second copies, because the loss of a store that a recovery reads can cost other groups their only replica.
func (s *Store) readUnindexedKeyPage(groupID, afterSequence uint64, page *pb.SourcePage) error {
	const maxSequenceCount = 1 << 16 // The records are sorted in memory (I8).
	var firstSequence uint64 = math.MaxUint64
	err := scanKeys(s.reader, makeGroupBounds(prefixKey, groupID), func(record *pb.KeyRecord) bool {
		if sequence := record.Result.GetSequence(); sequence > afterSequence {
			firstSequence = min(firstSequence, sequence)
		}
		return true
	})
	if err != nil || firstSequence == math.MaxUint64 {
		return err
	}
	page.Response.Through = min(page.Response.Through, firstSequence+maxSequenceCount)
	return s.visitUnindexedKeys(groupID, afterSequence, page.Response.Through, page.AddKey)
}
