package placement

import (
	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
)

const (
	nonceCount = catalog.GenerationStride / catalog.NonceStride
	// maxNewNonce leaves a recovery at least half of its generation's group IDs.
	maxNewNonce = nonceCount / 2
)

// metaRecoveryID names one recovery of the meta group. Recoveries that cannot reach each other may choose one generation,
// and each catalog would destroy the other's replicas. A random nonce keeps their nodes apart, and separates their group IDs.
type metaRecoveryID struct {
	generation uint64
	// nonce is below nonceCount. It is 0 if it is unknown, or an earlier release made the recovery.
	nonce uint64
}

// parseMetaRecoveryID takes the ID or tombstone of a meta replica.
func parseMetaRecoveryID(replicaID uint64) metaRecoveryID {
	return metaRecoveryID{generation: catalog.GetGeneration(replicaID), nonce: replicaID / catalog.NonceStride % nonceCount}
}

// getTombstone returns the ID before the recovery's first meta replica ID.
func (id metaRecoveryID) getTombstone() uint64 {
	return id.generation*catalog.GenerationStride + id.nonce%nonceCount*catalog.NonceStride
}

func (id metaRecoveryID) newMetaDescriptor(storeID uint64) *pb.Descriptor {
	config := catalog.NewMetaDescriptor(id.generation, storeID)
	config.Members[0].ReplicaId, config.NextReplicaId = id.getTombstone()+1, id.getTombstone()+2
	return config
}

// supersedes reports whether a node that knows of known must adopt id.
func (id metaRecoveryID) supersedes(known metaRecoveryID) bool {
	return id.generation > known.generation || (id.generation == known.generation && known.nonce == 0 && id.nonce != 0)
}

// checkCompatible fails if other is another recovery with the same generation.
func (id metaRecoveryID) checkCompatible(other metaRecoveryID) error {
	if id.generation != other.generation || id.nonce == other.nonce || id.nonce == 0 || other.nonce == 0 {
		return nil
	}
	return api.Refusedf(api.Code_CODE_UNAVAILABLE, "two separate recoveries of the meta group have generation %d, so their nodes cannot form one cluster: "+
		"back up the groups of one part, and empty its nodes", id.generation)
}
