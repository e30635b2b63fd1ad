package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
)

func TestVersionBecomesActiveOnlyAfterEveryStoreRequiresIt(t *testing.T) {
	s := newSimulation(t, 1, 4)
	requireVersions := func(required, active uint32) {
		t.Helper()
		s.run(10 * time.Second)
		require.Equal(t, []uint32{required, active}, []uint32{s.catalog.RequiredVersion, s.catalog.ClusterVersion})
	}
	last := s.nodes[3]
	for _, n := range s.nodes[:3] {
		n.status.SupportedVersion = pb.ClusterVersion2
	}
	requireVersions(1, 1)
	require.NoError(t, s.controller.CheckVersion(s.nodes[0].status))
	require.ErrorContains(t, s.controller.CheckVersion(last.status), "upgrade every node to e5d310c first")

	// The last store supports the version, and stops before it requires it. It could return with its former binary.
	last.status.SupportedVersion = pb.ClusterVersion2
	requireVersions(2, 1)
	s.setUp(last, false)
	for _, n := range s.nodes[:3] {
		n.status.RequiredVersion = pb.ClusterVersion2
	}
	requireVersions(2, 1)
	require.Equal(t, api.Code_CODE_UPGRADE_REQUIRED, api.GetCode(s.controller.CheckVersion(&api.NodeStatus{})))

	_, err := s.controller.SetNodeState(last.status.Address, api.NodeState_NODE_STATE_LOST)
	require.NoError(t, err)
	requireVersions(2, 2)

	for _, n := range s.nodes[:3] {
		n.status.SupportedVersion = pb.ClusterVersion3
	}
	requireVersions(3, 2)
	require.ErrorContains(t, s.controller.CheckVersion(last.status), "the cluster requires version 3")
}

func TestRecoveryVersionErrorNamesTheStoresThatLimitTheVersion(t *testing.T) {
	s := newSimulation(t, 1, 5)
	for _, n := range s.nodes {
		n.status.SupportedVersion, n.status.RequiredVersion = pb.ClusterVersion4, pb.ClusterVersion3
	}
	outdated, stopped := s.nodes[3], s.nodes[4]
	outdated.status.SupportedVersion = pb.ClusterVersion3
	s.run(10 * time.Second)
	s.setUp(stopped, false)
	requireError := func(code api.Code, steps string) {
		t.Helper()
		s.run(10 * time.Second)
		err := s.controller.CheckRecoveryVersion()
		require.Equal(t, code, api.GetCode(err))
		require.Equal(t, "a recovery needs cluster version 4, and the cluster is at version 3"+steps, api.AsError(err).Message)
	}
	address := stopped.status.Address
	requireError(api.Code_CODE_UPGRADE_REQUIRED,
		"; start node "+address+" with this release, or run 'sidelog node mark-lost "+address+"'; upgrade node "+outdated.status.Address)

	_, err := s.controller.SetNodeState(address, api.NodeState_NODE_STATE_LOST)
	require.NoError(t, err)
	requireError(api.Code_CODE_UPGRADE_REQUIRED, "; upgrade node "+outdated.status.Address)

	_, err = s.controller.SetNodeState(outdated.status.Address, api.NodeState_NODE_STATE_DECOMMISSIONING)
	require.NoError(t, err)
	s.run(time.Minute)
	for _, n := range s.nodes[1:3] {
		n.status.RequiredVersion = pb.ClusterVersion4
	}
	requireError(api.Code_CODE_UNAVAILABLE, "; node "+s.nodes[0].status.Address+" has yet to store the new version")

	s.nodes[0].status.RequiredVersion = pb.ClusterVersion4
	s.run(10 * time.Second)
	require.NoError(t, s.controller.CheckRecoveryVersion())
}
