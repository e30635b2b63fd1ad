package recovery

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestRecoverGroupKeepsStateAndExcludesFormerGroup(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartFiveNodes(t)
	sh.Run("group", "create", "g")
	payload := clitest.GenerateData(1, clitest.SideloadedBytes)
	sh.WithInput("0\n1\n2\n").Run("append", "g", "--lines")
	sh.WithInput(payload).Run("append", "g", "--key", "large")
	sh.WithInput("state").Run("snapshot", "put", "g", "--covers-before", "3")
	sh.Run("truncate", "g", "--before", "2")
	sh.Run("group", "fence", "g", "--epoch", "7")
	sh.Run("cursor", "set", "g", "reader", "3")
	clitest.WaitForReplicas(t, sh, "g")
	before, nodes := sh.GetGroupStatus("g"), clitest.FindReplicaNodes(sh, cluster, "g")
	logClient := devtest.NewClient(t, client.Config{Addresses: sh.Addresses})
	ctx, cancel := context.WithTimeout(t.Context(), clitest.WaitTimeout)
	defer cancel()
	pinned, err := logClient.OpenGroup(ctx, "g")
	require.NoError(t, err)

	devtest.KillNodes(t, nodes[0])
	sh.RequireFailure("needs no recovery: 2 of its 3 voters", "recover", "group", "g", "--accept-data-loss")
	devtest.KillNodes(t, nodes[1])
	stdout, stderr, err := sh.TryRun("recover", "group", "g")
	require.Error(t, err)
	require.Contains(t, stdout, "would keep offsets [2, 5) from "+nodes[2].Address, stderr)
	require.Contains(t, stderr, "nothing was changed")
	require.Equal(t, before.GroupId, sh.ListGroupIDs()["g"])

	sh.MarkLost(nodes[:2]...)
	require.Contains(t, sh.Run("recover", "group", "g", "--accept-data-loss"), "acknowledged records from offset 5 on may be lost")
	sh.RequireFailure("needs no recovery", "recover", "group", "g", "--accept-data-loss")
	after := sh.GetGroupStatus("g")
	require.Greater(t, after.GroupId, before.GroupId)
	require.Len(t, after.Replicas, 3)
	*after.SettingVersion += replica.ComputeVersionBase(before.GroupId) - replica.ComputeVersionBase(after.GroupId)
	after.GroupId, after.Leader, after.Replicas, after.Term = before.GroupId, before.Leader, before.Replicas, before.Term
	require.Equal(t, before.String(), after.String())
	require.True(t, clitest.RunJSON[api.AppendResponse](sh.WithInput(payload), "append", "g", "--key", "large", "--epoch", "7").Duplicate)
	sh.WithInput("new").Run("append", "g", "--epoch", "7", "--expected-offset", "5")

	devtest.StartNodes(t, nodes[:2]...)
	clitest.WaitUntil(t, "the former group's side files are removed", func() bool {
		return len(clitest.ListFiles(t, filepath.Dir(nodes[0].Directory), "node*", "side", fmt.Sprintf("g%d-*", before.GroupId))) == 0
	})
	_, err = pinned.GetStatus(ctx, client.ReadOptions{})
	require.Equal(t, api.Code_CODE_GROUP_NOT_FOUND, api.GetCode(err))
	sh.WaitForVerify()
	devtest.KillNodes(t, nodes[2])
	clitest.RequireSameBytes(t, "2"+payload+"statenew", sh.Run("read", "g", "--raw"))
}

