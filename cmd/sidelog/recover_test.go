package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// waitForReplicas waits until every replica of the group has applied all its records.
func waitForReplicas(t *testing.T, sh shell, name string) {
	t.Helper()
	status := sh.getGroupStatus(name)
	for _, address := range status.Replicas {
		waitUntil(t, "the replica has caught up", func() bool {
			replica := getReplicaStatus(t, address, name)
			return replica.GetNextOffset() == status.NextOffset && replica.GetFirstOffset() == status.FirstOffset &&
				replica.GetEpoch() == status.Epoch && len(replica.GetCursors()) == len(status.Cursors)
		})
	}
}

// getReplicaStatus returns the status of the replica at address, or nil if there is none.
func getReplicaStatus(t *testing.T, address, name string) *api.GroupStatus {
	t.Helper()
	connection, err := grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
	require.NoError(t, err)
	defer connection.Close()
	ctx := metadata.AppendToOutgoingContext(t.Context(), api.RoutingKey, api.RoutingDirect)
	status, _ := api.NewLogClient(connection).GetGroup(ctx, &api.GetGroupRequest{Group: name, Consistency: api.Consistency_CONSISTENCY_FOLLOWER})
	return status
}

func (s shell) waitForVerify() {
	s.t.Helper()
	waitUntil(s.t, "verify passes", func() bool { _, _, err := s.tryRun("verify"); return err == nil })
}

func (s shell) listGroupIDs() map[string]uint64 {
	s.t.Helper()
	groupIDs := map[string]uint64{}
	for _, route := range runJSON[struct{ Groups []*api.Route }](s, "group", "list").Groups {
		groupIDs[route.Group] = route.GroupId
	}
	return groupIDs
}

func (s shell) countLiveNodes() int {
	s.t.Helper()
	return len(slices.DeleteFunc(runJSON[nodeList](s, "node", "list").Nodes, func(node nodeOutput) bool { return !node.Live }))
}

// findReplicaNodes returns the nodes of the group's replicas.
func findReplicaNodes(sh shell, cluster *devcluster.Cluster, name string) (nodes []*devcluster.Node) {
	for _, address := range sh.getGroupStatus(name).Replicas {
		nodes = append(nodes, cluster.FindNode(address))
	}
	return nodes
}

// startFiveNodes returns once the meta group survives the loss of any two nodes.
func startFiveNodes(t *testing.T) (shell, *devcluster.Cluster) {
	return startFiveNodesWith(t, devcluster.Config{})
}

func startFiveNodesWith(t *testing.T, config devcluster.Config) (shell, *devcluster.Cluster) {
	config.NodeCount = 5
	sh, cluster := startCluster(t, config)
	waitUntil(t, "the meta group has 5 voters", func() bool {
		_, stderr, _ := sh.tryRun("recover", "meta")
		return strings.Contains(stderr, "needs no recovery: 5 of its 5 voters")
	})
	return sh, cluster
}

func TestRecoverGroupKeepsStateAndExcludesFormerGroup(t *testing.T) {
	t.Parallel()
	sh, cluster := startFiveNodes(t)
	sh.run("group", "create", "g")
	payload := generateData(1, sideloadedBytes)
	sh.withInput("0\n1\n2\n").run("append", "g", "--lines")
	sh.withInput(payload).run("append", "g", "--key", "large")
	sh.withInput("state").run("snapshot", "put", "g", "--covers-before", "3")
	sh.run("truncate", "g", "--before", "2")
	sh.run("group", "fence", "g", "--epoch", "7")
	sh.run("cursor", "set", "g", "reader", "3")
	waitForReplicas(t, sh, "g")
	before, nodes := sh.getGroupStatus("g"), findReplicaNodes(sh, cluster, "g")
	logClient := devtest.NewClient(t, client.Config{Addresses: sh.addresses})
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	pinned, err := logClient.OpenGroup(ctx, "g")
	require.NoError(t, err)

	devtest.KillNodes(t, nodes[0])
	sh.requireFailure("needs no recovery: 2 of its 3 voters", "recover", "group", "g", "--accept-data-loss")
	devtest.KillNodes(t, nodes[1])
	stdout, stderr, err := sh.tryRun("recover", "group", "g")
	require.Error(t, err)
	require.Contains(t, stdout, "would keep offsets [2, 5) from "+nodes[2].Address, stderr)
	require.Contains(t, stderr, "nothing was changed")
	require.Equal(t, before.GroupId, sh.listGroupIDs()["g"])

	sh.markLost(nodes[:2]...)
	require.Contains(t, sh.run("recover", "group", "g", "--accept-data-loss"), "acknowledged records from offset 5 on may be lost")
	sh.requireFailure("needs no recovery", "recover", "group", "g", "--accept-data-loss")
	after := sh.getGroupStatus("g")
	require.Greater(t, after.GroupId, before.GroupId)
	require.Len(t, after.Replicas, 3)
	*after.SettingVersion += replica.ComputeVersionBase(before.GroupId) - replica.ComputeVersionBase(after.GroupId)
	after.GroupId, after.Leader, after.Replicas, after.Term = before.GroupId, before.Leader, before.Replicas, before.Term
	require.Equal(t, before.String(), after.String())
	require.True(t, runJSON[api.AppendResponse](sh.withInput(payload), "append", "g", "--key", "large", "--epoch", "7").Duplicate)
	sh.withInput("new").run("append", "g", "--epoch", "7", "--expected-offset", "5")

	devtest.StartNodes(t, nodes[:2]...)
	waitUntil(t, "the former group's side files are removed", func() bool {
		return len(listFiles(t, filepath.Dir(nodes[0].Directory), "node*", "side", fmt.Sprintf("g%d-*", before.GroupId))) == 0
	})
	_, err = pinned.GetStatus(ctx, client.ReadOptions{})
	require.Equal(t, api.Code_CODE_GROUP_NOT_FOUND, api.GetCode(err))
	sh.waitForVerify()
	devtest.KillNodes(t, nodes[2])
	requireSameBytes(t, "2"+payload+"statenew", sh.run("read", "g", "--raw"))
}

