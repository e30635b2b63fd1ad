package replica

import (
	"slices"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica/raftgroup"
)

// EndWatches fails the watchers of a group with err.
func (s *Set) EndWatches(groupID uint64, err *api.Error) {
	if r := s.replicas[groupID]; r != nil {
		r.notifyWatchers(err)
	}
}

// setTombstone must not lower the group's tombstone.
func (s *Set) setTombstone(groupID, replicaID uint64) {
	if replicaID > raftgroup.MaxReplicaID && s.tombstones[groupID] <= raftgroup.MaxReplicaID {
		s.deletedGroupIDs = append(s.deletedGroupIDs, groupID)
	}
	s.tombstones[groupID] = replicaID
}

// ListDeletedGroupIDs returns the groups whose tombstone marks them as deleted, or else as replaced, in any order.
func (s *Set) ListDeletedGroupIDs(isReplaced bool) []uint64 {
	return slices.DeleteFunc(slices.Clone(s.deletedGroupIDs), func(groupID uint64) bool { return (s.tombstones[groupID] == pb.ReplacedTombstone) != isReplaced })
}
