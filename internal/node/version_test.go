package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
)

func TestClusterVersionSurvivesRestartAndNeverFalls(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		n := c.nodes[0]
		require.NoError(t, n.RaiseClusterVersion(pb.ClusterVersion1, pb.ClusterVersion1))
		n.restart()
		require.NoError(t, n.RequireClusterVersion(pb.MaxClusterVersion, "a feature"))
		requireCode(t, api.Code_CODE_UPGRADE_REQUIRED, n.RequireClusterVersion(pb.MaxClusterVersion+1, "a later feature"))
		requireCode(t, api.Code_CODE_UPGRADE_REQUIRED, n.RaiseClusterVersion(pb.MaxClusterVersion+1, 0))
	})
}
