package placement

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

type copySourcePeer struct {
	metapb.UnimplementedPeerServer
	copiesByGroupID map[uint64]*pb.LogCopy
}

func (p copySourcePeer) ReadCopy(_ context.Context, request *metapb.ReadCopyRequest) (*pb.CopyResponse, error) {
	return &pb.CopyResponse{Copy: p.copiesByGroupID[request.Copy.GroupId]}, nil
}

func TestRecoveryReadsAReplacedGroupOnlyWithoutACopyOfALaterGroup(t *testing.T) {
	for expectedID, copies := range map[uint64]map[uint64]*pb.LogCopy{
		2: {2: {LastTerm: 9}},
		3: {2: {LastTerm: 9}, 3: {LastTerm: 8}},
		4: {2: {LastTerm: 9}, 3: {LastTerm: 8}, 4: {LastTerm: 7}},
	} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		server := grpc.NewServer()
		metapb.RegisterPeerServer(server, copySourcePeer{copiesByGroupID: copies})
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
		s := &Service{node: mockNode{}, connections: newConnectionPool([]grpc.DialOption{grpc.WithTransportCredentials(insecure.NewCredentials())})}
		t.Cleanup(s.connections.close)
		recovery, err := s.chooseSources(t.Context(), "g", []uint64{4}, []uint64{3, 2}, map[uint64]string{1: listener.Addr().String()})
		require.NoError(t, err)
		require.Equal(t, expectedID, recovery.Clone.SourceGroupId)
	}
}
