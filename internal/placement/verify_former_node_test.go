package placement_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/testing/devcluster"
)

func TestVerifyPassesRightAfterADecommissionedNodeStops(t *testing.T) {
	h := startHarness(t, devcluster.Config{})
	former, err := h.AddNode(h.ctx)
	require.NoError(t, err)
	via := h.connect(h.Nodes[0])
	_, err = via.SetNodeState(h.ctx, &api.SetNodeStateRequest{Address: former.Advertise, State: api.NodeState_NODE_STATE_DECOMMISSIONING})
	require.NoError(t, err)
	h.waitForStatus(via, func(check *assert.CollectT, status *api.ClusterStatus) {
		require.Equal(check, api.NodeState_NODE_STATE_DECOMMISSIONED, findNodeStatus(check, status, former).State)
	})
	h.waitUntilVerified(via, 0)

	require.NoError(t, former.Kill())
	report, err := via.Verify(h.ctx, &api.VerifyRequest{})
	require.NoError(t, err)
	require.Empty(t, report.Errors)
}
