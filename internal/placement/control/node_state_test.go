package control

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement/catalog"
)

func TestDecommissioningCountsOnlyLiveNodes(t *testing.T) {
	s := newSimulation(t, 1, 4)
	s.createGroups(3)
	decommission := func() error {
		_, err := s.controller.SetNodeState(s.nodes[0].status.Address, api.NodeState_NODE_STATE_DECOMMISSIONING)
		return err
	}
	s.setUp(s.nodes[3], false)
	s.run(2 * simulatedDeadAfter)
	require.Equal(t, api.Code_CODE_CONFLICT, api.GetCode(decommission()))
	s.restartController()
	s.run(2 * ReportInterval)
	require.True(t, NeedsLiveness(decommission()))
	s.setUp(s.nodes[3], true)
	s.run(2 * ReportInterval)
	require.NoError(t, decommission())
}

func TestMetaGroupShrinksIfOnlyADeadNodeCouldReplaceADecommissionedVoter(t *testing.T) {
	s := newSimulation(t, 1, 6)
	s.createGroups(3)
	s.setUp(s.nodes[5], false)
	s.run(2 * simulatedDeadAfter)
	retired := s.nodes[0].status
	_, err := s.controller.SetNodeState(retired.Address, api.NodeState_NODE_STATE_DECOMMISSIONING)
	require.NoError(t, err)
	s.run(simulatedDeadAfter)
	require.Equal(t, api.NodeState_NODE_STATE_DECOMMISSIONED, s.catalog.Stores[retired.StoreId].State)
	s.requireConverged()
	s.requireNoActions(simulatedDeadAfter)
}

func TestDecommissioningDoesNotWaitForAFullNode(t *testing.T) {
	for _, nodeCount := range []int{4, 6} {
		s := newSimulation(t, 1, nodeCount)
		s.run(simulatedDeadAfter)
		metaTarget := s.controller.groups[catalog.MetaGroupID].target
		leaving := s.nodesByID[metaTarget[0]].status
		var full *api.NodeStatus
		for _, node := range s.nodes {
			if !slices.Contains(metaTarget, node.status.StoreId) {
				full = node.status
			}
		}
		full.Space = "imports-refused"
		s.run(2 * ReportInterval)
		_, err := s.controller.SetNodeState(leaving.Address, api.NodeState_NODE_STATE_DECOMMISSIONING)
		if nodeCount == 4 {
			require.ErrorContains(t, err, "node "+full.Address+" is full")
			// A full node that has the replica needs no space for it.
			full.Space, s.nodesByID[metaTarget[1]].status.Space = "ok", full.Space
			s.run(2 * ReportInterval)
			_, err = s.controller.SetNodeState(leaving.Address, api.NodeState_NODE_STATE_DECOMMISSIONING)
		}
		require.NoError(t, err)
		s.run(simulatedDeadAfter)
		require.Equal(t, api.NodeState_NODE_STATE_DECOMMISSIONED, s.catalog.Stores[leaving.StoreId].State)
		s.requireNoActions(simulatedDeadAfter)
	}
}

func TestMetaGroupShrinksIfTheReplacementOfADecommissionedVoterFills(t *testing.T) {
	s := newSimulation(t, 1, 6)
	s.run(simulatedDeadAfter)
	meta := s.controller.groups[catalog.MetaGroupID]
	leaving := s.nodesByID[meta.target[0]].status
	_, err := s.controller.SetNodeState(leaving.Address, api.NodeState_NODE_STATE_DECOMMISSIONING)
	require.NoError(t, err)
	s.controller.repairTarget(meta)
	require.NotContains(t, meta.target, leaving.StoreId)
	for _, replacement := range meta.getTargetStores() {
		if !catalog.IsVoter(meta.config, replacement.record.Id) {
			replacement.status.Space, s.nodesByID[replacement.record.Id].status.Space = "exhausted", "exhausted"
		}
	}
	s.run(simulatedDeadAfter)
	require.Equal(t, api.NodeState_NODE_STATE_DECOMMISSIONED, s.catalog.Stores[leaving.StoreId].State)
	require.Len(t, meta.target, 3)
	s.requireNoActions(simulatedDeadAfter)
}
