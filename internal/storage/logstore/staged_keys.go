package logstore

import (
	"fmt"
	"math"

	"github.com/milvale/sidelog/internal/pb"
)

// A snapshot's keys are stored piece by piece, ahead of the write that installs
// its state. Key records are a function of committed entries, so a staged record
// is right whichever snapshot is installed in the end, or if the replica applies
// the entries instead. It has no effect until the state's key count reaches its
// sequence: VisitKeys stops at that count, and only a leader looks up a hash,
// after it has applied every committed entry.

// GetStagedSequence returns the sequence through which StageKeys has stored the keys, or 0.
func (l *Log) GetStagedSequence() uint64 { return l.stagedSequence }

// StageKeys stores records, in order. With those that the log has, they must be
// all unpruned keys through throughSequence. It may precede a new log's Restore.
func (l *Log) StageKeys(records []*pb.KeyRecord, throughSequence uint64) {
	write := l.getWrite()
	for _, record := range records {
		write.setKey(record)
	}
	l.stagedSequence = throughSequence
	write.add(operation{kind: operationSet, key: makeKey(prefixStagedKeys, l.groupID), value: appendUint64s(nil, throughSequence)})
}

// NewKeyDeletion returns a write that deletes the keys which were staged for a replica that was never created.
func NewKeyDeletion(groupID uint64) *Write {
	write := &Write{groupID: groupID}
	write.deleteKeys()
	return write
}

// recoverStagedKeys gives each log its staged sequence, and deletes the staged
// keys of replicas that were never created, since nothing else would.
func (s *Store) recoverStagedKeys(replicas []StoredReplica) error {
	if err := s.recoverKeySequences(replicas); err != nil {
		return fmt.Errorf("find the last stored keys: %w", err)
	}
	var deletions []*Write
	err := scanUint64s(s.reader, prefixStagedKeys, 1, func(groupID uint64, values []uint64) {
		for len(replicas) > 0 && replicas[0].Log.groupID < groupID {
			replicas = replicas[1:]
		}
		if len(replicas) > 0 && replicas[0].Log.groupID == groupID {
			replicas[0].Log.stagedSequence = values[0]
		} else {
			deletions = append(deletions, NewKeyDeletion(groupID))
		}
	})
	if err == nil && len(deletions) > 0 {
		err = s.Commit(deletions...)
	}
	if err != nil {
		return fmt.Errorf("recover staged keys: %w", err)
	}
	return nil
}

// recoverKeySequences prevents a second write of the keys of entries that are applied
// again after a start, which would use up the ballasts of a full disk (I15).
func (s *Store) recoverKeySequences(replicas []StoredReplica) error {
	if !s.hasKeyIndex.Load() {
		return nil
	}
	iterator, err := s.reader.NewIter(makePrefixBounds(prefixKeyIndex))
	if err != nil {
		return err
	}
	for _, replica := range replicas {
		l := replica.Log
		if l.last.Index > replica.Checkpoint.GetAppliedIndex() && iterator.SeekLT(makeKey(prefixKeyIndex, l.groupID, math.MaxUint64)) && getKeyPart(iterator.Key(), 0) == l.groupID {
			l.recoveredSequence = getKeyPart(iterator.Key(), 1)
		}
	}
	return markDamage(iterator.Close())
}