func TestRecoverGroupStopsAtDamagedRecord(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartFiveNodes(t)
	sh.Run("group", "create", "g")
	sh.WithInput("first").Run("append", "g")
	sh.WithInput(clitest.GenerateData(1, clitest.SideloadedBytes)).Run("append", "g", "--key", "large")
	sh.WithInput("last").Run("append", "g")
	sh.Run("cursor", "set", "g", "reader", "3")
	clitest.WaitForReplicas(t, sh, "g")
	nodes := clitest.FindReplicaNodes(sh, cluster, "g")
	devtest.KillNodes(t, nodes[:2]...)
	path := clitest.ListFiles(t, nodes[2].Directory, "side", "*.payload")[0]
	require.NoError(t, os.WriteFile(path, []byte(clitest.GenerateData(2, clitest.SideloadedBytes)), 0o644))

	sh.MarkLost(nodes[:2]...)
	sh.RequireFailure("the record at offset 1 is damaged", "recover", "group", "g", "--accept-data-loss")
	require.Equal(t, "last\n", sh.Run("read", "g", "--consistency", "follower", "--from", "2"))
	sh.RequireFailure("it is live", "node", "mark-lost", nodes[2].Address)
	require.Equal(t, "lost", clitest.RunJSON[clitest.NodeOutput](sh, "node", "mark-lost", nodes[0].Address).State)
	require.Contains(t, sh.Run("recover", "group", "g", "--accept-data-loss", "--before-offset", "1"), "kept offsets [0, 1)")
	require.Equal(t, uint64(1), sh.GetGroupStatus("g").Cursors[0].Offset)
	sh.WithInput("other bytes").Run("append", "g", "--key", "large", "--expected-offset", "1")
	require.Equal(t, "first\nother bytes\n", sh.Run("read", "g"))
	clitest.WaitUntil(t, "the damaged file is removed", func() bool { return len(clitest.ListFiles(t, nodes[2].Directory, "side", "*")) == 0 })
}

func TestRecoverFromOneOfThreeNodes(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{})
	sh.Run("group", "create", "a", "b", "deleted")
	payload := clitest.GenerateData(1, clitest.SideloadedBytes)
	sh.WithInput(payload).Run("append", "a")
	sh.WithInput("small").Run("append", "b")
	before := sh.ListGroupIDs()
	sh.Run("group", "delete", "deleted")
	clitest.WaitForReplicas(t, sh, "a")
	clitest.WaitForReplicas(t, sh, "b")
	sh.RequireFailure("needs no recovery: 3 of its 3 voters", "recover", "meta", "--accept-data-loss")

	replaced := cluster.Nodes[1:]
	devtest.KillNodes(t, replaced...)
	sh.RequireFailure("nothing was changed", "recover", "meta")
	generation := clitest.RunJSON[api.RecoverMetaResponse](sh, "recover", "meta", "--accept-data-loss").Generation
	require.Positive(t, generation)
	sh.RequireFailure("needs no recovery", "recover", "meta", "--accept-data-loss")
	sh.RequireFailure("needs 3 live nodes", "recover", "group", "a", "--accept-data-loss")
	require.NoError(t, cluster.Nodes[0].Restart(t.Context()))
	require.Equal(t, map[string]uint64{"a": before["a"], "b": before["b"]}, sh.ListGroupIDs())

	for _, node := range replaced {
		require.NoError(t, node.Wipe())
	}
	devtest.StartNodes(t, replaced...)
	clitest.WaitUntil(t, "the new nodes are live", func() bool { return sh.CountLiveNodes() == 3 })
	require.Len(t, clitest.RunJSONLines[api.RecoverGroupResponse](sh, "recover", "group", "--all", "--accept-data-loss"), 2)
	require.Empty(t, sh.Run("recover", "group", "--all", "--accept-data-loss"))
	require.Greater(t, clitest.RunJSON[api.Route](sh, "group", "create", "deleted").GroupId, before["deleted"])
	sh.WaitForVerify()
	clitest.WaitUntil(t, "the meta group has 3 voters", func() bool {
		_, stderr, _ := sh.TryRun("recover", "meta")
		return strings.Contains(stderr, "3 of its 3 voters")
	})
	devtest.KillNodes(t, cluster.Nodes[0])
	clitest.RequireSameBytes(t, payload, sh.Run("read", "a", "--raw"))
	sh.WithInput("next").Run("append", "b", "--expected-offset", "1")
	sh.Run("group", "create", "c")
}

