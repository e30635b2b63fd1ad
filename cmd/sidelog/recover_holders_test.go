package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/milvale/sidelog/internal/placement/metapb"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestRecoverGroupWaitsForAStoppedFormerVoterAfterAChangeOfTheMetaLeader(t *testing.T) {
	t.Parallel()
	sh, cluster := startFiveNodesWith(t, devcluster.Config{ExtraArgs: []string{"--dead-after", "4s"}})
	sh.run("group", "create", "g")
	sh.withInput("record").run("append", "g")
	waitForReplicas(t, sh, "g")
	formerVoter := findReplicaNodes(sh, cluster, "g")[0]
	devtest.KillNodes(t, formerVoter)
	sh.addNode(cluster)
	waitUntil(t, "the group and the meta group have replaced the stopped voter", func() bool {
		_, stderr, _ := sh.tryRun("recover", "meta")
		voters := findReplicaNodes(sh, cluster, "g")
		return strings.Contains(stderr, "5 of its 5 voters") && len(voters) == 3 && !slices.Contains(voters, formerVoter)
	})
	sh.run("group", "create", "later") // Its commit follows that of the configuration of g.
	sh.run("group", "delete", "later")
	waitForReplicas(t, sh, "g")
	lost, running := findReplicaNodes(sh, cluster, "g")[:2], listRunningNodes(cluster)
	devtest.KillNodes(t, running...)
	running = slices.DeleteFunc(running, func(node *devcluster.Node) bool { return slices.Contains(lost, node) })
	devtest.StartNodes(t, running...)
	sh = sh.via(running...)
	sh.markLost(lost...)

	sh.requireFailure(fmt.Sprintf(`may still be running \(%s\)`, formerVoter.Address), "recover", "group", "g", "--accept-data-loss")
	devtest.StartNodes(t, formerVoter)
	waitUntil(t, "the former voter has reported", func() bool { return sh.countLiveNodes() == 4 })
	sh.run("recover", "group", "g", "--accept-data-loss")
	require.Equal(t, "record\n", sh.run("read", "g"))
}

// hasReplica also finds a replica that is catching up, which answers no client.
func hasReplica(sh shell, node *devcluster.Node, groupID uint64) bool {
	connection, err := grpc.NewClient("passthrough:///"+node.Address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
	require.NoError(sh.t, err)
	defer connection.Close()
	peer := metapb.NewPeerClient(connection)
	identity, err := peer.Probe(sh.t.Context(), &metapb.ProbeRequest{})
	require.NoError(sh.t, err)
	recipient := &metapb.Recipient{ClusterId: identity.ClusterId, StoreId: identity.StoreId}
	response, err := peer.ListReplicas(sh.t.Context(), &metapb.ListReplicasRequest{Recipient: recipient, GroupId: groupID})
	require.NoError(sh.t, err)
	return len(response.Replicas) > 0 && len(response.Replicas[0].GetGroup().GetMembers()) > 0
}

// The stopped learner has the configuration of one voter, which does not show that the recovered group took writes later.
func TestRecoveryOfAnAdoptedGroupReportsTheRecordsOfItsPredecessorAsUnverified(t *testing.T) {
	t.Parallel()
	var formerID uint64
	sh, cluster, preview := startStoppedGroups(t, devcluster.Config{FaultLayer: true}, func(sh shell) {
		sh.run("group", "create", "g")
		sh.withInput(generateData(1, sideloadedBytes)).run("append", "g")
		sh.withInput("dropped").run("append", "g")
		waitForReplicas(t, sh, "g")
		formerID = sh.listGroupIDs()["g"]
	}, damagedTail{"g", 2, []string{"damaged-record", "last-record"}})
	others := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node *devcluster.Node) bool { return strings.Contains(preview, " from "+node.Address+";") })
	failWrites := faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationCreate}, PathPattern: "side/*", Error: faultfs.EIO}
	for _, node := range others {
		require.NoError(t, node.SetDiskFaults(t.Context(), faultfs.Faults{Rules: []faultfs.Rule{failWrites}}))
	}
	recovery, _ := sh.start("recover", "group", "g", "--accept-data-loss", "--before-offset", "1")
	learnerIndex := -1
	waitUntil(t, "a learner has its replica", func() bool {
		learnerIndex = slices.IndexFunc(others, func(node *devcluster.Node) bool {
			return hasReplica(sh, node, formerID+1)
		})
		return learnerIndex >= 0
	})
	learner := others[learnerIndex]
	require.NoError(t, learner.Stop())
	require.NoError(t, others[1-learnerIndex].SetDiskFaults(t.Context(), faultfs.Faults{}))
	sh.addNode(cluster)
	waitUntil(t, "the learner is lost", func() bool { _, _, err := sh.tryRun("node", "mark-lost", learner.Address); return err == nil })
	require.NoError(t, waitForExit(t, recovery))
	sh.withInput("acknowledged").run("append", "g", "--expected-offset", "1")

	devtest.KillNodes(t, listRunningNodes(cluster)...)
	devtest.StartNodes(t, learner)
	sh = sh.via(learner)
	sh.run("recover", "meta", "--accept-data-loss")
	preview, _, _ = sh.tryRun("recover", "group", "g", "--before-offset", "2")
	require.Regexp(t, `would keep offsets \[0, 2\).* offsets \[0, 2\) cannot be verified`, preview)
}

func TestCopyOfAnUnfinishedRecoveryDoesNotAnswerToTheName(t *testing.T) {
	t.Parallel()
	sh, cluster := startFiveNodesWith(t, devcluster.Config{FaultLayer: true})
	sh.run("group", "create", "g")
	sh.withInput(generateData(1, sideloadedBytes)).run("append", "g")
	waitForReplicas(t, sh, "g")
	formerID, nodes := sh.listGroupIDs()["g"], findReplicaNodes(sh, cluster, "g")
	survivor := nodes[2]
	devtest.KillNodes(t, nodes[:2]...)
	sh.markLost(nodes[:2]...)
	stallCopy := faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationRead}, PathPattern: "side/*", Stall: true}
	require.NoError(t, survivor.SetDiskFaults(t.Context(), faultfs.Faults{Rules: []faultfs.Rule{stallCopy}}))
	sh.start("recover", "group", "g", "--accept-data-loss")
	waitUntil(t, "the survivor is fenced", func() bool { return strings.Contains(readFile(t, survivor.LogPath), "fenced a group") })
	time.Sleep(500 * time.Millisecond) // The request for the copy follows the fence.

	// Without a meta majority, the catalog cannot give the name to the copy.
	for _, node := range listRunningNodes(cluster) {
		if node != survivor {
			require.NoError(t, node.Pause())
		}
	}
	require.NoError(t, survivor.SetDiskFaults(t.Context(), faultfs.Faults{}))
	waitUntil(t, "the copy has its side file", func() bool {
		return len(listFiles(t, survivor.Directory, "side", fmt.Sprintf("g%d-*.payload", formerID+1))) > 0
	})
	for deadline := time.Now().Add(time.Second); time.Now().Before(deadline); {
		require.Equal(t, formerID, getReplicaStatus(t, survivor.Address, "g").GetGroupId())
	}
}
