package placement

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/control"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

// replicaListingPeer answers for the stores of replicas, which have one replica each.
type replicaListingPeer struct {
	metapb.UnimplementedPeerServer
	replicas map[uint64]*pb.ReplicaSummary
}

func (p *replicaListingPeer) ListReplicas(_ context.Context, request *metapb.ListReplicasRequest) (*metapb.ListReplicasResponse, error) {
	switch replica := p.replicas[request.Recipient.StoreId]; {
	case replica == nil:
		return nil, api.Refusedf(api.Code_CODE_UNAVAILABLE, "no answer")
	case slices.Contains(request.OmittedLeaderIds, replica.LeaderStoreId):
		return &metapb.ListReplicasResponse{}, nil
	default:
		return &metapb.ListReplicasResponse{Replicas: []*pb.ReplicaSummary{replica}}, nil
	}
}

// Stores 1 and 2 have confirmed the settings, and store 3 cannot reach the meta leader. By every report, store 1 leads term 5.
func TestJobSettingsAwaitAnElectionThatNoReportShows(t *testing.T) {
	const version = 9
	config := catalog.NewDescriptor(2, "g", []uint64{1, 2, 3})
	reported := &pb.ReplicaSummary{Group: config, LeaderStoreId: 1, Term: 5}
	for name, c := range map[string]struct {
		follower   *pb.ReplicaSummary
		isEnforced bool
	}{
		"store 2 follows store 1":       {reported, true},
		"store 2 has lost its leader":   {&pb.ReplicaSummary{Group: config, Term: 5}, true},
		"store 2 lags under store 3":    {&pb.ReplicaSummary{Group: config, LeaderStoreId: 3, Term: 4}, true},
		"store 2 has voted in term 6":   {&pb.ReplicaSummary{Group: config, Term: 6}, false},
		"store 2 follows store 3":       {&pb.ReplicaSummary{Group: config, LeaderStoreId: 3, Term: 6}, false},
		"store 2 does not list its log": {nil, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				peer := &replicaListingPeer{replicas: map[uint64]*pb.ReplicaSummary{1: reported, 2: c.follower}}
				s := &Service{node: leadingNode{mockNode{}}, catalog: catalog.New(), connections: serveInMemory(t, peer, 0)}
				s.catalog.Apply(&metapb.Mutation{Groups: []*metapb.Group{{Config: config, TargetStoreIds: []uint64{1, 2, 3}}}})
				meta := catalog.NewDescriptor(catalog.MetaGroupID, catalog.MetaGroupName, []uint64{1})
				l := &leader{service: s, ctx: t.Context(), controller: control.New(s.catalog, meta, time.Minute, time.Now()), appliedSettings: map[uint64]appliedSettings{}}
				l.roundDone = make(chan struct{})
				for _, storeID := range []uint64{1, 2} {
					l.controller.Report(&metapb.ReportRequest{
						Status: &api.NodeStatus{StoreId: storeID, Address: fmt.Sprint("node", storeID)}, Replicas: []*metapb.ReplicaReport{{Replica: reported}},
					}, time.Now())
					l.appliedSettings[storeID] = appliedSettings{jobVersion: version, savedJobVersion: version}
				}
				l.controller.AddFounderAddress(3, "node3")
				l.controller.EndReportWait(3)
				require.Zero(t, l.controller.GetStatus().UnavailableGroupCount)

				ctx, cancel := context.WithTimeout(t.Context(), enforcementTimeout)
				defer cancel()
				addresses, err := l.waitForEnforcement(ctx, version)
				require.Equal(t, []string{"node3"}, addresses)
				require.Equal(t, c.isEnforced, err == nil, err)
			})
		})
	}
}
