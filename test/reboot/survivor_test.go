package reboot_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// stopUnderMaintenance makes a node without a zone record its stop. sh must use another node.
func stopUnderMaintenance(t *testing.T, sh clitest.Shell, node *devcluster.Node) {
	sh.Run("maintenance", "begin", node.Advertise, "--ttl", "1h", "--wait")
	stopUntilRecorded(t, node)
	sh.Run("maintenance", "end", node.Advertise)
}

// The survivor's witnesses never answer again, and new stores have their addresses.
func TestOnlySurvivorOfACleanStopRecoversTheCluster(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartFiveNodes(t)
	sh.Run("group", "create", "events", "--replicas", "5")
	sh.WithInput("first").Run("append", "events")
	survivor := cluster.Nodes[0]
	sh.Run("node", "safe-to-stop", cluster.Nodes[1].Advertise, "--wait")
	stopUnderMaintenance(t, sh.Via(cluster.Nodes[1]), survivor)
	clitest.ReplaceWithEmptyNodes(t, cluster.Nodes[1:]...)
	devtest.StartNodes(t, survivor)
	sh.Run("recover", "meta", "--accept-data-loss")
	sh.Run("recover", "group", "--all", "--accept-data-loss")
	sh.WithInput("second").Run("append", "events")
	require.Equal(t, "first\nsecond\n", sh.Run("read", "events", "--from", "0"))
}

func TestNodeVotesAfterItsWitnessesWereDecommissioned(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartFiveNodesWith(t, devcluster.Config{ExtraArgs: []string{"--dead-after", "4s"}})
	stopped, remaining := cluster.Nodes[0], cluster.Nodes[1]
	sh = sh.Via(remaining)
	stopUnderMaintenance(t, sh, stopped)
	for range 4 {
		sh.AddNode(cluster)
	}
	clitest.WaitUntil(t, "the new nodes are live", func() bool { return sh.CountLiveNodes() >= 8 })
	for _, witness := range cluster.Nodes[2:5] {
		sh.Run("node", "decommission", witness.Address, "--wait")
		require.NoError(t, witness.Stop())
	}
	devtest.StartNodes(t, stopped)
	// A group of 5 has a replica on the emptiest of the six nodes, once that is live.
	clitest.WaitUntil(t, "the node leads a new group", func() bool {
		_, _, _ = sh.TryRun("group", "delete", "events", "--force")
		sh.Run("group", "create", "events", "--replicas", "5")
		_, _, err := sh.TryRun("group", "move-leader", "events", stopped.Address)
		return err == nil
	})
}
