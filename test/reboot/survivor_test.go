package reboot_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
)

// The survivor's witnesses never answer again, and new stores have their addresses.
func TestOnlySurvivorOfACleanStopRecoversTheCluster(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartFiveNodes(t)
	sh.Run("group", "create", "events", "--replicas", "5")
	sh.WithInput("first").Run("append", "events")
	survivor := cluster.Nodes[0]
	sh.Run("node", "safe-to-stop", cluster.Nodes[1].Advertise, "--wait")
	stopUntilRecorded(t, survivor)
	clitest.ReplaceWithEmptyNodes(t, cluster.Nodes[1:]...)
	devtest.StartNodes(t, survivor)
	sh.Run("recover", "meta", "--accept-data-loss")
	sh.Run("recover", "group", "--all", "--accept-data-loss")
	sh.WithInput("second").Run("append", "events")
	require.Equal(t, "first\nsecond\n", sh.Run("read", "events", "--from", "0"))
}
