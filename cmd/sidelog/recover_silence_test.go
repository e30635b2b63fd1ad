package main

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
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func (s shell) markLost(nodes ...*devcluster.Node) {
	s.t.Helper()
	for _, node := range nodes {
		s.run("node", "mark-lost", node.Address)
	}
}

func TestRecoverGroupDoesNotTakeSilentNodesForLost(t *testing.T) {
	t.Parallel()
	sh, cluster := startFiveNodes(t)
	sh.run("group", "create", "g")
	waitForReplicas(t, sh, "g")
	groupID, nodes := sh.listGroupIDs()["g"], findReplicaNodes(sh, cluster, "g")
	devtest.KillNodes(t, nodes[2])
	sh.withInput("acknowledged").run("append", "g")
	for _, node := range nodes[:2] {
		require.NoError(t, node.Pause())
	}
	devtest.StartNodes(t, nodes[2])

	sh.via(nodes[2]).requireFailure("do not answer and may still be running.*node mark-lost", "recover", "group", "--all", "--accept-data-loss")
	for _, node := range nodes[:2] {
		require.NoError(t, node.Resume())
	}
	require.Equal(t, groupID, sh.listGroupIDs()["g"])
	require.Equal(t, "acknowledged\n", sh.run("read", "g"))
}

func TestGroupAcknowledgesNothingDuringItsRecovery(t *testing.T) {
	t.Parallel()
	sh, cluster := startFiveNodesWith(t, devcluster.Config{FaultLayer: true})
	sh.run("group", "create", "g")
	sh.withInput(generateData(1, sideloadedBytes)).run("append", "g")
	waitForReplicas(t, sh, "g")
	groupID, nodes := sh.listGroupIDs()["g"], findReplicaNodes(sh, cluster, "g")
	returning, survivor := nodes[0], nodes[2]
	devtest.KillNodes(t, nodes[:2]...)
	sh.markLost(nodes[:2]...)
	stallCopy := faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationRead}, PathPattern: "side/*", Stall: true}
	require.NoError(t, survivor.SetDiskFaults(t.Context(), faultfs.Faults{Rules: []faultfs.Rule{stallCopy}}))
	recovery, _ := sh.start("recover", "group", "g", "--accept-data-loss")
	waitUntil(t, "the survivor is fenced", func() bool { return strings.Contains(readFile(t, survivor.LogPath), "fenced a group") })

	devtest.StartNodes(t, returning)
	waitUntil(t, "the node has returned", func() bool { return sh.countLiveNodes() == 4 })
	_, _, err := sh.withInput("lost").tryRun("append", "g", "--timeout", "5s")
	require.Error(t, err, "the two running voters have formed a majority")

	// The recovery sees the node's return, gives up, and removes its fence.
	require.NoError(t, survivor.SetDiskFaults(t.Context(), faultfs.Faults{}))
	require.Error(t, waitForExit(t, recovery))
	sh.withInput("next").run("append", "g", "--expected-offset", "1")
	require.Equal(t, groupID, sh.listGroupIDs()["g"])
}

func TestRecoverGroupDoesNotCountAnUnconfirmedCopyAsAVoter(t *testing.T) {
	t.Parallel()
	sh, cluster := startFiveNodes(t)
	sh.run("group", "create", "g")
	sh.withInput("kept").run("append", "g")
	waitForReplicas(t, sh, "g")
	nodes := findReplicaNodes(sh, cluster, "g")
	lost, copied := nodes[0], nodes[1]
	devtest.KillNodes(t, lost)
	require.NoError(t, copied.Stop())
	require.NoError(t, exec.Command("cp", "-a", copied.Directory, copied.Directory+"-copy").Run())
	copied.Command[slices.Index(copied.Command, copied.Directory)] += "-copy"
	devtest.StartNodes(t, copied)
	sh.markLost(lost)

	require.Contains(t, sh.run("recover", "group", "--all", "--accept-data-loss"), "kept offsets [0, 1)")
	sh.withInput("next").run("append", "g", "--expected-offset", "1")
}

