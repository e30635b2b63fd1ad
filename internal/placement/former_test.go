package placement

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

// discardingNode records the former stores that it discards.
type discardingNode struct {
	undiscardableNode
	listedGeneration atomic.Uint64
	discardedIDs     []uint64
}

func (n *discardingNode) GetListedGeneration() uint64 { return n.listedGeneration.Load() }

func (*discardingNode) ConfirmDefaultRetention(*api.Retention, time.Time) error { return nil }

func (*discardingNode) SetMaintenance(bool) {}

func (n *discardingNode) DiscardFormerStore(storeID uint64, _ []uint64) error {
	n.discardedIDs = append(n.discardedIDs, storeID)
	return nil
}

// adoptingLeader leads generation 1. The adoption of node's former groups ends before its first response arrives.
type adoptingLeader struct {
	metapb.UnimplementedPeerServer
	node *discardingNode
}

func (l *adoptingLeader) Report(context.Context, *metapb.ReportRequest) (*metapb.ReportResponse, error) {
	l.node.listedGeneration.Store(1)
	return &metapb.ReportResponse{IsConfirmed: true, CatalogOffset: catalog.GenerationStride + 1, Discards: []*metapb.Discard{{StoreId: 2}}}, nil
}

func TestDiscardRequestedBeforeAdoptionIsIgnored(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server, node := grpc.NewServer(), &discardingNode{}
	metapb.RegisterPeerServer(server, &adoptingLeader{node: node})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	connections := newConnectionPool([]grpc.DialOption{grpc.WithTransportCredentials(insecure.NewCredentials())})
	defer connections.close()
	r := &reporter{Service: &Service{node: node, connections: connections, logger: slog.New(slog.DiscardHandler)}}
	r.locator.recordSearch(listener.Addr().String(), nil)

	require.NoError(t, r.sendReport(t.Context(), &metapb.ReportRequest{}))
	require.Empty(t, node.discardedIDs)
	require.NoError(t, r.sendReport(t.Context(), &metapb.ReportRequest{}))
	require.Equal(t, []uint64{2}, node.discardedIDs)
}
