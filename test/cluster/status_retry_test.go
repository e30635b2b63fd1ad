package cluster

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
)

// leaderlessCluster is a mock node whose first leaderlessCount overviews have no meta leader.
type leaderlessCluster struct {
	api.UnimplementedClusterServer
	leaderlessCount int32
	isUnavailable   bool
	callCount       atomic.Int32
}

func (c *leaderlessCluster) GetOverview(context.Context, *api.GetOverviewRequest) (*api.ClusterStatus, error) {
	status := &api.ClusterStatus{MetaGroup: &api.GroupHealth{Unavailable: c.isUnavailable}, Overview: &api.Overview{Collector: "collector:1"}}
	if c.callCount.Add(1) > c.leaderlessCount {
		status.MetaLeader = "leader:1"
	}
	return status, nil
}

func (c *leaderlessCluster) GetNodeStatus(context.Context, *api.GetNodeStatusRequest) (*api.NodeStatus, error) {
	return &api.NodeStatus{ClusterId: 1}, nil
}

func (c *leaderlessCluster) startServer(t *testing.T) clitest.Shell { return startMockNode(t, c) }

func startMockNode(t *testing.T, c api.ClusterServer) clitest.Shell {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	api.RegisterClusterServer(server, c)
	go func() { _ = server.Serve(listener) }() // It returns at Stop.
	t.Cleanup(server.Stop)
	return clitest.Shell{T: t, Addresses: []string{listener.Addr().String()}}
}

func TestStatusWaitsForAMetaLeaderWhileAMajorityIsReachable(t *testing.T) {
	devtest.RunInParallel(t)
	require.Contains(t, (&leaderlessCluster{leaderlessCount: 6}).startServer(t).Run("status"), "leader:1")

	stdout, stderr, err := (&leaderlessCluster{leaderlessCount: 1000}).startServer(t).TryRun("status", "--timeout", "3s")
	require.Error(t, err)
	require.Contains(t, stdout, "collected by collector:1")
	require.Contains(t, stderr, "(--timeout): the meta group is unavailable")

	withoutMajority := &leaderlessCluster{leaderlessCount: 1, isUnavailable: true}
	withoutMajority.startServer(t).RequireFailure("the meta group is unavailable", "status")
	require.EqualValues(t, 1, withoutMajority.callCount.Load())
}
