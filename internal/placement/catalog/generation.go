package catalog

import "github.com/milvale/sidelog/internal/pb"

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
