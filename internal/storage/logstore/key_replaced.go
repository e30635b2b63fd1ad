package logstore

import "github.com/milvale/sidelog/internal/pb"

// IsKeyReplaced reports whether a later record with the same hash is durable.
func (s *Store) IsKeyReplaced(groupID uint64, record *pb.KeyRecord) (bool, error) {
	current, err := s.GetKey(groupID, KeyHash(record.KeyHash))
	return current.GetResult().GetSequence() > record.Result.GetSequence(), err
}
