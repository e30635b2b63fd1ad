package cluster

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/testing/knownbug"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// replaceMount makes the node's next start that of a rebooted machine.
func replaceMount(node *devcluster.Node) {
	node.Command = append(node.Command, fmt.Sprint("--fault-mount-id=", len(node.Command)))
}

func rebootNode(t *testing.T, node *devcluster.Node) {
	require.NoError(t, node.Kill())
	replaceMount(node)
	require.NoError(t, node.Restart(t.Context()))
}

// The rebooted nodes cannot have forgotten a group that is younger than their starts.
func TestNewGroupElectsWithRebootedFoundersWhileAnotherIsDown(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{NodeCount: 5})
	waitForMaxClusterVersion(sh)
	sh.Run("node", "safe-to-stop", cluster.Nodes[4].Advertise, "--wait")
	require.NoError(t, cluster.Nodes[4].Kill())
	for _, node := range cluster.Nodes[:2] {
		sh.Run("node", "safe-to-stop", node.Advertise, "--wait")
		rebootNode(t, node)
		clitest.WaitUntil(t, "the node knows the next group ID", func() bool { return logContains(node, "no later group needs a confirmation") })
	}
	sh.Run("group", "create", "events", "--replicas", "5")
	sh.WithInput("record").Run("append", "events")
}

func TestStatusNamesTheVoterThatARebootedNodeAwaits(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{})
	waitForMaxClusterVersion(sh)
	sh.Run("group", "create", "events")
	sh.WithInput("first").Run("append", "events")
	rebooted, down := cluster.Nodes[0], cluster.Nodes[2]
	require.NoError(t, down.Kill())
	rebootNode(t, rebooted)
	clitest.WaitUntil(t, "status and the log name the awaited node and the next step", func() bool {
		stdout, _, _ := sh.TryRun("status", "--timeout", "5s")
		return strings.Contains(stdout, "until they have the logs of "+down.Advertise) && strings.Contains(stdout, "--trust-disk (") && logContains(rebooted, "--trust-disk (")
	})
	require.NoError(t, down.Restart(t.Context()))
	sh.WithInput("second").Run("append", "events")
}

// The node that is rebooted next stops as soon as the previous one is ready.
func TestRolloutThatWaitsForReadinessLeavesEveryGroupWritable(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{})
	waitForMaxClusterVersion(sh)
	names := make([]string, 2000)
	for index := range names {
		names[index] = fmt.Sprint("group", index)
	}
	sh.Run(append([]string{"group", "create"}, names...)...)
	groups, err := devtest.NewClient(t, client.Config{Addresses: sh.Addresses}).OpenGroups(t.Context(), names)
	require.NoError(t, err)
	for _, node := range cluster.Nodes {
		require.NoError(t, node.Stop())
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		var appends errgroup.Group
		for _, group := range groups {
			appends.Go(func() error {
				_, err := group.Append(ctx, []byte("record"))
				return err
			})
		}
		require.NoError(t, appends.Wait(), "without node %d", node.Index)
		cancel()
		rebootNode(t, node)
		require.NoError(t, node.WaitUntilCaughtUp(t.Context()))
	}
}

// The disks are replaced as soon as /readyz allows, as in a rollout of machines with local drives.
func TestRolloutOntoEmptyDisksLosesNoRecord(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{})
	waitForMaxClusterVersion(sh)
	names, record := []string{"a", "b", "c", "d"}, strings.Repeat("x", 3_000_000)
	sh.Run(append([]string{"group", "create"}, names...)...)
	for _, name := range names {
		sh.WithInput(record).Run("append", name)
	}
	for _, node := range cluster.Nodes {
		require.NoError(t, node.Kill())
		require.NoError(t, node.Wipe())
		require.NoError(t, node.Restart(t.Context()))
		require.NoError(t, node.WaitUntilCaughtUp(t.Context()))
	}
	for _, name := range names {
		require.True(t, record == sh.Run("read", name, "--raw"), "the record of group %s differs", name)
	}
}

// The meta group cannot elect, as in a slow failover, because its other voters have rebooted and wait for the former store.
func TestEmptyNodeThatReachesEveryOtherIsNotReadyWithoutAMetaLeader(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := startAfterPowerLoss(t, 3, 1)
	empty := cluster.Nodes[2]
	require.NoError(t, empty.Wipe())
	devtest.StartNodes(t, empty)
	ctx, cancel := context.WithTimeout(t.Context(), 12*time.Second)
	defer cancel()
	require.ErrorIs(t, empty.WaitUntilCaughtUp(ctx), context.DeadlineExceeded)
	sh.Run("node", "mark-lost", empty.Advertise)
	require.NoError(t, empty.WaitUntilCaughtUp(t.Context()))
}

func TestColdStartCompletesWithAnEmptyDisk(t *testing.T) {
	devtest.RunInParallel(t)
	for emptyIndex := range 2 {
		t.Run(fmt.Sprint("node ", emptyIndex), func(t *testing.T) {
			devtest.RunInParallel(t)
			sh, cluster := clitest.StartCluster(t, devcluster.Config{})
			sh.Run("group", "create", "events")
			sh.WithInput("first").Run("append", "events")
			sh.Run("node", "safe-to-stop", cluster.Nodes[emptyIndex].Advertise, "--wait")
			devtest.KillNodes(t, cluster.Nodes...)
			require.NoError(t, cluster.Nodes[emptyIndex].Wipe())
			for _, node := range cluster.Nodes {
				devtest.StartNodes(t, node)
				require.NoError(t, node.WaitUntilCaughtUp(t.Context()))
			}
			require.Equal(t, "first\n", sh.Run("read", "events", "--from", "0"))
		})
	}
}

