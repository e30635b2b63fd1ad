package placement_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/metapb"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestCreationReportsARemovedReplica(t *testing.T) {
	const groupID = 100
	h := startHarness(t, devcluster.Config{})
	peer := metapb.NewPeerClient(dial(t, h.findMetaLeader().Address))
	node, err := peer.Probe(h.ctx, &metapb.ProbeRequest{})
	require.NoError(t, err)
	runAction := func(kind metapb.Action_Kind) *metapb.ActionResult {
		response, err := peer.RunActions(h.ctx, &metapb.RunActionsRequest{
			Recipient: &metapb.Recipient{ClusterId: node.ClusterId, StoreId: node.StoreId},
			Actions:   []*metapb.Action{{Kind: kind, GroupId: groupID, ReplicaId: 1, Config: catalog.NewDescriptor(groupID, "g", []uint64{node.StoreId})}},
		})
		require.NoError(t, err)
		require.Nil(t, response.Results[0].Error)
		return response.Results[0]
	}
	require.False(t, runAction(metapb.Action_KIND_CREATE).IsRemoved)
	runAction(metapb.Action_KIND_REMOVE)
	require.True(t, runAction(metapb.Action_KIND_CREATE).IsRemoved)
}