func TestRecoverMetaOnASlowDiskReturnsWithItsGroupsListed(t *testing.T) {
	t.Parallel()
	sh, cluster := startCluster(t, devcluster.Config{FaultLayer: true})
	sh.run("group", "create", "g")
	waitForReplicas(t, sh, "g")
	survivor := cluster.Nodes[0]
	devtest.KillNodes(t, cluster.Nodes[1:]...)
	delayWrites := faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationWrite}, PathPattern: "db/segment-*", Delay: 400 * time.Millisecond}
	require.NoError(t, survivor.SetDiskFaults(t.Context(), faultfs.Faults{Rules: []faultfs.Rule{delayWrites}}))
	sh.via(survivor).run("recover", "meta", "--accept-data-loss")
	require.Contains(t, sh.via(survivor).listGroupIDs(), "g")
}

func TestRecordsOfNodesThatReturnAfterARecoveryAreKept(t *testing.T) {
	t.Parallel()
	sh, cluster := startFiveNodes(t)
	sh.run("group", "create", "g")
	sh.withInput("kept").run("append", "g")
	waitForReplicas(t, sh, "g")
	formerID, nodes := sh.listGroupIDs()["g"], findReplicaNodes(sh, cluster, "g")
	returning, survivor := nodes[:2], nodes[2]
	require.NoError(t, survivor.Stop())
	sh.withInput("later").run("append", "g")
	devtest.KillNodes(t, returning...)
	devtest.StartNodes(t, survivor)
	sh.markLost(returning...)
	require.Contains(t, sh.run("recover", "group", "g", "--accept-data-loss"), "kept offsets [0, 1)")
	sh.withInput("other").run("append", "g")

	devtest.StartNodes(t, returning...)
	waitUntil(t, "the nodes have returned", func() bool { return sh.countLiveNodes() == len(cluster.Nodes) })
	displacedName := fmt.Sprint("g.displaced-", formerID)
	waitUntil(t, "the former group is retired", func() bool {
		preview, _, _ := sh.tryRun("recover", "group", displacedName)
		return strings.Contains(preview, "would keep offsets [0, 2)")
	})
	devtest.KillNodes(t, cluster.Nodes...)
	devtest.StartNodes(t, cluster.Nodes...)
	sh.run("recover", "group", "--all", "--accept-data-loss")
	require.Equal(t, "kept\nlater\n", sh.run("read", displacedName))
	require.Equal(t, "kept\nother\n", sh.run("read", "g"))
	sh.waitForVerify()
}

func TestMetaRecoveriesThatCannotReachEachOtherGetDifferentGenerations(t *testing.T) {
	t.Parallel()
	sh, cluster := startCluster(t, devcluster.Config{})
	sh.run("group", "create", "g")
	sh.withInput("kept").run("append", "g")
	waitForReplicas(t, sh, "g")
	sh.waitForVerify()
	devtest.KillNodes(t, cluster.Nodes...)
	var generations []uint64
	for _, node := range cluster.Nodes[:2] {
		devtest.StartNodes(t, node)
		generations = append(generations, runJSON[api.RecoverMetaResponse](sh.via(node), "recover", "meta", "--accept-data-loss").Generation)
		devtest.KillNodes(t, node)
	}
	require.NotEqual(t, generations[0], generations[1])

	devtest.StartNodes(t, cluster.Nodes...)
	for _, node := range cluster.Nodes {
		waitUntil(t, "all nodes report to one meta group", func() bool { return sh.via(node).countLiveNodes() == len(cluster.Nodes) })
	}
	require.Equal(t, slices.Max(generations), catalog.GetGeneration(runJSON[api.Route](sh, "group", "create", "new").GroupId))
	require.Equal(t, "kept\n", sh.run("read", "g"))
}
