package clitest

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// StartFiveNodes returns once the meta group survives the loss of any two nodes.
func StartFiveNodes(t *testing.T) (Shell, *devcluster.Cluster) {
	return StartFiveNodesWith(t, devcluster.Config{})
}

// StartFiveNodesWith is StartFiveNodes with further settings.
func StartFiveNodesWith(t *testing.T, config devcluster.Config) (Shell, *devcluster.Cluster) {
	config.NodeCount = 5
	sh, cluster := StartCluster(t, config)
	WaitUntil(t, "the meta group has 5 voters", func() bool {
		_, stderr, _ := sh.TryRun("recover", "meta")
		return strings.Contains(stderr, "needs no recovery: 5 of its 5 voters")
	})
	return sh, cluster
}

// AddNode starts an empty node at a new address, and does not wait for it.
func (s Shell) AddNode(cluster *devcluster.Cluster) *devcluster.Node {
	s.T.Helper()
	node, err := cluster.StartNode()
	require.NoError(s.T, err)
	return node
}

// ReplaceWithEmptyNodes restarts the nodes without their data.
func ReplaceWithEmptyNodes(t *testing.T, nodes ...*devcluster.Node) {
	t.Helper()
	devtest.KillNodes(t, nodes...)
	for _, node := range nodes {
		require.NoError(t, node.Wipe())
	}
	devtest.StartNodes(t, nodes...)
}

// MarkLost runs `node mark-lost` for each node in turn.
func (s Shell) MarkLost(nodes ...*devcluster.Node) {
	s.T.Helper()
	for _, node := range nodes {
		s.Run("node", "mark-lost", node.Address)
	}
}

// ListRunningNodes returns the nodes whose process has not exited.
func ListRunningNodes(cluster *devcluster.Cluster) []*devcluster.Node {
	return slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node *devcluster.Node) bool { return !node.IsRunning() })
}

// FindMetaFollower returns the first running node that does not lead the meta group.
func (s Shell) FindMetaFollower(cluster *devcluster.Cluster) *devcluster.Node {
	s.T.Helper()
	leader := RunJSON[struct {
		Address string `json:"meta_leader"`
	}](s, "status")
	return cluster.Nodes[slices.IndexFunc(cluster.Nodes, func(node *devcluster.Node) bool { return node.IsRunning() && node.Address != leader.Address })]
}

// FindReplicaNodes returns the nodes of the group's replicas.
func FindReplicaNodes(sh Shell, cluster *devcluster.Cluster, name string) (nodes []*devcluster.Node) {
	for _, address := range sh.GetGroupStatus(name).Replicas {
		nodes = append(nodes, cluster.FindNode(address))
	}
	return nodes
}

// CountLiveNodes counts the nodes that `node list` shows as live.
func (s Shell) CountLiveNodes() int {
	s.T.Helper()
	return len(slices.DeleteFunc(RunJSON[NodeList](s, "node", "list").Nodes, func(node NodeOutput) bool { return !node.Live }))
}

// WaitForMetaVoters waits until the meta group has a voter on each of five nodes.
func WaitForMetaVoters(sh Shell, groupCount uint64) {
	logClient := devtest.NewClient(sh.T, client.Config{Addresses: sh.Addresses})
	WaitUntil(sh.T, "the meta group has 5 healthy voters", func() bool {
		status, err := logClient.GetClusterStatus(sh.T.Context())
		require.NoError(sh.T, err)
		var replicaCount uint64
		for _, node := range status.Nodes {
			replicaCount += node.ReplicaCount
		}
		return replicaCount >= 3*groupCount+5 && !status.MetaGroup.GetUnderReplicated()
	})
}

// WaitForReplication is the manual's step between two changes.
func (s Shell) WaitForReplication(liveCount int) {
	s.T.Helper()
	WaitUntil(s.T, "no group is under-replicated", func() bool {
		return s.CountLiveNodes() == liveCount && strings.Contains(s.Run("status"), "(0 under-replicated")
	})
	s.WaitForVerify()
}

// WaitForVerify repeats `verify` until it passes.
func (s Shell) WaitForVerify() {
	s.T.Helper()
	WaitUntil(s.T, "verify passes", func() bool { _, _, err := s.TryRun("verify"); return err == nil })
}

// WaitForReplicas waits until every replica of the group has applied all its records.
func WaitForReplicas(t *testing.T, sh Shell, name string) {
	t.Helper()
	status := sh.GetGroupStatus(name)
	for _, address := range status.Replicas {
		WaitUntil(t, "the replica has caught up", func() bool {
			replica := GetReplicaStatus(t, address, name)
			return replica.GetNextOffset() == status.NextOffset && replica.GetFirstOffset() == status.FirstOffset &&
				replica.GetEpoch() == status.Epoch && len(replica.GetCursors()) == len(status.Cursors)
		})
	}
}

// GetReplicaStatus returns the status of the replica at address, or nil if there is none.
func GetReplicaStatus(t *testing.T, address, name string) *api.GroupStatus {
	t.Helper()
	connection, err := grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
	require.NoError(t, err)
	defer connection.Close()
	ctx := metadata.AppendToOutgoingContext(t.Context(), api.RoutingKey, api.RoutingDirect)
	status, _ := api.NewLogClient(connection).GetGroup(ctx, &api.GetGroupRequest{Group: name, Consistency: api.Consistency_CONSISTENCY_FOLLOWER})
	return status
}

// ListGroupIDs returns each group's ID by name.
func (s Shell) ListGroupIDs() map[string]uint64 {
	s.T.Helper()
	groupIDs := map[string]uint64{}
	for _, route := range RunJSON[struct{ Groups []*api.Route }](s, "group", "list").Groups {
		groupIDs[route.Group] = route.GroupId
	}
	return groupIDs
}

// FetchBody returns the body of a GET request, which must succeed.
func FetchBody(t *testing.T, address, path string) string {
	t.Helper()
	statusCode, body := sendGet(t, address, path)
	require.Equal(t, http.StatusOK, statusCode, body)
	return body
}

// FetchText returns the body of a GET request, whatever its status code.
func FetchText(t *testing.T, node *devcluster.Node, path string) string {
	t.Helper()
	_, body := sendGet(t, node.Address, path)
	return body
}

func sendGet(t *testing.T, address, path string) (statusCode int, body string) {
	t.Helper()
	response, err := http.Get("http://" + address + path)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(content)
}
