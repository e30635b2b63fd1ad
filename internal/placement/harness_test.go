package placement_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

const (
	testTimeout  = 2 * time.Minute
	pollInterval = 50 * time.Millisecond
)

func TestMain(m *testing.M) { devtest.Main(m) }

// harness calls real `serve` processes through generated stubs, which retry nothing.
type harness struct {
	*devcluster.Cluster
	t   *testing.T
	ctx context.Context
}

func startHarness(t *testing.T, config devcluster.Config) *harness {
	t.Parallel()
	return &harness{Cluster: devtest.StartCluster(t, config), t: t, ctx: newContext(t)}
}

func newContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

func dial(t *testing.T, address string) *grpc.ClientConn {
	return devtest.Dial(t, address, grpc.WithDefaultCallOptions(grpc.WaitForReady(true), grpc.MaxCallRecvMsgSize(64<<20)))
}

func (h *harness) connect(node *devcluster.Node) api.ClusterClient {
	return api.NewClusterClient(dial(h.t, node.Address))
}

func buildNames(prefix string, count int) []string {
	names := make([]string, count)
	for i := range names {
		names[i] = fmt.Sprintf("%s%05d", prefix, i)
	}
	return names
}

func (h *harness) createGroups(via api.ClusterClient, replicaCount uint32, names ...string) []*api.Route {
	h.t.Helper()
	routes, err := via.CreateGroups(h.ctx, &api.CreateGroupsRequest{Groups: names, ReplicaCount: replicaCount})
	require.NoError(h.t, err)
	for _, route := range routes.Routes {
		require.Nil(h.t, route.Error)
	}
	return routes.Routes
}

func (h *harness) resolve(via api.ClusterClient, name string) *api.Route {
	h.t.Helper()
	routes, err := via.ResolveGroups(h.ctx, &api.ResolveGroupsRequest{Groups: []string{name}})
	require.NoError(h.t, err)
	return routes.Routes[0]
}

func (h *harness) openGroup(name string) *client.Group {
	h.t.Helper()
	c := devtest.NewClient(h.t, client.Config{Addresses: h.Addresses()})
	group, err := c.OpenGroup(h.ctx, name)
	require.NoError(h.t, err)
	return group
}

func (h *harness) waitUntil(check func(*assert.CollectT)) {
	h.t.Helper()
	require.EventuallyWithT(h.t, check, testTimeout/2, pollInterval)
}

// waitForStatus waits until check passes on the cluster's status, and returns that status.
func (h *harness) waitForStatus(via api.ClusterClient, check func(*assert.CollectT, *api.ClusterStatus)) (status *api.ClusterStatus) {
	h.t.Helper()
	h.waitUntil(func(t *assert.CollectT) {
		current, err := via.GetClusterStatus(h.ctx, &api.GetClusterStatusRequest{})
		require.NoError(t, err)
		check(t, current)
		status = current
	})
	return status
}

func (h *harness) findMetaLeader() *devcluster.Node {
	return h.FindNode(h.waitForStatus(h.connect(h.Nodes[0]), func(*assert.CollectT, *api.ClusterStatus) {}).MetaLeader)
}

// pickOther returns a node other than node.
func (h *harness) pickOther(node *devcluster.Node) *devcluster.Node {
	return h.Nodes[(node.Index+1)%len(h.Nodes)]
}

// waitUntilVerified waits until the cluster has exactly replicaCount replicas, all sound.
func (h *harness) waitUntilVerified(via api.ClusterClient, replicaCount int) (report *api.VerifyResponse) {
	h.t.Helper()
	h.waitUntil(func(t *assert.CollectT) {
		current, err := via.Verify(h.ctx, &api.VerifyRequest{})
		require.NoError(t, err)
		require.Empty(t, current.Errors)
		require.EqualValues(t, replicaCount, current.ReplicaCount)
		report = current
	})
	return report
}

func (h *harness) wipe(node *devcluster.Node) {
	require.NoError(h.t, node.Wipe())
	require.NoError(h.t, node.Restart(h.ctx))
}

func findNodeStatus(t require.TestingT, status *api.ClusterStatus, node *devcluster.Node) *api.NodeStatus {
	for _, found := range status.Nodes {
		if found.Address == node.Address {
			return found
		}
	}
	require.Failf(t, "node is not listed", "address %s", node.Address)
	return nil
}
