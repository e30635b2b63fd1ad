package catalog

import (
	"fmt"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

// CheckMutation holds every check that applying a record makes. The meta
// leader runs it before it appends the record, and every reader before Apply (I14).
func CheckMutation(mutation *metapb.Mutation) error {
	for _, store := range mutation.Stores {
		if api.NodeState_name[int32(store.State)] == "" {
			return fmt.Errorf("store %x has state %d, which cluster version %d does not define: upgrade this node", store.Id, store.State, pb.MaxClusterVersion)
		}
	}
	for index, group := range mutation.Groups {
		if group.Config == nil {
			return fmt.Errorf("group %d of the mutation has no config", index)
		}
	}
	return pb.CheckKnownFields(mutation)
}

// PrepareMutation returns what the meta leader may append for mutation. The descriptors and certificates
// in it come from peers' reports, so it omits their unknown fields: a refused report would only be repeated.
func PrepareMutation(mutation *metapb.Mutation) (*metapb.Mutation, error) {
	if CheckMutation(mutation) == nil {
		return mutation, nil
	}
	mutation = mutation.CloneVT()
	pb.DiscardUnknownFields(mutation)
	return mutation, CheckMutation(mutation)
}
