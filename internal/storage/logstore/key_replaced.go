package logstore

import "github.com/milvale/sidelog/internal/pb"

// IsKeyReplaced reports whether a later record with the same hash is durable.
func (s *Store) IsKeyReplaced(groupID uint64, record *pb.KeyRecord) (bool, error) {
	value, err := getValue(s.reader, makeKeyRecordKey(groupID, record.KeyHash))
	if value == nil {
		return false, err
	}
	current, err := decodeKeyRecord(value)
	return current.GetResult().GetSequence() > record.Result.GetSequence(), err
}
