package cluster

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
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// startAfterPowerLoss returns a cluster whose last lostCount nodes are down, and whose others have rebooted and wait for them.
// Its group "events" has a replica on every node, and the record "first".
func startAfterPowerLoss(t *testing.T, nodeCount, lostCount int) (clitest.Shell, *devcluster.Cluster) {
	sh, cluster := clitest.StartCluster(t, devcluster.Config{NodeCount: nodeCount})
	waitForMaxClusterVersion(sh)
	if nodeCount == 5 {
		clitest.WaitForMetaVoters(sh, 0)
	}
	sh.Run("group", "create", "events", "--replicas", fmt.Sprint(nodeCount))
	sh.WithInput("first").Run("append", "events")
	sh.Run("node", "safe-to-stop", cluster.Nodes[0].Advertise, "--wait")
	devtest.KillNodes(t, cluster.Nodes...)
	survivors := cluster.Nodes[:nodeCount-lostCount]
	for _, node := range survivors {
		rebootNode(t, node)
	}
	for _, node := range survivors {
		clitest.WaitUntil(t, "the log recommends the command", func() bool { return logContains(node, "sidelog node mark-lost") })
	}
	return sh, cluster
}

func TestMarkLostIsTheOnlyStepAfterAPowerLoss(t *testing.T) {
	devtest.RunInParallel(t)
	for nodeCount, lostCount := range map[int]int{3: 1, 5: 2} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			devtest.RunInParallel(t)
			sh, cluster := startAfterPowerLoss(t, nodeCount, lostCount)
			clitest.WaitUntil(t, "status recommends the command", func() bool {
				stdout, _, _ := sh.TryRun("status", "--timeout", "5s")
				return strings.Contains(stdout, "sidelog node mark-lost")
			})
			args := []string{"node", "mark-lost"}
			for _, node := range cluster.Nodes[nodeCount-lostCount:] {
				args = append(args, node.Advertise)
			}
			marked := clitest.RunJSONLines[struct {
				State            string
				WaitingAddresses []string `json:"waiting_addresses"`
			}](sh, args...)
			require.Len(t, marked, lostCount)
			require.Equal(t, "lost", marked[0].State)
			require.Empty(t, marked[lostCount-1].WaitingAddresses)
			sh.WithInput("second").Run("append", "events")
			require.Equal(t, "first\nsecond\n", sh.Run("read", "events", "--from", "0"))
			require.EqualValues(t, 2, sh.GetGroupStatus("events").GroupId)
			require.True(t, logContains(cluster.Nodes[0], "OmitLostNode") || logContains(cluster.Nodes[1], "OmitLostNode") ||
				logContains(cluster.Nodes[2], "OmitLostNode"), "no audit line")

			// The declaration was false.
			rebootNode(t, cluster.Nodes[nodeCount-1])
			sh.Run("node", "safe-to-stop", cluster.Nodes[0].Advertise, "--wait")
		})
	}
}

// An empty directory at the address is no declaration, because the disk may only be unmounted.
func TestMarkLostEndsTheWaitForAStoreWhoseAddressHasANewOne(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := startAfterPowerLoss(t, 3, 1)
	replaced := cluster.Nodes[2]
	require.NoError(t, os.RemoveAll(replaced.Directory))
	devtest.StartNodes(t, replaced)
	sh.WithInput("refused").RequireFailure("", "append", "events", "--timeout", "3s")
	sh.Run("node", "mark-lost", replaced.Advertise)
	sh.Run("node", "safe-to-stop", cluster.Nodes[0].Advertise, "--wait")
	require.Equal(t, "first\n", sh.Run("read", "events", "--from", "0"))
	sh.RequireFailure("it is live", "node", "mark-lost", replaced.Advertise)
}

