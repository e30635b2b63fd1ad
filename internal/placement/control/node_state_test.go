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
