package placement

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/job"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/metapb"
	"github.com/milvale/sidelog/internal/security"
)

const pagedReplicaCount = 5 * replicasPerReport

// pagedNode has several pages of replicas.
type pagedNode struct{ discardingNode }

func (*pagedNode) StoreID() uint64                                  { return 1 }
func (*pagedNode) ClusterID() uint64                                { return 1 }
func (*pagedNode) GetJobs() *job.Table                              { return job.NewTable(nil) }
func (*pagedNode) GetSavedJobVersion() uint64                       { return 0 }
func (*pagedNode) FormerStoreIDs() []uint64                         { return nil }
func (*pagedNode) GetStatus() *api.NodeStatus                       { return &api.NodeStatus{} }
func (*pagedNode) ListRevokedCertificates() security.RevocationList { return nil }

func (*pagedNode) VisitReplicas(_ context.Context, _, _ uint64, visit func(*pb.ReplicaSummary) bool) error {
	for groupID := range uint64(pagedReplicaCount) {
		visit(&pb.ReplicaSummary{Group: &pb.Descriptor{GroupId: groupID}})
	}
	return nil
}

// slowLeader lets every third request time out.
type slowLeader struct {
	metapb.UnimplementedPeerServer
	// refusesGaps is the behaviour of release a8ff57eb. Only its third request times out.
	refusesGaps bool

	mu                         sync.Mutex
	requestCount, sessionCount int
	nextSequence               uint64
	groupIDs                   map[uint64]bool
	countAtLastPage            int
}

func (l *slowLeader) Report(_ context.Context, request *metapb.ReportRequest) (*metapb.ReportResponse, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.requestCount++; l.requestCount%3 == 0 && (!l.refusesGaps || l.requestCount == 3) {
		return nil, status.Error(codes.DeadlineExceeded, "slow")
	}
	if request.Sequence == 0 {
		l.sessionCount, l.groupIDs = l.sessionCount+1, map[uint64]bool{}
	} else if l.refusesGaps && request.Sequence != l.nextSequence {
		return &metapb.ReportResponse{SessionExpired: true}, nil
	}
	l.nextSequence = request.Sequence + 1
	for _, report := range request.Replicas {
		l.groupIDs[report.Replica.Group.GetGroupId()] = true
	}
	if !request.HasMore && l.countAtLastPage == 0 {
		l.countAtLastPage = len(l.groupIDs)
	}
	return &metapb.ReportResponse{}, nil
}

func TestInterruptedReportResumes(t *testing.T) {
	for expectedSessionCount, l := range map[int]*slowLeader{1: {}, 2: {refusesGaps: true}} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		server := grpc.NewServer()
		metapb.RegisterPeerServer(server, l)
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
		connections := newConnectionPool([]grpc.DialOption{grpc.WithTransportCredentials(insecure.NewCredentials())})
		t.Cleanup(connections.close)
		r := &reporter{Service: &Service{node: &pagedNode{}, connections: connections, logger: slog.New(slog.DiscardHandler)}, hasReported: true}
		for range 4 {
			r.locator.recordSearch(listener.Addr().String(), nil)
			if err = r.runRound(t.Context()); err == nil {
				break
			}
		}
		require.NoError(t, err)
		require.Equal(t, pagedReplicaCount, l.countAtLastPage)
		require.Equal(t, expectedSessionCount, l.sessionCount)
	}
}

// slowListingNode ends its listing only when isDone is closed.
type slowListingNode struct {
	Node
	isDone chan struct{}
}

func (n *slowListingNode) VisitReplicas(_ context.Context, _, _ uint64, visit func(*pb.ReplicaSummary) bool) error {
	<-n.isDone
	visit(&pb.ReplicaSummary{Group: &pb.Descriptor{GroupId: 2}, ReplicaId: 1})
	return nil
}

func TestSlowListingSendsABoundedNumberOfHeartbeats(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, heartbeatCount := &slowListingNode{isDone: make(chan struct{})}, 0
		time.AfterFunc(time.Minute, func() { close(node.isDone) })
		r := &reporter{Service: &Service{node: node}}
		err := r.scanReplicas(t.Context(), &api.NodeStatus{ReplicaCount: 10 * replicasPerHeartbeat}, func() error {
			heartbeatCount++
			return nil
		})
		require.NoError(t, err)
		require.Equal(t, 10, heartbeatCount)
	})
}

func TestChangesOfAScanOutlastAFailedHeartbeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &slowListingNode{isDone: make(chan struct{})}
		time.AfterFunc(time.Minute, func() { close(node.isDone) })
		r := &reporter{Service: &Service{node: node}}
		err := r.scanReplicas(t.Context(), &api.NodeStatus{ReplicaCount: replicasPerHeartbeat}, func() error { return context.DeadlineExceeded })
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Len(t, r.unconfirmed, 1)
	})
}
