package catalog

import (
	"github.com/milvale/sidelog/internal/pb"
)

// InitialIndex is the Descriptor.index of a group whose membership never changed.
const InitialIndex = 1

// NewDescriptor returns the initial configuration of a group on storeIDs.
func NewDescriptor(groupID uint64, name string, storeIDs []uint64) *pb.Descriptor {
	config := &pb.Descriptor{GroupId: groupID, Name: name, NextReplicaId: 1, Index: InitialIndex}
	for _, storeID := range storeIDs {
		config.Members = append(config.Members, &pb.Member{ReplicaId: config.NextReplicaId, StoreId: storeID})
		config.NextReplicaId++
	}
	return config
}

// IsVoter reports whether storeID holds a voter of config.
func IsVoter(config *pb.Descriptor, storeID uint64) bool {
	member := config.FindStore(storeID)
	return member != nil && !member.Learner
}

// ListVoters returns the stores that hold the voters of config.
func ListVoters(config *pb.Descriptor) []uint64 {
	storeIDs := make([]uint64, 0, len(config.GetMembers()))
	for _, member := range config.GetMembers() {
		if !member.Learner {
			storeIDs = append(storeIDs, member.StoreId)
		}
	}
	return storeIDs
}

// IsRemoved reports whether config proves that replicaID left the group.
// Replica IDs are never reused, so a true result holds for every later
// configuration too.
func IsRemoved(config *pb.Descriptor, replicaID uint64) bool {
	return replicaID < config.NextReplicaId && config.FindReplica(replicaID) == nil
}
