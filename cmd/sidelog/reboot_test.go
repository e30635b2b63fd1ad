package main

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/devcluster"
)

func rebootNode(t *testing.T, node *devcluster.Node) {
	require.NoError(t, node.Kill())
	node.Command = append(node.Command, fmt.Sprint("--fault-mount-id=", len(node.Command)))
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

func logContains(node *devcluster.Node, text string) bool {
	log, _ := os.ReadFile(node.LogPath) // A missing log lacks the text.
	return strings.Contains(string(log), text)
}
