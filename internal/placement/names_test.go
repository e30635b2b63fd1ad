package placement_test

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/metapb"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// outdatedPeer stands for a node whose release the cluster has left behind.
type outdatedPeer struct {
	metapb.UnimplementedPeerServer
	replicas   []*pb.ReplicaSummary
	revokedIDs chan []uint64
}

func (p *outdatedPeer) ListReplicas(context.Context, *metapb.ListReplicasRequest) (*metapb.ListReplicasResponse, error) {
	return &metapb.ListReplicasResponse{Replicas: p.replicas}, nil
}

func (p *outdatedPeer) RevokeNames(_ context.Context, request *metapb.RevokeNamesRequest) (*metapb.RevokeNamesResponse, error) {
	select {
	case p.revokedIDs <- request.GroupIds:
	default:
	}
	return &metapb.RevokeNamesResponse{}, nil
}

func TestNamesAreRevokedOnANodeWhoseReportIsRefused(t *testing.T) {
	h := startHarness(t, devcluster.Config{})
	via := h.connect(h.Nodes[0])
	routes := h.createGroups(via, 3, "deleted", "kept")
	require.NoError(t, h.openGroup("deleted").Delete(h.ctx, true))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server, peer := grpc.NewServer(), &outdatedPeer{revokedIDs: make(chan []uint64, 1)}
	const storeID = 7
	for _, route := range routes {
		peer.replicas = append(peer.replicas, &pb.ReplicaSummary{Group: catalog.NewDescriptor(route.GroupId, route.Group, []uint64{storeID}), ReplicaId: 1})
	}
	metapb.RegisterPeerServer(server, peer)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()

	request := &metapb.ReportRequest{Status: &api.NodeStatus{StoreId: storeID, Address: listener.Addr().String(), SupportedVersion: pb.MinClusterVersion}}
	status := h.waitForStatus(via, func(t *assert.CollectT, status *api.ClusterStatus) {
		require.EqualValues(t, pb.MaxClusterVersion, status.ClusterVersion)
	})
	request.Status.ClusterId = status.ClusterId
	h.waitUntil(func(collector *assert.CollectT) {
		_, err := metapb.NewPeerClient(dial(t, h.findMetaLeader().Address)).Report(h.ctx, request)
		require.Equal(collector, api.Code_CODE_UPGRADE_REQUIRED, api.GetCode(err))
		require.Len(collector, peer.revokedIDs, 1)
	})
	require.Equal(t, []uint64{routes[0].GroupId}, <-peer.revokedIDs)
}