// The meta group keeps its quorum without the rebooted node, which no command reaches.
func TestNodeThatRebootsAfterMarkLostLearnsOfItFromTheCatalog(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{NodeCount: 5})
	waitForMaxClusterVersion(sh)
	clitest.WaitForMetaVoters(sh, 0)
	sh.Run("group", "create", "events")
	sh.WithInput("first").Run("append", "events")
	var voters []*devcluster.Node
	for _, node := range cluster.Nodes {
		if strings.Contains(sh.Run("group", "status", "events"), node.Advertise) {
			voters = append(voters, node)
		}
	}
	require.Len(t, voters, 3)
	sh.Run("node", "safe-to-stop", voters[0].Advertise, "--wait")
	devtest.KillNodes(t, voters[:2]...)
	sh.Run("node", "mark-lost", voters[0].Advertise)
	rebootNode(t, voters[1])
	sh.WithInput("second").Run("append", "events")
	require.Equal(t, "first\nsecond\n", sh.Run("read", "events", "--from", "0"))
}

func TestMarkLostRefusesALiveNodeWithoutTheMetaGroup(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{})
	waitForMaxClusterVersion(sh)
	devtest.KillNodes(t, cluster.Nodes[1:]...)
	clitest.WaitUntil(t, "the command is refused", func() bool {
		_, stderr, _ := sh.TryRun("node", "mark-lost", cluster.Nodes[0].Advertise, "--timeout", "5s")
		return strings.Contains(stderr, "it is live, and node")
	})
}

func TestMarkLostNamesTheNodesThatKeepWaiting(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{})
	waitForMaxClusterVersion(sh)
	devtest.KillNodes(t, cluster.Nodes...)
	restored := cluster.Nodes[0]
	require.NoError(t, restored.SaveCopy())
	require.NoError(t, restored.RestoreCopy(devcluster.RestoreByRename))
	require.NoError(t, restored.StartProcess())
	clitest.WaitUntil(t, "the node waits", func() bool { return logContains(restored, "does not end this wait") })
	clitest.WaitUntil(t, "the command names the node", func() bool {
		_, stderr, _ := sh.TryRun("node", "mark-lost", cluster.Nodes[2].Advertise, "--timeout", "5s")
		return strings.Contains(stderr, restored.Advertise+" started from files that may lack acknowledged writes")
	})
}

// The declarations give the meta group its quorum back, so the catalog takes them.
func TestMarkLostNamesARebootedVoterWithoutARemainingMajority(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartFiveNodes(t)
	waitForMaxClusterVersion(sh)
	sh.Run("group", "create", "events")
	sh.WithInput("first").Run("append", "events")
	clitest.WaitForReplicas(t, sh, "events")
	voters := clitest.FindReplicaNodes(sh, cluster, "events")
	devtest.KillNodes(t, voters...)
	rebootNode(t, voters[0])
	clitest.WaitUntil(t, "the node waits", func() bool { return logContains(voters[0], "sidelog node mark-lost") })
	stdout, stderr, err := sh.TryRun("node", "mark-lost", voters[1].Advertise, voters[2].Advertise, "--json")
	require.NoError(t, err, stderr)
	require.Regexp(t, voters[0].Advertise+" .* keeps waiting for "+voters[2].Advertise+".*sidelog recover group", stderr)
	require.Contains(t, stdout, fmt.Sprintf(`"waiting_addresses":[%q]`, voters[0].Advertise))
	require.Contains(t, sh.Run("recover", "group", "--all", "--accept-data-loss"), "kept offsets [0, 1)")
}

// The proxies pass probes, but no Raft connection, so the rebooted nodes wait for a node that runs.
func TestMarkLostRefusesAnAwaitedNodeThatAnswers(t *testing.T) {
	devtest.RunInParallel(t)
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
	sh, cluster := clitest.StartCluster(t, devcluster.Config{ConfigureNode: func(_ int, address string) (devcluster.NodeOptions, error) {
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
	waitForMaxClusterVersion(sh)
	devtest.KillNodes(t, cluster.Nodes...)
	dropsRaft.Store(true)
	for _, node := range cluster.Nodes {
		rebootNode(t, node)
	}
	clitest.WaitUntil(t, "a node waits", func() bool { return logContains(cluster.Nodes[0], "sidelog node mark-lost") })
	sh.RequireFailure("it is live, and node .* reaches it", "node", "mark-lost", cluster.Nodes[2].Advertise)
}
