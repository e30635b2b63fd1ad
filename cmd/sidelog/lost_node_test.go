package main

import (
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/peer/transport"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// startAfterPowerLoss returns a cluster whose last lostCount nodes are down, and whose others have rebooted and wait for them.
// Its group "events" has a replica on every node, and the record "first".
func startAfterPowerLoss(t *testing.T, nodeCount, lostCount int) (shell, *devcluster.Cluster) {
	sh, cluster := startCluster(t, devcluster.Config{NodeCount: nodeCount})
	sh.waitForMaxClusterVersion()
	if nodeCount == 5 {
		waitForMetaVoters(sh, 0)
	}
	sh.run("group", "create", "events", "--replicas", fmt.Sprint(nodeCount))
	sh.withInput("first").run("append", "events")
	sh.run("node", "safe-to-stop", cluster.Nodes[0].Advertise, "--wait")
	devtest.KillNodes(t, cluster.Nodes...)
	survivors := cluster.Nodes[:nodeCount-lostCount]
	for _, node := range survivors {
		rebootNode(t, node)
	}
	for _, node := range survivors {
		waitUntil(t, "the log recommends the command", func() bool { return logContains(node, "sidelog node mark-lost") })
	}
	return sh, cluster
}

func TestMarkLostIsTheOnlyStepAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	for nodeCount, lostCount := range map[int]int{3: 1, 5: 2} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			t.Parallel()
			sh, cluster := startAfterPowerLoss(t, nodeCount, lostCount)
			waitUntil(t, "status recommends the command", func() bool {
				stdout, _, _ := sh.tryRun("status", "--timeout", "5s")
				return strings.Contains(stdout, "sidelog node mark-lost")
			})
			args := []string{"node", "mark-lost"}
			for _, node := range cluster.Nodes[nodeCount-lostCount:] {
				args = append(args, node.Advertise)
			}
			marked := runJSONLines[struct{ State string }](sh, args...)
			require.Len(t, marked, lostCount)
			require.Equal(t, "lost", marked[0].State)
			sh.withInput("second").run("append", "events")
			require.Equal(t, "first\nsecond\n", sh.run("read", "events", "--from", "0"))
			require.EqualValues(t, 2, sh.getGroupStatus("events").GroupId)
			require.True(t, logContains(cluster.Nodes[0], "OmitLostNode") || logContains(cluster.Nodes[1], "OmitLostNode") ||
				logContains(cluster.Nodes[2], "OmitLostNode"), "no audit line")

			// The declaration was false.
			rebootNode(t, cluster.Nodes[nodeCount-1])
			sh.run("node", "safe-to-stop", cluster.Nodes[0].Advertise, "--wait")
		})
	}
}

// An empty directory at the address is no declaration, because the disk may only be unmounted.
func TestMarkLostEndsTheWaitForAStoreWhoseAddressHasANewOne(t *testing.T) {
	t.Parallel()
	sh, cluster := startAfterPowerLoss(t, 3, 1)
	replaced := cluster.Nodes[2]
	require.NoError(t, os.RemoveAll(replaced.Directory))
	devtest.StartNodes(t, replaced)
	sh.withInput("refused").requireFailure("", "append", "events", "--timeout", "3s")
	sh.run("node", "mark-lost", replaced.Advertise)
	sh.run("node", "safe-to-stop", cluster.Nodes[0].Advertise, "--wait")
	require.Equal(t, "first\n", sh.run("read", "events", "--from", "0"))
	sh.requireFailure("it is live", "node", "mark-lost", replaced.Advertise)
}

// The meta group keeps its quorum without the rebooted node, which no command reaches.
func TestNodeThatRebootsAfterMarkLostLearnsOfItFromTheCatalog(t *testing.T) {
	t.Parallel()
	sh, cluster := startCluster(t, devcluster.Config{NodeCount: 5})
	sh.waitForMaxClusterVersion()
	waitForMetaVoters(sh, 0)
	sh.run("group", "create", "events")
	sh.withInput("first").run("append", "events")
	var voters []*devcluster.Node
	for _, node := range cluster.Nodes {
		if strings.Contains(sh.run("group", "status", "events"), node.Advertise) {
			voters = append(voters, node)
		}
	}
	require.Len(t, voters, 3)
	sh.run("node", "safe-to-stop", voters[0].Advertise, "--wait")
	devtest.KillNodes(t, voters[:2]...)
	sh.run("node", "mark-lost", voters[0].Advertise)
	rebootNode(t, voters[1])
	sh.withInput("second").run("append", "events")
	require.Equal(t, "first\nsecond\n", sh.run("read", "events", "--from", "0"))
}

// The proxies pass probes, but no Raft connection, so the rebooted nodes wait for a node that runs.
func TestMarkLostRefusesAnAwaitedNodeThatAnswers(t *testing.T) {
	t.Parallel()
	var dropsRaft atomic.Bool
	forwardConn := func(caller net.Conn, address string) {
		defer caller.Close()
		prefix := make([]byte, len(transport.Magic))
		if _, err := io.ReadFull(caller, prefix); err != nil || (dropsRaft.Load() && string(prefix) == transport.Magic) {
			return
		}
		if node, err := net.Dial("tcp", address); err == nil {
			go func() {
				defer node.Close()
				_, _ = io.Copy(node, io.MultiReader(strings.NewReader(string(prefix)), caller))
			}()
			_, _ = io.Copy(caller, node)
		}
	}
	sh, cluster := startCluster(t, devcluster.Config{ConfigureNode: func(_ int, address string) (devcluster.NodeOptions, error) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				go forwardConn(conn, address)
			}
		}()
		return devcluster.NodeOptions{Advertise: listener.Addr().String()}, nil
	}})
	sh.waitForMaxClusterVersion()
	devtest.KillNodes(t, cluster.Nodes...)
	dropsRaft.Store(true)
	for _, node := range cluster.Nodes {
		rebootNode(t, node)
	}
	waitUntil(t, "a node waits", func() bool { return logContains(cluster.Nodes[0], "sidelog node mark-lost") })
	sh.requireFailure("it is live, and node .* reaches it", "node", "mark-lost", cluster.Nodes[2].Advertise)
}
