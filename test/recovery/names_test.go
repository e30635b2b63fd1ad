package recovery

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// postRecord reports whether an append by name through node was acknowledged.
func postRecord(node *devcluster.Node, name, data string) bool {
	httpClient := http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: clitest.WaitTimeout}
	response, err := httpClient.Post("http://"+node.Address+"/v1/groups/"+name+"/records", "", strings.NewReader(data))
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

// restartAndPost restarts nodes, and appends through each from the moment it
// listens. It requires that the group with that name has every acknowledged record.
func restartAndPost(sh clitest.Shell, name string, nodes ...*devcluster.Node) {
	sh.T.Helper()
	var posts sync.WaitGroup
	ctx, cancel := context.WithTimeout(sh.T.Context(), clitest.WaitTimeout)
	defer cancel()
	for _, node := range nodes {
		require.NoError(sh.T, node.StartProcess())
		posts.Go(func() {
			assert.NoError(sh.T, node.WaitUntilReady(ctx))
			for ctx.Err() == nil && !postRecord(node, name, "via "+node.Address) {
			}
		})
	}
	posts.Wait()
	for _, node := range nodes {
		require.Contains(sh.T, sh.Run("read", name), "via "+node.Address)
	}
}

func TestGroupWhoseNameWasTakenReturnsUnderAnotherName(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartFiveNodes(t)
	sh.Run("group", "create", "g")
	sh.WithInput("former").Run("append", "g")
	clitest.WaitForReplicas(t, sh, "g")
	logClient := devtest.NewClient(t, client.Config{Addresses: sh.Addresses})
	ctx, cancel := context.WithTimeout(t.Context(), 2*clitest.WaitTimeout)
	defer cancel()
	pinned, err := logClient.OpenGroup(ctx, "g")
	require.NoError(t, err)

	returning := clitest.FindReplicaNodes(sh, cluster, "g")
	devtest.KillNodes(t, returning...)
	sh.Run("recover", "meta", "--accept-data-loss")
	added := sh.AddNode(cluster)
	clitest.WaitUntil(t, "three nodes are live", func() bool { return sh.Via(added).CountLiveNodes() == 3 })
	sh.Run("group", "create", "g")
	sh.WithInput("listed").Run("append", "g")

	restartAndPost(sh, "g", returning...)
	_, err = pinned.Append(ctx, []byte("pinned"))
	require.Equal(t, api.Code_CODE_GROUP_NOT_FOUND, api.GetCode(err))
	for _, node := range returning {
		require.NotEqual(t, pinned.ID(), clitest.GetReplicaStatus(t, node.Address, "g").GetGroupId())
	}
	displacedName := fmt.Sprint("g.displaced-", pinned.ID())
	require.Equal(t, pinned.ID(), sh.ListGroupIDs()[displacedName])
	sh.WithInput("renamed").Run("append", displacedName)
	require.Equal(t, "former\nrenamed\n", sh.Run("read", displacedName))
	sh.WaitForVerify()
	// The nodes that report after the first one count as lost until then, so their replicas may move at any time.
	formerHolders := map[string]bool{}
	checkReplicaName := func(node *devcluster.Node) {
		if status := clitest.GetReplicaStatus(t, node.Address, displacedName); status == nil {
			formerHolders[node.Address] = true
		} else {
			require.Equal(t, displacedName, status.Group, "node %s", node.Address)
			require.Equal(t, pinned.ID(), status.GroupId, "node %s", node.Address)
		}
	}
	for _, node := range returning {
		checkReplicaName(node)
	}
	backupDirectory := t.TempDir()
	sh.Run("backup", backupDirectory)
	sh.Run("restore", backupDirectory, displacedName, "--as", "copy")
	require.Equal(t, "former\nrenamed\n", sh.Run("read", "copy"))

	// The nodes remember the loss of the name without the meta group.
	devtest.KillNodes(t, cluster.Nodes...)
	for _, node := range returning {
		devtest.StartNodes(t, node)
		checkReplicaName(node)
		require.NotEqual(t, pinned.ID(), clitest.GetReplicaStatus(t, node.Address, "g").GetGroupId())
		devtest.KillNodes(t, node)
	}
	require.Less(t, len(formerHolders), len(returning))
	if len(formerHolders) > 0 {
		devtest.StartNodes(t, cluster.Nodes...)
		clitest.WaitUntil(t, "each node that did not serve the displaced name is no voter", func() bool {
			return !slices.ContainsFunc(sh.GetGroupStatus(displacedName).Replicas, func(address string) bool { return formerHolders[address] })
		})
	}
}

