package placement

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

var errJoinInterrupted = errors.New("the join was interrupted")

// joiningNode ends a join at the write of the cluster ID.
type joiningNode struct{ undiscardableNode }

func (*joiningNode) StoreID() uint64           { return 1 }
func (*joiningNode) ClusterID() uint64         { return 0 }
func (*joiningNode) SetClusterID(uint64) error { return errJoinInterrupted }
func (*joiningNode) GetAddress(uint64) string  { return "" }

func (*joiningNode) GetReplica(context.Context, uint64) (*pb.ReplicaSummary, error) {
	return nil, api.Refusedf(api.Code_CODE_REPLICA_NOT_FOUND, "no replica")
}

func TestJoiningNodeHasTheClusterVersionBeforeItsClusterID(t *testing.T) {
	n := &joiningNode{}
	err := (&Service{node: n}).adoptCluster(t.Context(), &metapb.Identity{ClusterId: 7, StoreId: 2, Address: "peer", ClusterVersion: pb.MaxClusterVersion})
	require.ErrorIs(t, err, errJoinInterrupted)
	require.EqualValues(t, pb.MaxClusterVersion, n.activeVersion)
}
