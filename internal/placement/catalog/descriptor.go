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

// GenerationStride separates the generations of the meta group; each recovery
// starts one. Generation g counts from g*GenerationStride: its own replica IDs,
// terms, indexes and offsets, and the group IDs and directory versions that it
// issues. Every comparison of such numbers therefore prefers the later generation.
const GenerationStride = 1_000_000_000_000

// NonceStride separates the recoveries that have chosen one generation. Each has a random
// nonce, and counts its meta replica IDs and its group IDs from nonce*NonceStride within that generation.
const NonceStride = 10_000_000

// GetGeneration returns the generation that issued a meta replica ID or a group ID.
func GetGeneration(id uint64) uint64 { return id / GenerationStride }

// IsInherited reports whether groupID names a user group from before the generation
// of nextGroupID. The absence of such a group from the catalog proves nothing.
func IsInherited(groupID, nextGroupID uint64) bool {
	return groupID != MetaGroupID && GetGeneration(groupID) < GetGeneration(nextGroupID)
}

// NewMetaDescriptor returns the first configuration of a recovered meta group.
func NewMetaDescriptor(generation, storeID uint64) *pb.Descriptor {
	first := generation*GenerationStride + 1
	return &pb.Descriptor{
		GroupId: MetaGroupID, Name: MetaGroupName, Index: first,
		Members: []*pb.Member{{ReplicaId: first, StoreId: storeID}}, NextReplicaId: first + 1,
	}
}
