package records

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestFollowNamesALostMajority(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{})
	sh.Run("group", "create", "events")
	sh.WithInput("first").Run("append", "events")
	follower := sh.NewCommand("read", "events", "--follow")
	readLog := clitest.CollectOutput(t, follower)
	follower.Stdout = follower.Stderr
	sh.StartProcess(follower)
	clitest.WaitUntil(t, "the first record is printed", func() bool { return strings.Contains(readLog(), "first") })
	for _, node := range cluster.Nodes[1:] {
		require.NoError(t, node.Kill())
	}
	clitest.WaitUntil(t, "the cause is printed", func() bool { return strings.Contains(readLog(), "has no leader") })
}
