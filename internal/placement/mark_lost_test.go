package placement_test

import (
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/rpc"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestRetriedMarkLostIgnoresTheStoreThatHasMovedToTheAddress(t *testing.T) {
	h := startHarness(t, devcluster.Config{})
	via, dead, moved := h.connect(h.Nodes[0]), h.Nodes[1], h.Nodes[2]
	status := h.waitForStatus(via, func(t *assert.CollectT, status *api.ClusterStatus) { require.Len(t, status.Nodes, 3) })
	deadID, movedID := findNodeStatus(t, status, dead).StoreId, findNodeStatus(t, status, moved).StoreId
	devtest.KillNodes(t, dead, moved)
	moved.SetAddress(dead.Address)
	devtest.StartNodes(t, moved)
	h.waitForStatus(via, func(t *assert.CollectT, status *api.ClusterStatus) {
		require.True(t, slices.ContainsFunc(status.Nodes, func(node *api.NodeStatus) bool {
			return node.StoreId == movedID && node.Address == dead.Address && node.Live
		}))
	})
	// This change commits after the new address.
	_, err := via.SetDefaultRetention(h.ctx, &api.Retention{})
	require.NoError(t, err)
	routes, err := via.ResolveGroups(h.ctx, &api.ResolveGroupsRequest{})
	require.NoError(t, err)
	markLost := func() {
		request := &api.SetNodeStateRequest{Address: dead.Address, State: api.NodeState_NODE_STATE_LOST}
		marked, err := via.SetNodeState(rpc.WithCatalogVersion(h.ctx, routes.CatalogVersion), request)
		assert.NoError(t, err)
		assert.Equal(t, []any{deadID, request.State}, []any{marked.GetStoreId(), marked.GetState()})
	}
	var attempts sync.WaitGroup
	for range 8 {
		attempts.Go(markLost)
	}
	attempts.Wait()
	markLost()
}
