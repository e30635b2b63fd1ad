package logstore

import (
	"maps"

	"github.com/milvale/sidelog/internal/pb"
)

// This file tells a log's owner what is only in memory, so that it can read the rest on another goroutine.

// GetFirstCachedIndex returns the index from which VisitEntries needs no read of the store.
func (l *Log) GetFirstCachedIndex() uint64 { return l.last.Index + 1 - uint64(len(l.cache)) }

// CloneUnsavedKeys returns the key records that Store.GetKey may not find yet, or nil.
func (l *Log) CloneUnsavedKeys() PendingKeys { return maps.Clone(l.unsavedKeys) }

// GetKey returns a group's saved key record, or nil. Any goroutine may call it.
func (s *Store) GetKey(groupID uint64, hash KeyHash) (*pb.KeyRecord, error) {
	if !s.keyFilters.mayContainKey(groupID, hash[:]) {
		return nil, nil
	}
	record, err := s.readKeyRecord(makeKeyRecordKey(groupID, hash[:]))
	if record == nil {
		s.keyFilters.missCount.Add(1)
	}
	return record, err
}
