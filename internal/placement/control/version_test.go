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
	const former, next = pb.MinClusterVersion, pb.MaxClusterVersion
	last := s.nodes[3]
	for _, n := range s.nodes {
		n.status.SupportedVersion, n.status.RequiredVersion = next, former
	}
	last.status.SupportedVersion = former
	require.Equal(t, api.Code_CODE_UPGRADE_REQUIRED, api.GetCode(s.controller.CheckVersion(&api.NodeStatus{SupportedVersion: former - 1})))
	requireVersions(former, former)
	require.NoError(t, s.controller.CheckVersion(last.status))

	// The last store supports the version, and stops before it requires it. It could return with its former binary.
	last.status.SupportedVersion = next
	requireVersions(next, former)
	s.setUp(last, false)
	for _, n := range s.nodes[:3] {
		n.status.RequiredVersion = next
	}
	requireVersions(next, former)
	require.ErrorContains(t, s.controller.CheckVersion(&api.NodeStatus{SupportedVersion: former}), "the cluster requires version 5")

	_, err := s.controller.SetNodeState(last.status.Address, api.NodeState_NODE_STATE_LOST)
	require.NoError(t, err)
	requireVersions(next, next)
}
