package placement

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/control"
	"github.com/milvale/sidelog/internal/placement/metapb"
	"github.com/milvale/sidelog/internal/wakeup"
)

// mockVoters serves the stores 1 to voterCount, which are healthy voters of the meta group. Store 1 leads it.
type mockVoters struct {
	metapb.UnimplementedPeerServer
	voterCount uint64
	// cutLinks holds pairs of source and target. They work again after outage, unless that is 0.
	cutLinks  [][2]uint64
	outage    time.Duration
	config    *pb.Descriptor
	startTime time.Time
}

func (m *mockVoters) ListReplicas(_ context.Context, request *metapb.ListReplicasRequest) (*metapb.ListReplicasResponse, error) {
	replica := &pb.ReplicaSummary{Group: m.config, ReplicaId: m.config.FindStore(request.Recipient.StoreId).ReplicaId, LeaderStoreId: 1}
	return &metapb.ListReplicasResponse{Replicas: []*pb.ReplicaSummary{replica}}, nil
}

func (m *mockVoters) CountReachableStores(ctx context.Context, request *metapb.CountReachableStoresRequest) (*metapb.CountReachableStoresResponse, error) {
	reachedIDs := slices.DeleteFunc(request.StoreIds, func(storeID uint64) bool {
		return slices.Contains(m.cutLinks, [2]uint64{request.Recipient.StoreId, storeID}) && (m.outage == 0 || time.Since(m.startTime) < m.outage)
	})
	return &metapb.CountReachableStoresResponse{StoreCount: uint32(len(reachedIDs))}, nil
}

// serveInMemory returns a pool whose connections all reach peer, and take dialDuration to open.
func serveInMemory(t *testing.T, peer metapb.PeerServer, dialDuration time.Duration) *connectionPool {
	listener, server := bufconn.Listen(64<<10), grpc.NewServer()
	metapb.RegisterPeerServer(server, peer)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	pool := newConnectionPool([]grpc.DialOption{
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			wakeup.Sleep(ctx, dialDuration)
			return listener.DialContext(ctx)
		}),
	})
	t.Cleanup(pool.close)
	return pool
}

// checkLeaderIsSafeToStop returns the answer for store 1, on a simulated clock.
func (m *mockVoters) checkLeaderIsSafeToStop(t *testing.T) (response *api.CheckSafeToStopResponse) {
	synctest.Test(t, func(t *testing.T) {
		var storeIDs []uint64
		for index := range m.voterCount {
			storeIDs = append(storeIDs, index+1)
		}
		m.config, m.startTime = catalog.NewDescriptor(catalog.MetaGroupID, catalog.MetaGroupName, storeIDs), time.Now()
		s := &Service{node: leadingNode{mockNode{}}, catalog: catalog.New(), connections: serveInMemory(t, m, 0)}
		controller := control.New(s.catalog, m.config, time.Minute, m.startTime)
		for _, storeID := range storeIDs {
			controller.AddFounderAddress(storeID, fmt.Sprint("node", storeID))
			controller.EndReportWait(storeID)
		}
		controller.Plan(m.startTime.Add(3 * time.Second))
		l := &leader{service: s, ctx: t.Context(), controller: controller, roundDone: make(chan struct{})}
		var err error
		response, err = l.checkSafeToStop(t.Context(), &api.CheckSafeToStopRequest{Address: "node1"})
		require.NoError(t, err)
	})
	return response
}

func TestSafeToStopNeedsAConnectedMajority(t *testing.T) {
	type links = [][2]uint64
	for name, c := range map[string]struct {
		voters *mockVoters
		// expectedCause is empty if the node is safe to stop.
		expectedCause string
	}{
		"no cut link":                {&mockVoters{voterCount: 3}, ""},
		"cut link":                   {&mockVoters{voterCount: 3, cutLinks: links{{2, 3}, {3, 2}}}, "node2 cannot reach node3"},
		"one direction":              {&mockVoters{voterCount: 3, cutLinks: links{{3, 2}}}, "node3 cannot reach node2"},
		"short outage":               {&mockVoters{voterCount: 3, cutLinks: links{{2, 3}}, outage: 3 * time.Second}, ""},
		"link to the stopped node":   {&mockVoters{voterCount: 3, cutLinks: links{{2, 1}}}, ""},
		"one isolated voter of five": {&mockVoters{voterCount: 5, cutLinks: links{{2, 3}, {2, 4}, {2, 5}}}, ""},
		"two pairs of five":          {&mockVoters{voterCount: 5, cutLinks: links{{2, 4}, {2, 5}, {3, 4}, {3, 5}}}, "node2 cannot reach node4"},
		"star of five":               {&mockVoters{voterCount: 5, cutLinks: links{{3, 4}, {3, 5}, {4, 5}}}, "node3 cannot reach node4"},
	} {
		t.Run(name, func(t *testing.T) {
			response := c.voters.checkLeaderIsSafeToStop(t)
			require.Equal(t, c.expectedCause == "", response.Safe, response.Reason)
			require.Contains(t, response.Reason, c.expectedCause)
		})
	}
}

// slowPeer is store 2 at the address node2. It answers a probe after 300 ms.
type slowPeer struct {
	metapb.UnimplementedPeerServer
	interruptedCount atomic.Int32
}

func (p *slowPeer) Probe(ctx context.Context, _ *metapb.ProbeRequest) (*metapb.Identity, error) {
	if !wakeup.Sleep(ctx, 300*time.Millisecond) {
		p.interruptedCount.Add(1)
	}
	return &metapb.Identity{StoreId: 2, Address: "node2"}, nil
}

// A probe that times out closes its connection if the name has another IP address, so each retry would time out too.
func TestProbeTimeoutOfALinkExcludesTheHandshakes(t *testing.T) {
	for dialDuration, expectedCounts := range map[time.Duration][]uint32{
		900 * time.Millisecond:  {1, 1},
		1900 * time.Millisecond: {0, 1},
		time.Hour:               {0, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			peer := &slowPeer{}
			s := &Service{node: mockNode{peerAddress: "node2"}, connections: serveInMemory(t, peer, dialDuration)}
			for _, expectedCount := range expectedCounts {
				startTime := time.Now()
				require.Equal(t, expectedCount, s.countReachableStores(t.Context(), []uint64{2}), "dialDuration=%v", dialDuration)
				if expectedCount == 0 {
					require.Equal(t, probeTimeout, time.Since(startTime), "dialDuration=%v", dialDuration)
				}
			}
			require.Zero(t, peer.interruptedCount.Load(), "dialDuration=%v", dialDuration)
		})
	}
}
