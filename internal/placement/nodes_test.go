package placement_test

import (
	"bytes"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func (h *harness) appendPayload(name string) {
	h.t.Helper()
	_, err := h.openGroup(name).Append(h.ctx, bytes.Repeat([]byte("payload!"), 1<<17))
	require.NoError(h.t, err)
}

// setNodeState repeats a request that is refused because the node's record committed around its arrival, as after AddNode.
func (h *harness) setNodeState(via api.ClusterClient, node *devcluster.Node, state api.NodeState) {
	h.t.Helper()
	request := &api.SetNodeStateRequest{Address: node.Address, State: state}
	_, err := via.SetNodeState(h.ctx, request)
	if api.AsError(err).GetSuperseded() {
		_, err = via.SetNodeState(h.ctx, request)
	}
	require.NoError(h.t, err)
}

func TestEveryNodeOfThreeCanBeWipedInTurn(t *testing.T) {
	h := startHarness(t, devcluster.Config{})
	names := buildNames("g", 1000)
	h.createGroups(h.connect(h.Nodes[0]), 3, names...)
	h.appendPayload(names[0])
	for _, node := range h.Nodes {
		h.wipe(node)
		via := h.connect(h.pickOther(node))
		h.waitUntilVerified(via, 3000)
		h.waitForStatus(via, func(t *assert.CollectT, status *api.ClusterStatus) { require.Len(t, status.Nodes, 3) })
	}
	require.EqualValues(t, 3, h.waitUntilVerified(h.connect(h.Nodes[0]), 3000).SideFileCount)
}

func TestDeadNodeIsReplacedAndCleansUpWhenItReturns(t *testing.T) {
	h := startHarness(t, devcluster.Config{NodeCount: 4, ExtraArgs: []string{"--dead-after", "5s"}})
	dead := h.findMetaLeader()
	via := h.connect(h.pickOther(dead))
	for _, route := range h.createGroups(via, 3, buildNames("g", 8)...) {
		h.appendPayload(route.Group)
	}
	require.NoError(t, dead.Kill())
	h.waitForStatus(via, func(t *assert.CollectT, status *api.ClusterStatus) {
		require.False(t, findNodeStatus(t, status, dead).Live)
		require.Zero(t, findNodeStatus(t, status, dead).ReplicaCount)
		require.Zero(t, status.UnderReplicatedGroupCount)
	})
	require.NoError(t, dead.Restart(h.ctx))
	require.EqualValues(t, 24, h.waitUntilVerified(via, 24).SideFileCount)
}

func TestJoiningNodeTakesItsShareAndAnotherLeaves(t *testing.T) {
	h := startHarness(t, devcluster.Config{})
	leaving := h.findMetaLeader()
	via := h.connect(h.pickOther(leaving))
	h.createGroups(via, 3, buildNames("g", 100)...)
	joined, err := h.AddNode(h.ctx)
	require.NoError(t, err)
	h.waitForStatus(via, func(t *assert.CollectT, status *api.ClusterStatus) {
		require.Greater(t, findNodeStatus(t, status, joined).ReplicaCount, uint64(65))
	})

	h.setNodeState(via, leaving, api.NodeState_NODE_STATE_DECOMMISSIONING)
	h.waitForStatus(via, func(t *assert.CollectT, status *api.ClusterStatus) {
		require.Equal(t, api.NodeState_NODE_STATE_DECOMMISSIONED, findNodeStatus(t, status, leaving).State)
		require.Zero(t, findNodeStatus(t, status, leaving).ReplicaCount)
	})
	require.NoError(t, leaving.Kill())
	h.waitUntilVerified(via, 300)
}

func TestReplicaCountChangesBothWays(t *testing.T) {
	h := startHarness(t, devcluster.Config{NodeCount: 5})
	via := h.connect(h.Nodes[4])
	h.createGroups(via, 3, "g")
	h.appendPayload("g")
	for _, replicaCount := range []uint32{5, 3, 5} {
		_, err := via.SetReplicaCount(h.ctx, &api.SetReplicaCountRequest{Group: "g", ReplicaCount: replicaCount})
		require.NoError(t, err)
		h.waitUntil(func(t *assert.CollectT) {
			report, err := via.Verify(h.ctx, &api.VerifyRequest{})
			require.NoError(t, err)
			require.Empty(t, report.Errors)
			require.EqualValues(t, replicaCount, report.SideFileCount)
		})
	}
}

func TestDrainAndSafeToStop(t *testing.T) {
	h := startHarness(t, devcluster.Config{})
	drained := h.findMetaLeader()
	other := h.pickOther(drained)
	via := h.connect(other)
	h.createGroups(via, 3, buildNames("g", 30)...)
	h.setNodeState(via, drained, api.NodeState_NODE_STATE_DRAINING)
	h.waitForStatus(via, func(t *assert.CollectT, status *api.ClusterStatus) {
		require.NotEqual(t, drained.Address, status.MetaLeader)
		require.Zero(t, findNodeStatus(t, status, drained).LeaderCount)
	})
	waitForVerdict := func(node *devcluster.Node, expected bool) {
		h.waitUntil(func(t *assert.CollectT) {
			verdict, err := via.CheckSafeToStop(h.ctx, &api.CheckSafeToStopRequest{Address: node.Address})
			require.NoError(t, err)
			require.Equal(t, expected, verdict.Safe, verdict.Reason)
		})
	}
	waitForVerdict(drained, true)

	require.NoError(t, drained.Kill())
	verdict, err := via.CheckSafeToStop(h.ctx, &api.CheckSafeToStopRequest{Address: other.Address})
	require.NoError(t, err)
	require.False(t, verdict.Safe, "the answer must not wait for a liveness timeout")

	require.NoError(t, drained.Restart(h.ctx))
	h.setNodeState(via, drained, api.NodeState_NODE_STATE_ACTIVE)
	waitForVerdict(other, true)
	h.waitForStatus(via, func(t *assert.CollectT, status *api.ClusterStatus) {
		require.NotZero(t, findNodeStatus(t, status, drained).LeaderCount)
	})
}

func TestRequestsOutliveAPausedMetaLeader(t *testing.T) {
	h := startHarness(t, devcluster.Config{NodeCount: 4})
	paused := h.findMetaLeader()
	via := h.connect(h.Nodes[3])
	if paused.Index == 3 {
		via = h.connect(h.Nodes[0])
	}
	require.NoError(t, paused.Pause())
	h.waitForStatus(via, func(t *assert.CollectT, status *api.ClusterStatus) {
		for _, node := range h.Nodes {
			require.Equal(t, node != paused, findNodeStatus(t, status, node).Live)
		}
	})
	route := h.createGroups(via, 3, "g")[0]
	require.NoError(t, paused.Resume())
	resolved := h.resolve(h.connect(paused), "g")
	require.NotEqual(t, api.Code_CODE_GROUP_NOT_FOUND, resolved.Error.GetCode(), "a deposed leader answered from its stale catalog")
	require.Contains(t, []uint64{0, route.GroupId}, resolved.GroupId)
}

func TestStatusCallsNoRunningNodeDownAfterTheMetaLeaderPauses(t *testing.T) {
	h := startHarness(t, devcluster.Config{NodeCount: 8})
	h.createGroups(h.connect(h.Nodes[0]), 3, buildNames("g", 50)...)
	paused := h.findMetaLeader()
	require.NoError(t, paused.Pause())
	defer func() { require.NoError(t, paused.Resume()) }()
	// Every node is asked, because the first to find the new leader sees the fewest reports.
	var calls sync.WaitGroup
	for _, via := range h.Nodes {
		if via == paused {
			continue
		}
		calls.Go(func() {
			status := h.waitForStatus(h.connect(via), func(*assert.CollectT, *api.ClusterStatus) {})
			assert.Zero(t, status.UnavailableGroupCount, status.UnhealthyGroups)
			for _, node := range status.Nodes {
				assert.True(t, node.Live || node.LivenessUnknown || node.Address == paused.Address, "%s is down: %s", node.Address, node.NotLiveReason)
			}
		})
	}
	calls.Wait()
}