func TestRecoverGroupStopsAtDamagedRecord(t *testing.T) {
	t.Parallel()
	sh, cluster := startFiveNodes(t)
	sh.run("group", "create", "g")
	sh.withInput("first").run("append", "g")
	sh.withInput(generateData(1, sideloadedBytes)).run("append", "g", "--key", "large")
	sh.withInput("last").run("append", "g")
	sh.run("cursor", "set", "g", "reader", "3")
	waitForReplicas(t, sh, "g")
	nodes := findReplicaNodes(sh, cluster, "g")
	devtest.KillNodes(t, nodes[:2]...)
	path := listFiles(t, nodes[2].Directory, "side", "*.payload")[0]
	require.NoError(t, os.WriteFile(path, []byte(generateData(2, sideloadedBytes)), 0o644))

	sh.markLost(nodes[:2]...)
	sh.requireFailure("the record at offset 1 is damaged", "recover", "group", "g", "--accept-data-loss")
	require.Equal(t, "last\n", sh.run("read", "g", "--consistency", "follower", "--from", "2"))
	sh.requireFailure("it is live", "node", "mark-lost", nodes[2].Address)
	require.Equal(t, "lost", runJSON[nodeOutput](sh, "node", "mark-lost", nodes[0].Address).State)
	require.Contains(t, sh.run("recover", "group", "g", "--accept-data-loss", "--before-offset", "1"), "kept offsets [0, 1)")
	require.Equal(t, uint64(1), sh.getGroupStatus("g").Cursors[0].Offset)
	sh.withInput("other bytes").run("append", "g", "--key", "large", "--expected-offset", "1")
	require.Equal(t, "first\nother bytes\n", sh.run("read", "g"))
	waitUntil(t, "the damaged file is removed", func() bool { return len(listFiles(t, nodes[2].Directory, "side", "*")) == 0 })
}

func TestRecoverFromOneOfThreeNodes(t *testing.T) {
	t.Parallel()
	sh, cluster := startCluster(t, devcluster.Config{})
	sh.run("group", "create", "a", "b", "deleted")
	payload := generateData(1, sideloadedBytes)
	sh.withInput(payload).run("append", "a")
	sh.withInput("small").run("append", "b")
	before := sh.listGroupIDs()
	sh.run("group", "delete", "deleted")
	waitForReplicas(t, sh, "a")
	waitForReplicas(t, sh, "b")
	sh.requireFailure("needs no recovery: 3 of its 3 voters", "recover", "meta", "--accept-data-loss")

	replaced := cluster.Nodes[1:]
	devtest.KillNodes(t, replaced...)
	sh.requireFailure("nothing was changed", "recover", "meta")
	generation := runJSON[api.RecoverMetaResponse](sh, "recover", "meta", "--accept-data-loss").Generation
	require.Positive(t, generation)
	sh.requireFailure("needs no recovery", "recover", "meta", "--accept-data-loss")
	sh.requireFailure("needs 3 live nodes", "recover", "group", "a", "--accept-data-loss")
	require.NoError(t, cluster.Nodes[0].Restart(t.Context()))
	require.Equal(t, map[string]uint64{"a": before["a"], "b": before["b"]}, sh.listGroupIDs())

	for _, node := range replaced {
		require.NoError(t, node.Wipe())
	}
	devtest.StartNodes(t, replaced...)
	waitUntil(t, "the new nodes are live", func() bool { return sh.countLiveNodes() == 3 })
	require.Len(t, runJSONLines[api.RecoverGroupResponse](sh, "recover", "group", "--all", "--accept-data-loss"), 2)
	require.Empty(t, sh.run("recover", "group", "--all", "--accept-data-loss"))
	require.Greater(t, runJSON[api.Route](sh, "group", "create", "deleted").GroupId, before["deleted"])
	sh.waitForVerify()
	waitUntil(t, "the meta group has 3 voters", func() bool {
		_, stderr, _ := sh.tryRun("recover", "meta")
		return strings.Contains(stderr, "3 of its 3 voters")
	})
	devtest.KillNodes(t, cluster.Nodes[0])
	requireSameBytes(t, payload, sh.run("read", "a", "--raw"))
	sh.withInput("next").run("append", "b", "--expected-offset", "1")
	sh.run("group", "create", "c")
}

