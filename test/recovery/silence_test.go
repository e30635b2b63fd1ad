package recovery

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestRecoverGroupDoesNotTakeSilentNodesForLost(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartFiveNodes(t)
	sh.Run("group", "create", "g")
	clitest.WaitForReplicas(t, sh, "g")
	groupID, nodes := sh.ListGroupIDs()["g"], clitest.FindReplicaNodes(sh, cluster, "g")
	devtest.KillNodes(t, nodes[2])
	sh.WithInput("acknowledged").Run("append", "g")
	for _, node := range nodes[:2] {
		require.NoError(t, node.Pause())
	}
	devtest.StartNodes(t, nodes[2])

	sh.Via(nodes[2]).RequireFailure("do not answer and may still be running.*node mark-lost", "recover", "group", "--all", "--accept-data-loss")
	for _, node := range nodes[:2] {
		require.NoError(t, node.Resume())
	}
	require.Equal(t, groupID, sh.ListGroupIDs()["g"])
	require.Equal(t, "acknowledged\n", sh.Run("read", "g"))
}

func TestGroupAcknowledgesNothingDuringItsRecovery(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartFiveNodesWith(t, devcluster.Config{FaultLayer: true})
	sh.Run("group", "create", "g")
	sh.WithInput(clitest.GenerateData(1, clitest.SideloadedBytes)).Run("append", "g")
	clitest.WaitForReplicas(t, sh, "g")
	groupID, nodes := sh.ListGroupIDs()["g"], clitest.FindReplicaNodes(sh, cluster, "g")
	returning, survivor := nodes[0], nodes[2]
	devtest.KillNodes(t, nodes[:2]...)
	sh.MarkLost(nodes[:2]...)
	stallCopy := faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationRead}, PathPattern: "side/*", Stall: true}
	require.NoError(t, survivor.SetDiskFaults(t.Context(), faultfs.Faults{Rules: []faultfs.Rule{stallCopy}}))
	recovery, _ := sh.Start("recover", "group", "g", "--accept-data-loss")
	clitest.WaitUntil(t, "the survivor is fenced", func() bool { return strings.Contains(clitest.ReadFile(t, survivor.LogPath), "fenced a group") })

	devtest.StartNodes(t, returning)
	clitest.WaitUntil(t, "the node has returned", func() bool { return sh.CountLiveNodes() == 4 })
	_, _, err := sh.WithInput("lost").TryRun("append", "g", "--timeout", "5s")
	require.Error(t, err, "the two running voters have formed a majority")

	// The recovery sees the node's return, gives up, and removes its fence.
	require.NoError(t, survivor.SetDiskFaults(t.Context(), faultfs.Faults{}))
	require.Error(t, clitest.WaitForExit(t, recovery))
	sh.WithInput("next").Run("append", "g", "--expected-offset", "1")
	require.Equal(t, groupID, sh.ListGroupIDs()["g"])
}

func TestRecoverGroupDoesNotCountAnUnconfirmedCopyAsAVoter(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartFiveNodes(t)
	sh.Run("group", "create", "g")
	sh.WithInput("kept").Run("append", "g")
	clitest.WaitForReplicas(t, sh, "g")
	nodes := clitest.FindReplicaNodes(sh, cluster, "g")
	lost, copied := nodes[0], nodes[1]
	devtest.KillNodes(t, lost)
	require.NoError(t, copied.Stop())
	require.NoError(t, exec.Command("cp", "-a", copied.Directory, copied.Directory+"-copy").Run())
	copied.Command[slices.Index(copied.Command, copied.Directory)] += "-copy"
	devtest.StartNodes(t, copied)
	sh.MarkLost(lost)

	require.Contains(t, sh.Run("recover", "group", "--all", "--accept-data-loss"), "kept offsets [0, 1)")
	sh.WithInput("next").Run("append", "g", "--expected-offset", "1")
}

func TestRecoverMetaOnASlowDiskReturnsWithItsGroupsListed(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{FaultLayer: true})
	sh.Run("group", "create", "g")
	clitest.WaitForReplicas(t, sh, "g")
	survivor := cluster.Nodes[0]
	devtest.KillNodes(t, cluster.Nodes[1:]...)
	delayWrites := faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationWrite}, PathPattern: "db/segment-*", Delay: 400 * time.Millisecond}
	require.NoError(t, survivor.SetDiskFaults(t.Context(), faultfs.Faults{Rules: []faultfs.Rule{delayWrites}}))
	sh.Via(survivor).Run("recover", "meta", "--accept-data-loss")
	require.Contains(t, sh.Via(survivor).ListGroupIDs(), "g")
}

func TestRecordsOfNodesThatReturnAfterARecoveryAreKept(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartFiveNodes(t)
	sh.Run("group", "create", "g")
	sh.WithInput("kept").Run("append", "g")
	clitest.WaitForReplicas(t, sh, "g")
	formerID, nodes := sh.ListGroupIDs()["g"], clitest.FindReplicaNodes(sh, cluster, "g")
	returning, survivor := nodes[:2], nodes[2]
	require.NoError(t, survivor.Stop())
	sh.WithInput("later").Run("append", "g")
	devtest.KillNodes(t, returning...)
	devtest.StartNodes(t, survivor)
	sh.MarkLost(returning...)
	require.Contains(t, sh.Run("recover", "group", "g", "--accept-data-loss"), "kept offsets [0, 1)")
	sh.WithInput("other").Run("append", "g")

	devtest.StartNodes(t, returning...)
	clitest.WaitUntil(t, "the nodes have returned", func() bool { return sh.CountLiveNodes() == len(cluster.Nodes) })
	displacedName := fmt.Sprint("g.displaced-", formerID)
	clitest.WaitUntil(t, "the former group is retired", func() bool {
		preview, _, _ := sh.TryRun("recover", "group", displacedName)
		return strings.Contains(preview, "would keep offsets [0, 2)")
	})
	devtest.KillNodes(t, cluster.Nodes...)
	devtest.StartNodes(t, cluster.Nodes...)
	sh.Run("recover", "group", "--all", "--accept-data-loss")
	require.Equal(t, "kept\nlater\n", sh.Run("read", displacedName))
	require.Equal(t, "kept\nother\n", sh.Run("read", "g"))
	sh.WaitForVerify()
}

func TestMetaRecoveriesThatCannotReachEachOtherGetDifferentGenerations(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{})
	sh.Run("group", "create", "g")
	sh.WithInput("kept").Run("append", "g")
	clitest.WaitForReplicas(t, sh, "g")
	sh.WaitForVerify()
	devtest.KillNodes(t, cluster.Nodes...)
	var generations []uint64
	for _, node := range cluster.Nodes[:2] {
		devtest.StartNodes(t, node)
		generations = append(generations, clitest.RunJSON[api.RecoverMetaResponse](sh.Via(node), "recover", "meta", "--accept-data-loss").Generation)
		devtest.KillNodes(t, node)
	}
	require.NotEqual(t, generations[0], generations[1])

	devtest.StartNodes(t, cluster.Nodes...)
	for _, node := range cluster.Nodes {
		clitest.WaitUntil(t, "all nodes report to one meta group", func() bool { return sh.Via(node).CountLiveNodes() == len(cluster.Nodes) })
	}
	require.Equal(t, slices.Max(generations), catalog.GetGeneration(clitest.RunJSON[api.Route](sh, "group", "create", "new").GroupId))
	require.Equal(t, "kept\n", sh.Run("read", "g"))
}