func TestReturningMajorityOfReplacedGroupTakesNoWrites(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartFiveNodes(t)
	sh.Run("group", "create", "g")
	sh.WithInput("kept").Run("append", "g")
	clitest.WaitForReplicas(t, sh, "g")
	returning := clitest.FindReplicaNodes(sh, cluster, "g")[:2]
	devtest.KillNodes(t, returning...)
	sh.MarkLost(returning...)
	sh.Run("recover", "group", "g", "--accept-data-loss")
	// A silent join address delays the first report beyond the former group's election.
	silent := listenSilently(t)
	for _, node := range returning {
		node.Command = append(node.Command, "--join", silent)
	}
	restartAndPost(sh, "g", returning...)
}

func TestDeletedGroupStaysDeletedAfterMetaRecovery(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{})
	sh.Run("group", "create", "deleted", "kept")
	clitest.WaitForReplicas(t, sh, "deleted")
	survivor, missing := cluster.Nodes[0], cluster.Nodes[2]
	devtest.KillNodes(t, missing)
	sh.Run("group", "delete", "deleted")
	clitest.WaitUntil(t, "the survivor has removed its replica", func() bool {
		return clitest.RunJSON[struct {
			ReplicaCount int `json:"replica_count"`
		}](sh, "node", "status", survivor.Address).ReplicaCount == 2
	})
	devtest.KillNodes(t, cluster.Nodes[1])
	sh.Run("recover", "meta", "--accept-data-loss")
	devtest.StartNodes(t, missing)
	clitest.WaitUntil(t, "the node has returned", func() bool { return sh.CountLiveNodes() == 2 })
	require.NotContains(t, sh.ListGroupIDs(), "deleted")
	require.Contains(t, sh.ListGroupIDs(), "kept")
	require.Nil(t, clitest.GetReplicaStatus(t, missing.Address, "deleted"))
}

// listenSilently returns an address that accepts connections and never answers.
func listenSilently(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener.Addr().String()
}

func TestLongPrefixDoesNotOmitADisplacedGroupWithoutAnError(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartFiveNodes(t)
	prefix := strings.Repeat("a", 100)
	name := prefix + ".events"
	sh.Run("group", "create", name)
	sh.WithInput("former").Run("append", name)
	clitest.WaitForReplicas(t, sh, name)
	displacedName := fmt.Sprint(prefix[:96], ".displaced-", sh.ListGroupIDs()[name])
	returning := clitest.FindReplicaNodes(sh, cluster, name)
	devtest.KillNodes(t, returning...)
	sh.Run("recover", "meta", "--accept-data-loss")
	added := sh.AddNode(cluster)
	clitest.WaitUntil(t, "three nodes are live", func() bool { return sh.Via(added).CountLiveNodes() == 3 })
	sh.Run("group", "create", name)
	devtest.StartNodes(t, returning...)
	clitest.WaitUntil(t, "the displaced group is listed", func() bool { return sh.ListGroupIDs()[displacedName] != 0 })

	directory := t.TempDir()
	sh.RequireFailure(displacedName+".*may have had the prefix", "group", "list", "--prefix", prefix)
	sh.RequireFailure(displacedName+".*may have had the prefix", "verify", "--prefix", prefix)
	_, stderr, err := sh.TryRun("backup", directory, "--prefix", prefix)
	require.Error(t, err)
	require.Regexp(t, "partial: 1 groups were saved.*"+displacedName, stderr)
	require.Contains(t, sh.Run("backup", directory, "--prefix", prefix[:96]), displacedName)
	sh.Run("group", "delete", displacedName, "--force")
	require.Contains(t, sh.Run("group", "list", "--prefix", prefix), name)
}
