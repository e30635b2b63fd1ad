package node

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
)

func TestEntryOfALaterReleaseStopsTheNode(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		leader := g.getLeader()
		proposal, err := leader.prepareAppend(&api.AppendRequest{GroupId: g.id, Records: []*api.NewRecord{{Data: []byte("data")}}})
		require.NoError(t, err)
		proposal.Batch.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1))
		_, err = leader.submitAppend(t.Context(), proposal)
		require.Error(t, err)
		require.ErrorContains(t, leader.Err(), "Batch has a field that cluster version")
		require.NotErrorIs(t, leader.Err(), ErrStoreLost)
	})
}

func TestClusterVersionSurvivesRestartAndNeverFalls(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		n := c.nodes[0]
		require.NoError(t, n.RaiseClusterVersion(pb.ClusterVersion1, pb.ClusterVersion1))
		n.restart()
		require.NoError(t, n.RequireClusterVersion(pb.MaxClusterVersion, "a feature"))
		requireCode(t, api.Code_CODE_UPGRADE_REQUIRED, n.RequireClusterVersion(pb.MaxClusterVersion+1, "a later feature"))
		requireCode(t, api.Code_CODE_UPGRADE_REQUIRED, n.RaiseClusterVersion(pb.MaxClusterVersion+1, 0))
	})
}
