package replica

import (
	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/replica/raftgroup"
)

// EndWatches fails the watchers of a group with err.
func (s *Set) EndWatches(groupID uint64, err *api.Error) {
	if r := s.replicas[groupID]; r != nil {
		r.notifyWatchers(err)
	}
}

// ListDeletedGroupIDs returns the groups whose tombstone marks them as deleted, in any order.
func (s *Set) ListDeletedGroupIDs() (groupIDs []uint64) {
	for groupID, replicaID := range s.tombstones {
		if replicaID > raftgroup.MaxReplicaID {
			groupIDs = append(groupIDs, groupID)
		}
	}
	return groupIDs
}