func TestFormerMetaMajorityRestarts(t *testing.T) {
	t.Parallel()
	checkReturnOfFormerMetaMajority(t, (*devcluster.Node).Kill, (*devcluster.Node).StartProcess)
}

func TestFormerMetaMajorityResumes(t *testing.T) {
	t.Parallel()
	checkReturnOfFormerMetaMajority(t, (*devcluster.Node).Pause, (*devcluster.Node).Resume)
}

func checkReturnOfFormerMetaMajority(t *testing.T, stopNode, startNode func(*devcluster.Node) error) {
	sh, cluster := startFiveNodes(t)
	names := []string{"a", "b", "c", "d", "e", "f"}
	sh.run(append([]string{"group", "create"}, names...)...)
	for _, name := range names {
		sh.withInput(name).run("append", name)
	}
	before := sh.listGroupIDs()
	// Group a and a majority of the meta group are on the unreachable nodes.
	returning := findReplicaNodes(sh, cluster, "a")
	reachable := shell{t: t, addresses: slices.Clone(sh.addresses)}
	for _, node := range returning {
		require.NoError(t, stopNode(node))
		reachable.addresses = slices.DeleteFunc(reachable.addresses, func(address string) bool { return address == node.Address })
	}
	require.Len(t, runJSON[api.RecoverMetaResponse](reachable, "recover", "meta", "--accept-data-loss").Unreachable, 3)
	require.NotContains(t, reachable.listGroupIDs(), "a")

	for _, node := range returning {
		require.NoError(t, startNode(node))
	}
	waitUntil(t, "all nodes report to the new meta group", func() bool { return reachable.countLiveNodes() == len(cluster.Nodes) })
	before["new"] = runJSON[api.Route](sh, "group", "create", "new").GroupId
	require.Greater(t, before["new"], before["f"])
	for _, address := range sh.addresses {
		require.Equal(t, before, shell{t: t, addresses: []string{address}}.listGroupIDs())
	}
	for _, name := range names {
		require.Equal(t, name+"\n", sh.run("read", name))
	}
	sh.run("group", "delete", "a")
	sh.requireFailure("does not exist", "group", "status", "a")
	sh.waitForVerify()
}

// recoverMetaOnReplacementNode returns a cluster with a new meta group, in which only node 0 has group g and its record "kept".
func recoverMetaOnReplacementNode(t *testing.T) (shell, *devcluster.Cluster) {
	sh, cluster := startCluster(t, devcluster.Config{})
	sh.run("group", "create", "g")
	sh.withInput("kept").run("append", "g")
	waitForReplicas(t, sh, "g")
	replaced := cluster.Nodes[1:]
	devtest.KillNodes(t, replaced...)
	for _, node := range replaced {
		require.NoError(t, node.Wipe())
	}
	devtest.StartNodes(t, replaced...)
	for _, node := range replaced {
		waitUntil(t, "the node has joined", func() bool {
			_, stderr, _ := sh.tryRun("recover", "meta", "--addr", node.Address)
			return strings.Contains(stderr, "nothing was changed")
		})
	}
	sh.run("recover", "meta", "--accept-data-loss", "--addr", replaced[0].Address)
	return sh, cluster
}

func TestRecoverMetaOnReplacementNode(t *testing.T) {
	t.Parallel()
	sh, _ := recoverMetaOnReplacementNode(t)
	sh.run("recover", "group", "g", "--accept-data-loss")
	require.Equal(t, "kept\n", sh.run("read", "g"))
	sh.waitForVerify()
}
