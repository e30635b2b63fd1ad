package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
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
