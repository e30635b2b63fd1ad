package main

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
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// via returns a shell that is configured with these nodes only.
func (s shell) via(nodes ...*devcluster.Node) shell {
	s.addresses = nil
	for _, node := range nodes {
		s.addresses = append(s.addresses, node.Address)
	}
	return s
}

func listRunningNodes(cluster *devcluster.Cluster) []*devcluster.Node {
	return slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node *devcluster.Node) bool { return !node.IsRunning() })
}

// postRecord reports whether an append by name through node was acknowledged.
func postRecord(node *devcluster.Node, name, data string) bool {
	httpClient := http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: waitTimeout}
	response, err := httpClient.Post("http://"+node.Address+"/v1/groups/"+name+"/records", "", strings.NewReader(data))
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

// restartAndPost restarts nodes, and appends through each from the moment it
// listens. It requires that the group with that name has every acknowledged record.
func (s shell) restartAndPost(name string, nodes ...*devcluster.Node) {
	s.t.Helper()
	var posts sync.WaitGroup
	ctx, cancel := context.WithTimeout(s.t.Context(), waitTimeout)
	defer cancel()
	for _, node := range nodes {
		require.NoError(s.t, node.StartProcess())
		posts.Go(func() {
			assert.NoError(s.t, node.WaitUntilReady(ctx))
			for ctx.Err() == nil && !postRecord(node, name, "via "+node.Address) {
			}
		})
	}
	posts.Wait()
	for _, node := range nodes {
		require.Contains(s.t, s.run("read", name), "via "+node.Address)
	}
}

func TestGroupWhoseNameWasTakenReturnsUnderAnotherName(t *testing.T) {
	t.Parallel()
	sh, cluster := startFiveNodes(t)
	sh.run("group", "create", "g")
	sh.withInput("former").run("append", "g")
	waitForReplicas(t, sh, "g")
	logClient := devtest.NewClient(t, client.Config{Addresses: sh.addresses})
	ctx, cancel := context.WithTimeout(t.Context(), 2*waitTimeout)
	defer cancel()
	pinned, err := logClient.OpenGroup(ctx, "g")
	require.NoError(t, err)

	returning := findReplicaNodes(sh, cluster, "g")
	devtest.KillNodes(t, returning...)
	sh.run("recover", "meta", "--accept-data-loss")
	added := sh.addNode(cluster)
	waitUntil(t, "three nodes are live", func() bool { return sh.via(added).countLiveNodes() == 3 })
	sh.run("group", "create", "g")
	sh.withInput("listed").run("append", "g")

	sh.restartAndPost("g", returning...)
	_, err = pinned.Append(ctx, []byte("pinned"))
	require.Equal(t, api.Code_CODE_GROUP_NOT_FOUND, api.GetCode(err))
	for _, node := range returning {
		require.NotEqual(t, pinned.ID(), getReplicaStatus(t, node.Address, "g").GetGroupId())
	}
	displacedName := fmt.Sprint("g.displaced-", pinned.ID())
	require.Equal(t, pinned.ID(), sh.listGroupIDs()[displacedName])
	sh.withInput("renamed").run("append", displacedName)
	require.Equal(t, "former\nrenamed\n", sh.run("read", displacedName))
	sh.waitForVerify()
	// The nodes that report after the first one count as lost until then, so their replicas may have moved.
	holders := findReplicaNodes(sh, cluster, displacedName)
	holders = slices.DeleteFunc(holders, func(node *devcluster.Node) bool { return !slices.Contains(returning, node) })
	require.NotEmpty(t, holders)
	for _, node := range holders {
		require.Equal(t, displacedName, getReplicaStatus(t, node.Address, displacedName).GetGroup(), "node %s", node.Address)
	}
	backupDirectory := t.TempDir()
	sh.run("backup", backupDirectory)
	sh.run("restore", backupDirectory, displacedName, "--as", "copy")
	require.Equal(t, "former\nrenamed\n", sh.run("read", "copy"))

	// The nodes remember the loss of the name without the meta group.
	devtest.KillNodes(t, cluster.Nodes...)
	for _, node := range returning {
		devtest.StartNodes(t, node)
		if slices.Contains(holders, node) {
			require.Equal(t, pinned.ID(), getReplicaStatus(t, node.Address, displacedName).GetGroupId(), "node %s", node.Address)
		}
		require.NotEqual(t, pinned.ID(), getReplicaStatus(t, node.Address, "g").GetGroupId())
		devtest.KillNodes(t, node)
	}
}

