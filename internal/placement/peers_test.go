package placement

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

const mockClusterID = 7

// mockNode is store 1, which knows the address of store 2 only.
type mockNode struct {
	Node
	peerAddress string
}

func (mockNode) StoreID() uint64                             { return 1 }
func (mockNode) ClusterID() uint64                           { return mockClusterID }
func (mockNode) GetClusterVersion() uint32                   { return pb.MinClusterVersion }
func (n mockNode) GetAddress(uint64) string                  { return n.peerAddress }
func (mockNode) RevokeNames(context.Context, []uint64) error { return nil }

// mockPeer records the calls that it receives.
type mockPeer struct {
	api.UnimplementedClusterServer
	metapb.UnimplementedPeerServer
	revocations chan *metapb.RevokeNamesRequest
}

// GetClusterStatus answers like the meta leader of another cluster.
func (*mockPeer) GetClusterStatus(ctx context.Context, _ *api.GetClusterStatusRequest) (*api.ClusterStatus, error) {
	if named := metadata.ValueFromIncomingContext(ctx, api.ClusterIDKey); len(named) == 1 && named[0] == api.FormatID(mockClusterID) {
		return nil, api.Refusedf(api.Code_CODE_WRONG_CLUSTER, "this is another cluster")
	}
	return &api.ClusterStatus{ClusterId: mockClusterID + 1}, nil
}

func (p *mockPeer) RevokeNames(_ context.Context, request *metapb.RevokeNamesRequest) (*metapb.RevokeNamesResponse, error) {
	p.revocations <- request
	return &metapb.RevokeNamesResponse{}, nil
}

// startMockPeer returns a service without background tasks, and its one peer.
func startMockPeer(t *testing.T) (*Service, *mockPeer) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	peer, server := &mockPeer{revocations: make(chan *metapb.RevokeNamesRequest, 1)}, grpc.NewServer()
	api.RegisterClusterServer(server, peer)
	metapb.RegisterPeerServer(server, peer)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	s := &Service{
		config: Config{DeadAfter: time.Minute}, node: mockNode{peerAddress: listener.Addr().String()},
		connections: newConnectionPool([]grpc.DialOption{grpc.WithTransportCredentials(insecure.NewCredentials())}),
	}
	s.ctx, s.cancel = context.WithCancelCause(context.Background())
	t.Cleanup(s.Close)
	return s, peer
}

func TestForwardedRequestIsNotAnsweredByAnotherCluster(t *testing.T) {
	s, _ := startMockPeer(t)
	s.locator.recordSearch(s.getAddress(2), nil)
	// The call ends when the route is dropped, before it searches for the leader again.
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := runOnLeader(ctx, s, &api.GetClusterStatusRequest{}, nil,
		func(c api.ClusterClient, ctx context.Context, request *api.GetClusterStatusRequest, _ ...grpc.CallOption) (*api.ClusterStatus, error) {
			defer cancel()
			return c.GetClusterStatus(ctx, request)
		})
	require.ErrorContains(t, err, "this is another cluster")
	require.Equal(t, api.Code_CODE_UNAVAILABLE, api.GetCode(err))
	require.Nil(t, s.locator.getRoute())
}

func TestRevocationReachesMembersThatDoNotReport(t *testing.T) {
	s, peer := startMockPeer(t)
	replica := &pb.ReplicaSummary{Group: catalog.NewDescriptor(5, "g", []uint64{1, 2})}
	require.NoError(t, s.revokeNames(t.Context(), &metapb.ReportRequest{Replicas: []*metapb.ReplicaReport{{Replica: replica}}}, []uint64{5}))
	select {
	case request := <-peer.revocations:
		require.Equal(t, []uint64{5}, request.GroupIds)
		require.EqualValues(t, 2, request.Recipient.StoreId)
	case <-time.After(time.Minute):
		require.Fail(t, "store 2 received no revocation")
	}
}
