package logstore

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/milvale/sidelog/internal/pb"
)

// Key records outlive truncation, and live in Pebble because their number is
// not bounded by memory.

// PutKey stores the record of an applied keyed append.
func (l *Log) PutKey(record *pb.KeyRecord) {
	hash := KeyHash(record.KeyHash)
	if l.unsavedKeys == nil {
		l.unsavedKeys = map[KeyHash]*pb.KeyRecord{}
	}
	l.unsavedKeys[hash] = record
	write := l.getWrite()
	write.setMessage(makeKeyRecordKey(l.groupID, record.KeyHash), record)
	write.keys = append(write.keys, hash)
}

// GetKey returns the record of an applied keyed append, or nil.
func (l *Log) GetKey(hash KeyHash) (*pb.KeyRecord, error) {
	if record := l.unsavedKeys[hash]; record != nil {
		return record, nil
	}
	value, err := getValue(l.store.db, makeKeyRecordKey(l.groupID, hash[:]))
	if value == nil {
		return nil, err
	}
	return decodeKeyRecord(value)
}

// ListKeys returns all key records, for a snapshot.
func (l *Log) ListKeys() ([]*pb.KeyRecord, error) {
	records := slices.SortedFunc(maps.Values(l.unsavedKeys), func(a, b *pb.KeyRecord) int {
		return bytes.Compare(a.KeyHash, b.KeyHash)
	})
	err := scan(l.store.db, makeGroupBounds(prefixKey, l.groupID), func(_, value []byte) error {
		record, err := decodeKeyRecord(value)
		if err == nil && l.unsavedKeys[KeyHash(record.KeyHash)] == nil {
			records = append(records, record)
		}
		return err
	})
	return records, err
}

func decodeKeyRecord(value []byte) (*pb.KeyRecord, error) {
	record := &pb.KeyRecord{}
	if err := record.UnmarshalVT(value); err != nil || len(record.KeyHash) != len(KeyHash{}) {
		return nil, fmt.Errorf("%w: malformed key record %.64x", ErrDamaged, value)
	}
	return record, nil
}

// PruneKeys passes commit the writes that delete the group's key records that
// are older than minTimeUnixMs or numbered below minSequence. Replicas need not
// prune alike: each keeps at least the keys that the API promises.
func (s *Store) PruneKeys(groupID, minSequence uint64, minTimeUnixMs int64, commit func(*Write) error) error {
	const maxDeletionsPerWrite = 128
	write := &Write{}
	err := scan(s.db, makeGroupBounds(prefixKey, groupID), func(key, value []byte) error {
		record, err := decodeKeyRecord(value)
		if err != nil || (record.Result.GetSequence() >= minSequence && record.TimeUnixMs >= minTimeUnixMs) {
			return err
		}
		write.expiredKeys = append(write.expiredKeys, operation{key: slices.Clone(key), value: slices.Clone(value)})
		if len(write.expiredKeys) == maxDeletionsPerWrite {
			err, write = commit(write), &Write{}
		}
		return err
	})
	if err != nil || len(write.expiredKeys) == 0 {
		return err
	}
	return commit(write)
}

// encodeExpiredKeys spares a key that a client has used again since the scan.
// It runs before the batch's other writes, which may set the key as well.
func (s *Store) encodeExpiredKeys(batch *pebble.Batch, write *Write) error {
	for _, expired := range write.expiredKeys {
		value, err := getValue(s.db, expired.key)
		if err != nil {
			return err
		}
		if bytes.Equal(value, expired.value) {
			_ = batch.Delete(expired.key, nil)
		}
	}
	return nil
}
