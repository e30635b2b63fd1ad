package placement_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestVerifyPassesRightAfterADecommissionedNodeStops(t *testing.T) {
	h := startHarness(t, devcluster.Config{})
	former, err := h.AddNode(h.ctx)
	require.NoError(t, err)
	via := h.connect(h.Nodes[0])
	h.setNodeState(via, former, api.NodeState_NODE_STATE_DECOMMISSIONING)
	h.waitForStatus(via, func(check *assert.CollectT, status *api.ClusterStatus) {
		require.Equal(check, api.NodeState_NODE_STATE_DECOMMISSIONED, findNodeStatus(check, status, former).State)
	})
	h.waitUntilVerified(via, 0)

	require.NoError(t, former.Kill())
	report, err := via.Verify(h.ctx, &api.VerifyRequest{})
	require.NoError(t, err)
	require.Empty(t, report.Errors)
}

func TestVerifyPassesWhileNodesJoinAndLeave(t *testing.T) {
	h := startHarness(t, devcluster.Config{FaultLayer: true})
	via := h.connect(h.Nodes[0])
	h.createGroups(via, 3, "stalled", "moved")
	_, err := h.openGroup("stalled").Append(h.ctx, make([]byte, api.SideloadThresholdBytes))
	require.NoError(t, err)
	h.waitUntilVerified(via, 6)
	former, err := h.AddNode(h.ctx)
	require.NoError(t, err)

	// A node with a stalled disk hands over its leaderships, which would end the call.
	metaLeader := h.findMetaLeader()
	stalled := h.FindNode(slices.DeleteFunc(h.resolve(via, "stalled").Replicas, func(address string) bool { return address == metaLeader.Advertise })[0])
	require.NoError(t, stalled.SetDiskFaults(h.ctx, faultfs.Faults{Rules: []faultfs.Rule{
		{Operations: []faultfs.Operation{faultfs.OperationRead}, PathPattern: "side/*", Count: 1, Stall: true},
	}}))
	reports := make(chan *api.VerifyResponse, 1)
	// The Go client repeats the call if the meta leader changes.
	c := devtest.NewClient(t, client.Config{Addresses: h.Addresses()[:3]})
	go func() {
		report, err := c.Verify(h.ctx, "")
		assert.NoError(t, err)
		reports <- report
	}()

	joined, err := h.AddNode(h.ctx)
	require.NoError(t, err)
	h.setNodeState(via, former, api.NodeState_NODE_STATE_DECOMMISSIONING)
	h.waitForStatus(via, func(check *assert.CollectT, status *api.ClusterStatus) {
		require.Equal(check, api.NodeState_NODE_STATE_DECOMMISSIONED, findNodeStatus(check, status, former).State)
	})
	require.NoError(t, former.Kill())
	h.waitUntil(func(check *assert.CollectT) {
		if replicas := h.resolve(via, "moved").Replicas; !assert.Contains(check, replicas, joined.Advertise) {
			// It is refused while another move of the group runs.
			_, _ = via.MoveReplica(h.ctx, &api.MoveReplicaRequest{Group: "moved", FromAddress: replicas[0], ToAddress: joined.Advertise})
		}
	})

	require.True(t, len(reports) == 0 || h.findMetaLeader() != metaLeader, "the verification did not wait for the stalled read")
	require.NoError(t, stalled.SetDiskFaults(h.ctx, faultfs.Faults{}))
	report := <-reports
	require.Empty(t, report.GetErrors())
	require.EqualValues(t, 2, report.GetGroupCount())
}