func TestColdStartCompletesIfEachNodeWaitsForTheReadinessOfThePreviousOne(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{})
	waitForMaxClusterVersion(sh)
	sh.Run("group", "create", "events")
	sh.WithInput("first").Run("append", "events")
	devtest.KillNodes(t, cluster.Nodes...)
	for _, node := range cluster.Nodes {
		rebootNode(t, node)
		require.NoError(t, node.WaitUntilCaughtUp(t.Context()))
	}
	sh.WithInput("second").Run("append", "events")
}

// A power loss destroys one node, so the others would wait for it for ever.
func TestTrustedDisksServeAfterAPowerLossThatDestroysANode(t *testing.T) {
	devtest.RunInParallel(t)
	for name, firstArgs := range map[string][]string{"set before": {"--trust-disk"}, "added during the wait": nil} {
		t.Run(name, func(t *testing.T) {
			devtest.RunInParallel(t)
			sh, cluster := clitest.StartCluster(t, devcluster.Config{ExtraArgs: firstArgs})
			waitForMaxClusterVersion(sh)
			sh.Run("group", "create", "events")
			sh.WithInput("first").Run("append", "events")
			devtest.KillNodes(t, cluster.Nodes...)
			for _, node := range cluster.Nodes[:2] {
				rebootNode(t, node)
			}
			if firstArgs == nil {
				for _, node := range cluster.Nodes[:2] {
					clitest.WaitUntil(t, "the log recommends the flag", func() bool { return logContains(node, "--trust-disk (") })
					node.Command = append(node.Command, "--trust-disk")
					require.NoError(t, node.Restart(t.Context()))
				}
			}
			sh.WithInput("second").Run("append", "events")
			require.Equal(t, "first\nsecond\n", sh.Run("read", "events", "--from", "0"))
		})
	}
}

// Each moved node knows the other only at its former address, and needs its log. --join names only a node that has not moved.
func TestGroupsElectAfterTwoOfTheirDisksStartAtNewAddresses(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{})
	waitForMaxClusterVersion(sh)
	sh.Run("group", "create", "events")
	sh.WithInput("first").Run("append", "events")
	devtest.KillNodes(t, cluster.Nodes[1:]...)
	moveNodes(t, cluster.Nodes[0], cluster.Nodes[1:]...)
	sh.WithInput("second").Run("append", "events")
}

// The joined node has no replica, so no moved node dials it as a peer.
func TestMovedDisksFindEachOtherThroughANodeWithoutTheirGroups(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{})
	waitForMaxClusterVersion(sh)
	sh.Run("group", "create", "events")
	sh.WithInput("first").Run("append", "events")
	joined, err := cluster.AddNode(t.Context())
	require.NoError(t, err)
	devtest.KillNodes(t, cluster.Nodes[:3]...)
	moveNodes(t, joined, cluster.Nodes[:3]...)
	sh.WithInput("second").Run("append", "events", "--addr", joined.Address)
}

// The moved nodes are no meta replicas, so no search for the meta leader leads to them.
func TestMovedDisksFindEachOtherWithoutTheMetaGroup(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{NodeCount: 5})
	waitForMaxClusterVersion(sh)
	sh.Run("group", "create", "events")
	sh.WithInput("first").Run("append", "events")
	clitest.WaitForMetaVoters(sh, 1)
	replicas := sh.GetGroupStatus("events").Replicas
	for _, address := range replicas[1:] {
		added, err := cluster.AddNode(t.Context())
		require.NoError(t, err)
		sh.Run("group", "move-replica", "events", address, added.Advertise, "--wait")
	}
	survivor, moved := cluster.FindNode(replicas[0]), cluster.Nodes[5:]
	sh.Run("node", "safe-to-stop", survivor.Advertise, "--wait")
	devtest.KillNodes(t, slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node *devcluster.Node) bool { return node == survivor })...)
	moveNodes(t, survivor, moved...)
	sh.WithInput("second").Run("append", "events", "--addr", survivor.Address)
}

// moveNodes starts stopped nodes on new mounts and addresses, with a --join that names only joined.
func moveNodes(t *testing.T, joined *devcluster.Node, nodes ...*devcluster.Node) {
	for index, address := range devtest.ReserveAddresses(t, len(nodes)) {
		node := nodes[index]
		node.SetAddress(address)
		node.Command[slices.Index(node.Command, "--join")+1] = joined.Address
		replaceMount(node)
	}
	devtest.StartNodes(t, nodes...)
}

func logContains(node *devcluster.Node, text string) bool {
	log, _ := os.ReadFile(node.LogPath) // A missing log lacks the text.
	return strings.Contains(string(log), text)
}

func TestClusterOfThreeServesIfANodeDiesDuringAnotherNodesPlannedReboot(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{})
	sh.Run("group", "create", "events")
	sh.WithInput("first").Run("append", "events")
	rebooted := cluster.Nodes[0]
	sh.Run("node", "safe-to-stop", rebooted.Advertise, "--wait")
	require.NoError(t, rebooted.Stop())
	devtest.KillNodes(t, cluster.Nodes[2])
	replaceMount(rebooted)
	require.NoError(t, rebooted.Restart(t.Context()))
	_, _, err := sh.WithInput("second").TryRun("append", "events", "--timeout", "10s")
	knownbug.ExpectFailure(t, "In a small cluster, a node that dies while another reboots leaves its groups without a leader", err)
}