func TestReturningMajorityOfReplacedGroupTakesNoWrites(t *testing.T) {
	t.Parallel()
	sh, cluster := startFiveNodes(t)
	sh.run("group", "create", "g")
	sh.withInput("kept").run("append", "g")
	waitForReplicas(t, sh, "g")
	returning := findReplicaNodes(sh, cluster, "g")[:2]
	devtest.KillNodes(t, returning...)
	sh.markLost(returning...)
	sh.run("recover", "group", "g", "--accept-data-loss")
	// A silent join address delays the first report beyond the former group's election.
	silent := listenSilently(t)
	for _, node := range returning {
		node.Command = append(node.Command, "--join", silent)
	}
	sh.restartAndPost("g", returning...)
}

func TestDeletedGroupStaysDeletedAfterMetaRecovery(t *testing.T) {
	t.Parallel()
	sh, cluster := startCluster(t, devcluster.Config{})
	sh.run("group", "create", "deleted", "kept")
	waitForReplicas(t, sh, "deleted")
	survivor, missing := cluster.Nodes[0], cluster.Nodes[2]
	devtest.KillNodes(t, missing)
	sh.run("group", "delete", "deleted")
	waitUntil(t, "the survivor has removed its replica", func() bool {
		return runJSON[struct {
			ReplicaCount int `json:"replica_count"`
		}](sh, "node", "status", survivor.Address).ReplicaCount == 2
	})
	devtest.KillNodes(t, cluster.Nodes[1])
	sh.run("recover", "meta", "--accept-data-loss")
	devtest.StartNodes(t, missing)
	waitUntil(t, "the node has returned", func() bool { return sh.countLiveNodes() == 2 })
	require.NotContains(t, sh.listGroupIDs(), "deleted")
	require.Contains(t, sh.listGroupIDs(), "kept")
	require.Nil(t, getReplicaStatus(t, missing.Address, "deleted"))
}

// listenSilently returns an address that accepts connections and never answers.
func listenSilently(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener.Addr().String()
}

// addNode starts an empty node at a new address, and does not wait for it.
func (s shell) addNode(cluster *devcluster.Cluster) *devcluster.Node {
	s.t.Helper()
	node, err := cluster.StartNode()
	require.NoError(s.t, err)
	return node
}

func TestLongPrefixDoesNotOmitADisplacedGroupWithoutAnError(t *testing.T) {
	t.Parallel()
	sh, cluster := startFiveNodes(t)
	prefix := strings.Repeat("a", 100)
	name := prefix + ".events"
	sh.run("group", "create", name)
	sh.withInput("former").run("append", name)
	waitForReplicas(t, sh, name)
	displacedName := fmt.Sprint(prefix[:96], ".displaced-", sh.listGroupIDs()[name])
	returning := findReplicaNodes(sh, cluster, name)
	devtest.KillNodes(t, returning...)
	sh.run("recover", "meta", "--accept-data-loss")
	added := sh.addNode(cluster)
	waitUntil(t, "three nodes are live", func() bool { return sh.via(added).countLiveNodes() == 3 })
	sh.run("group", "create", name)
	devtest.StartNodes(t, returning...)
	waitUntil(t, "the displaced group is listed", func() bool { return sh.listGroupIDs()[displacedName] != 0 })

	directory := t.TempDir()
	sh.requireFailure(displacedName+".*may have had the prefix", "group", "list", "--prefix", prefix)
	sh.requireFailure(displacedName+".*may have had the prefix", "verify", "--prefix", prefix)
	_, stderr, err := sh.tryRun("backup", directory, "--prefix", prefix)
	require.Error(t, err)
	require.Regexp(t, "partial: 1 groups were saved.*"+displacedName, stderr)
	require.Contains(t, sh.run("backup", directory, "--prefix", prefix[:96]), displacedName)
	sh.run("group", "delete", displacedName, "--force")
	require.Contains(t, sh.run("group", "list", "--prefix", prefix), name)
}
