package node

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
)

func TestClusterVersionSurvivesRestartAndNeverFalls(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		n := c.nodes[0]
		require.NoError(t, n.RaiseClusterVersion(pb.MinClusterVersion, pb.MinClusterVersion))
		n.restart()
		require.NoError(t, n.RequireClusterVersion(pb.MaxClusterVersion, "a feature"))
		requireCode(t, api.Code_CODE_UPGRADE_REQUIRED, n.RequireClusterVersion(pb.MaxClusterVersion+1, "a later feature"))
		requireCode(t, api.Code_CODE_UPGRADE_REQUIRED, n.RaiseClusterVersion(pb.MaxClusterVersion+1, 0))
	})
}

func TestUpgradeIsRequiredOnlyIfTheVersionCannotBeActive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.startNodes()
		n := c.nodes[0]
		requireCode(t, api.Code_CODE_UNAVAILABLE, n.RequireClusterVersion(pb.MaxClusterVersion, "a feature"))
		c.joinNodesAtVersion(pb.MinClusterVersion)
		requireCode(t, api.Code_CODE_UPGRADE_REQUIRED, n.RequireClusterVersion(pb.MaxClusterVersion, "a feature"))
		require.NoError(t, n.RaiseClusterVersion(pb.MaxClusterVersion, 0))
		requireCode(t, api.Code_CODE_UNAVAILABLE, n.RequireClusterVersion(pb.MaxClusterVersion, "a feature"))
	})
}
