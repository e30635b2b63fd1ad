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
