package logstore

import (
	"encoding/binary"
	"math"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/milvale/sidelog/internal/pb"
)

// The key index orders each group's key records by sequence, so that reading
// the keys after a given one costs only those keys.
//
// Release 99022a9 changed key records without the index. The index is therefore trusted
// only if the store's previous boot marked it as complete, and is otherwise built again.

// keyIndexValueName holds the ID of the last boot that had a complete index.
const keyIndexValueName = "key-index-boot"

func (s *Store) loadIndexState(valueName string, isComplete *atomic.Bool) error {
	value, err := s.GetValue(valueName)
	var markedSyncCount uint64
	if len(value) == 8 {
		markedSyncCount = s.history.earlierBoots[binary.BigEndian.Uint64(value)]
	}
	// Every boot advances the sync count, and a new store's is 0.
	isComplete.Store(markedSyncCount == s.history.syncCount.Load())
	return err
}

func (s *Store) markIndex(write *Write, valueName string) {
	write.SetValue(valueName, appendUint64s(nil, s.config.BootID))
}

// BuildKeyIndex passes commit the writes that build the key index again, unless
// it is complete. It may run during other writes.
func (s *Store) BuildKeyIndex(commit func(*Write) error) error {
	if s.hasKeyIndex.Load() {
		return nil
	}
	write, bounds := &Write{}, makePrefixBounds(prefixKeyIndex)
	write.add(operation{kind: operationDeleteRange, key: bounds.LowerBound, value: bounds.UpperBound})
	if err := commit(write); err != nil {
		return err
	}
	err := s.updateKeys(makePrefixBounds(prefixKey), commit, func(key, value []byte, record *pb.KeyRecord) []operation {
		return []operation{{kind: operationSet, key: makeKey(prefixKeyIndex, getKeyPart(key, 0), record.Result.GetSequence()), value: slices.Clone(value)}}
	})
	if err != nil {
		return err
	}
	write = &Write{}
	s.markIndex(write, keyIndexValueName)
	err = commit(write)
	s.hasKeyIndex.Store(err == nil)
	return err
}

// VisitKeys visits the group's committed key records whose sequence is in
// (afterSequence, throughSequence], in order, until visit returns false. Any
// goroutine may call it, and visit may keep the record. Pruned keys leave gaps.
// If a key expired and was used again, its later record replaces the earlier one.
func (s *Store) VisitKeys(groupID, afterSequence, throughSequence uint64, visit func(*pb.KeyRecord) bool) error {
	if afterSequence >= throughSequence {
		return nil
	}
	if !s.hasKeyIndex.Load() {
		return s.visitUnindexedKeys(groupID, afterSequence, throughSequence, visit)
	}
	return scanKeys(s.reader, &pebble.IterOptions{
		LowerBound: makeKey(prefixKeyIndex, groupID, afterSequence+1),
		UpperBound: makeKey(prefixKeyIndex, groupID, min(throughSequence, math.MaxUint64-1)+1),
	}, visit)
}

// visitUnindexedKeys reads all keys of the group, and sorts those in the range.
func (s *Store) visitUnindexedKeys(groupID, afterSequence, throughSequence uint64, visit func(*pb.KeyRecord) bool) error {
	var records []*pb.KeyRecord
	err := scanKeys(s.reader, makeGroupBounds(prefixKey, groupID), func(record *pb.KeyRecord) bool {
		if sequence := record.Result.GetSequence(); afterSequence < sequence && sequence <= throughSequence {
			records = append(records, record)
		}
		return true
	})
	if err != nil {
		return err
	}
	slices.SortFunc(records, CompareKeySequences)
	for _, record := range records {
		if !visit(record) {
			break
		}
	}
	return nil
}

func scanKeys(reader pebble.Reader, bounds *pebble.IterOptions, visit func(*pb.KeyRecord) bool) error {
	return scan(reader, bounds, func(_, value []byte) error {
		record, err := decodeKeyRecord(value)
		if err == nil && !visit(record) {
			return errStopScan
		}
		return err
	})
}
