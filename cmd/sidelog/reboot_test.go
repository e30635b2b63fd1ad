package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/devcluster"
	"github.com/milvale/sidelog/internal/testing/devcluster/devtest"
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
	t.Parallel()
	sh, cluster := startCluster(t, devcluster.Config{NodeCount: 5})
	sh.waitForMaxClusterVersion()
	sh.run("node", "safe-to-stop", cluster.Nodes[4].Advertise, "--wait")
	require.NoError(t, cluster.Nodes[4].Kill())
	for _, node := range cluster.Nodes[:2] {
		sh.run("node", "safe-to-stop", node.Advertise, "--wait")
		rebootNode(t, node)
		waitUntil(t, "the node knows the next group ID", func() bool { return logContains(node, "no later group needs a confirmation") })
	}
	sh.run("group", "create", "events", "--replicas", "5")
	sh.withInput("record").run("append", "events")
}

func TestStatusNamesTheVoterThatARebootedNodeAwaits(t *testing.T) {
	t.Parallel()
	sh, cluster := startCluster(t, devcluster.Config{})
	sh.waitForMaxClusterVersion()
	sh.run("group", "create", "events")
	sh.withInput("first").run("append", "events")
	rebooted, down := cluster.Nodes[0], cluster.Nodes[2]
	require.NoError(t, down.Kill())
	rebootNode(t, rebooted)
	waitUntil(t, "status and the log name the awaited node and the next step", func() bool {
		stdout, _, _ := sh.tryRun("status", "--timeout", "5s")
		return strings.Contains(stdout, "until they have the logs of "+down.Advertise) && strings.Contains(stdout, "is_copy") && logContains(rebooted, "is_copy")
	})
	require.NoError(t, down.Restart(t.Context()))
	sh.withInput("second").run("append", "events")
}

// Each moved node knows the other only at its former address, and needs its log. --join names only a node that has not moved.
func TestGroupsElectAfterTwoOfTheirDisksStartAtNewAddresses(t *testing.T) {
	t.Parallel()
	sh, cluster := startCluster(t, devcluster.Config{})
	sh.waitForMaxClusterVersion()
	sh.run("group", "create", "events")
	sh.withInput("first").run("append", "events")
	devtest.KillNodes(t, cluster.Nodes[1:]...)
	moveNodes(t, cluster.Nodes[0], cluster.Nodes[1:]...)
	sh.withInput("second").run("append", "events")
}

// The joined node has no replica, so no moved node dials it as a peer.
func TestMovedDisksFindEachOtherThroughANodeWithoutTheirGroups(t *testing.T) {
	t.Parallel()
	sh, cluster := startCluster(t, devcluster.Config{})
	sh.waitForMaxClusterVersion()
	sh.run("group", "create", "events")
	sh.withInput("first").run("append", "events")
	joined, err := cluster.AddNode(t.Context())
	require.NoError(t, err)
	devtest.KillNodes(t, cluster.Nodes[:3]...)
	moveNodes(t, joined, cluster.Nodes[:3]...)
	sh.withInput("second").run("append", "events", "--addr", joined.Address)
}

// The moved nodes are no meta replicas, so no search for the meta leader leads to them.
func TestMovedDisksFindEachOtherWithoutTheMetaGroup(t *testing.T) {
	t.Parallel()
	sh, cluster := startCluster(t, devcluster.Config{NodeCount: 5})
	sh.waitForMaxClusterVersion()
	sh.run("group", "create", "events")
	sh.withInput("first").run("append", "events")
	waitForMetaVoters(sh, 1)
	replicas := sh.getGroupStatus("events").Replicas
	for _, address := range replicas[1:] {
		added, err := cluster.AddNode(t.Context())
		require.NoError(t, err)
		sh.run("group", "move-replica", "events", address, added.Advertise, "--wait")
	}
	survivor, moved := cluster.FindNode(replicas[0]), cluster.Nodes[5:]
	sh.run("node", "safe-to-stop", survivor.Advertise, "--wait")
	devtest.KillNodes(t, slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node *devcluster.Node) bool { return node == survivor })...)
	moveNodes(t, survivor, moved...)
	sh.withInput("second").run("append", "events", "--addr", survivor.Address)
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
