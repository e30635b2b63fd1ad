package recovery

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
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestRecoverGroupWaitsForAStoppedFormerVoterAfterAChangeOfTheMetaLeader(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartFiveNodesWith(t, devcluster.Config{ExtraArgs: []string{"--dead-after", "4s"}})
	sh.Run("group", "create", "g")
	sh.WithInput("record").Run("append", "g")
	clitest.WaitForReplicas(t, sh, "g")
	formerVoter := clitest.FindReplicaNodes(sh, cluster, "g")[0]
	devtest.KillNodes(t, formerVoter)
	sh.AddNode(cluster)
	clitest.WaitUntil(t, "the group and the meta group have replaced the stopped voter", func() bool {
		_, stderr, _ := sh.TryRun("recover", "meta")
		voters := clitest.FindReplicaNodes(sh, cluster, "g")
		return strings.Contains(stderr, "5 of its 5 voters") && len(voters) == 3 && !slices.Contains(voters, formerVoter)
	})
	sh.Run("group", "create", "later") // Its commit follows that of the configuration of g.
	sh.Run("group", "delete", "later")
	clitest.WaitForReplicas(t, sh, "g")
	lost, running := clitest.FindReplicaNodes(sh, cluster, "g")[:2], clitest.ListRunningNodes(cluster)
	devtest.KillNodes(t, running...)
	running = slices.DeleteFunc(running, func(node *devcluster.Node) bool { return slices.Contains(lost, node) })
	devtest.StartNodes(t, running...)
	sh = sh.Via(running...)
	sh.MarkLost(lost...)

	sh.RequireFailure(fmt.Sprintf(`may still be running \(%s\)`, formerVoter.Address), "recover", "group", "g", "--accept-data-loss")
	devtest.StartNodes(t, formerVoter)
	clitest.WaitUntil(t, "the former voter has reported", func() bool { return sh.CountLiveNodes() == 4 })
	sh.Run("recover", "group", "g", "--accept-data-loss")
	require.Equal(t, "record\n", sh.Run("read", "g"))
}

// hasReplica also finds a replica that is catching up, which answers no client.
func hasReplica(sh clitest.Shell, node *devcluster.Node, groupID uint64) bool {
	connection, err := grpc.NewClient("passthrough:///"+node.Address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
	require.NoError(sh.T, err)
	defer connection.Close()
	peer := metapb.NewPeerClient(connection)
	identity, err := peer.Probe(sh.T.Context(), &metapb.ProbeRequest{})
	require.NoError(sh.T, err)
	recipient := &metapb.Recipient{ClusterId: identity.ClusterId, StoreId: identity.StoreId}
	response, err := peer.ListReplicas(sh.T.Context(), &metapb.ListReplicasRequest{Recipient: recipient, GroupId: groupID})
	require.NoError(sh.T, err)
	return len(response.Replicas) > 0 && len(response.Replicas[0].GetGroup().GetMembers()) > 0
}

// The stopped learner has the configuration of one voter, which does not show that the recovered group took writes later.
func TestRecoveryOfAnAdoptedGroupReportsTheRecordsOfItsPredecessorAsUnverified(t *testing.T) {
	devtest.RunInParallel(t)
	var formerID uint64
	sh, cluster, preview := startStoppedGroups(t, devcluster.Config{FaultLayer: true}, func(sh clitest.Shell) {
		sh.Run("group", "create", "g")
		sh.WithInput(clitest.GenerateData(1, clitest.SideloadedBytes)).Run("append", "g")
		sh.WithInput("dropped").Run("append", "g")
		clitest.WaitForReplicas(t, sh, "g")
		formerID = sh.ListGroupIDs()["g"]
	}, damagedTail{"g", 2, []string{"damaged-record", "last-record"}})
	others := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node *devcluster.Node) bool { return strings.Contains(preview, " from "+node.Address+";") })
	failWrites := faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationCreate}, PathPattern: "side/*", Error: faultfs.EIO}
	for _, node := range others {
		require.NoError(t, node.SetDiskFaults(t.Context(), faultfs.Faults{Rules: []faultfs.Rule{failWrites}}))
	}
	recovery, _ := sh.Start("recover", "group", "g", "--accept-data-loss", "--before-offset", "1")
	learnerIndex := -1
	clitest.WaitUntil(t, "a learner has its replica", func() bool {
		learnerIndex = slices.IndexFunc(others, func(node *devcluster.Node) bool {
			return hasReplica(sh, node, formerID+1)
		})
		return learnerIndex >= 0
	})
	learner := others[learnerIndex]
	require.NoError(t, learner.Stop())
	require.NoError(t, others[1-learnerIndex].SetDiskFaults(t.Context(), faultfs.Faults{}))
	sh.AddNode(cluster)
	clitest.WaitUntil(t, "the learner is lost", func() bool { _, _, err := sh.TryRun("node", "mark-lost", learner.Address); return err == nil })
	require.NoError(t, clitest.WaitForExit(t, recovery))
	sh.WithInput("acknowledged").Run("append", "g", "--expected-offset", "1")

	devtest.KillNodes(t, clitest.ListRunningNodes(cluster)...)
	devtest.StartNodes(t, learner)
	sh = sh.Via(learner)
	sh.Run("recover", "meta", "--accept-data-loss")
	preview, _, _ = sh.TryRun("recover", "group", "g", "--before-offset", "2")
	require.Regexp(t, `would keep offsets \[0, 2\).* offsets \[0, 2\) cannot be verified`, preview)
}

func TestCopyOfAnUnfinishedRecoveryDoesNotAnswerToTheName(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartFiveNodesWith(t, devcluster.Config{FaultLayer: true})
	sh.Run("group", "create", "g")
	sh.WithInput(clitest.GenerateData(1, clitest.SideloadedBytes)).Run("append", "g")
	clitest.WaitForReplicas(t, sh, "g")
	formerID, nodes := sh.ListGroupIDs()["g"], clitest.FindReplicaNodes(sh, cluster, "g")
	survivor := nodes[2]
	devtest.KillNodes(t, nodes[:2]...)
	sh.MarkLost(nodes[:2]...)
	stallCopy := faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationRead}, PathPattern: "side/*", Stall: true}
	require.NoError(t, survivor.SetDiskFaults(t.Context(), faultfs.Faults{Rules: []faultfs.Rule{stallCopy}}))
	sh.Start("recover", "group", "g", "--accept-data-loss")
	clitest.WaitUntil(t, "the survivor is fenced", func() bool { return strings.Contains(clitest.ReadFile(t, survivor.LogPath), "fenced a group") })
	time.Sleep(500 * time.Millisecond) // The request for the copy follows the fence.

	// Without a meta majority, the catalog cannot give the name to the copy.
	for _, node := range clitest.ListRunningNodes(cluster) {
		if node != survivor {
			require.NoError(t, node.Pause())
		}
	}
	require.NoError(t, survivor.SetDiskFaults(t.Context(), faultfs.Faults{}))
	clitest.WaitUntil(t, "the copy has its side file", func() bool {
		return len(clitest.ListFiles(t, survivor.Directory, "side", fmt.Sprintf("g%d-*.payload", formerID+1))) > 0
	})
	for deadline := time.Now().Add(time.Second); time.Now().Before(deadline); {
		require.Equal(t, formerID, clitest.GetReplicaStatus(t, survivor.Address, "g").GetGroupId())
	}
}