func TestFormerMetaMajorityRestarts(t *testing.T) {
	devtest.RunInParallel(t)
	checkReturnOfFormerMetaMajority(t, (*devcluster.Node).Kill, (*devcluster.Node).StartProcess)
}

func TestFormerMetaMajorityResumes(t *testing.T) {
	devtest.RunInParallel(t)
	checkReturnOfFormerMetaMajority(t, (*devcluster.Node).Pause, (*devcluster.Node).Resume)
}

func checkReturnOfFormerMetaMajority(t *testing.T, stopNode, startNode func(*devcluster.Node) error) {
	sh, cluster := clitest.StartFiveNodes(t)
	names := []string{"a", "b", "c", "d", "e", "f"}
	sh.Run(append([]string{"group", "create"}, names...)...)
	for _, name := range names {
		sh.WithInput(name).Run("append", name)
	}
	before := sh.ListGroupIDs()
	// Group a and a majority of the meta group are on the unreachable nodes.
	returning := clitest.FindReplicaNodes(sh, cluster, "a")
	reachable := clitest.Shell{T: t, Addresses: slices.Clone(sh.Addresses)}
	for _, node := range returning {
		require.NoError(t, stopNode(node))
		reachable.Addresses = slices.DeleteFunc(reachable.Addresses, func(address string) bool { return address == node.Address })
	}
	require.Len(t, clitest.RunJSON[api.RecoverMetaResponse](reachable, "recover", "meta", "--accept-data-loss").Unreachable, 3)
	require.NotContains(t, reachable.ListGroupIDs(), "a")

	for _, node := range returning {
		require.NoError(t, startNode(node))
	}
	clitest.WaitUntil(t, "all nodes report to the new meta group", func() bool { return reachable.CountLiveNodes() == len(cluster.Nodes) })
	before["new"] = clitest.RunJSON[api.Route](sh, "group", "create", "new").GroupId
	require.Greater(t, before["new"], before["f"])
	for _, address := range sh.Addresses {
		require.Equal(t, before, clitest.Shell{T: t, Addresses: []string{address}}.ListGroupIDs())
	}
	for _, name := range names {
		require.Equal(t, name+"\n", sh.Run("read", name))
	}
	sh.Run("group", "delete", "a")
	sh.RequireFailure("does not exist", "group", "status", "a")
	sh.WaitForVerify()
}

// recoverMetaOnReplacementNode returns a cluster with a new meta group, in which only node 0 has group g and its record "kept".
func recoverMetaOnReplacementNode(t *testing.T) (clitest.Shell, *devcluster.Cluster) {
	sh, cluster := clitest.StartCluster(t, devcluster.Config{})
	sh.Run("group", "create", "g")
	sh.WithInput("kept").Run("append", "g")
	clitest.WaitForReplicas(t, sh, "g")
	replaced := cluster.Nodes[1:]
	devtest.KillNodes(t, replaced...)
	for _, node := range replaced {
		require.NoError(t, node.Wipe())
	}
	devtest.StartNodes(t, replaced...)
	for _, node := range replaced {
		clitest.WaitUntil(t, "the node has joined", func() bool {
			_, stderr, _ := sh.TryRun("recover", "meta", "--addr", node.Address)
			return strings.Contains(stderr, "nothing was changed")
		})
	}
	sh.Run("recover", "meta", "--accept-data-loss", "--addr", replaced[0].Address)
	return sh, cluster
}

func TestRecoverMetaOnReplacementNode(t *testing.T) {
	devtest.RunInParallel(t)
	sh, _ := recoverMetaOnReplacementNode(t)
	sh.Run("recover", "group", "g", "--accept-data-loss")
	require.Equal(t, "kept\n", sh.Run("read", "g"))
	sh.WaitForVerify()
}
