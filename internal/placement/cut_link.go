package placement

import (
	"context"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/parallel"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/control"
	"github.com/milvale/sidelog/internal/placement/metapb"
	"github.com/milvale/sidelog/internal/placement/overview"
	"github.com/milvale/sidelog/internal/wakeup"
)

// cutLinkTimeout is longer than an election of the meta group.
const cutLinkTimeout = 4 * time.Second

// drainIfCutOff hands this node's leaderships over if its link to the meta leader is cut in either direction.
// Deletions, repairs, moves and the default retention need a group leader that reports. The next response ends the drain.
func (r *reporter) drainIfCutOff(ctx context.Context, reportError error) {
	if !r.isDraining && (r.isUnreachableFromLeader(ctx, reportError) || r.needsRelayToLeader(ctx)) {
		r.logger.Warn("transferring leaderships, because the link to the meta leader is cut", "error", reportError)
		r.isDraining = true
		r.node.SetDraining(true)
	}
}

// needsRelayToLeader reports whether this node reaches the meta leader only through another node.
func (r *reporter) needsRelayToLeader(ctx context.Context) bool {
	if r.locator.getOutage() < cutLinkTimeout {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	err := r.relayToLeader(ctx, api.Refusedf(api.Code_CODE_NOT_LEADER, "no relay"), func(ctx context.Context, channel pooledChannel) error {
		ctx = metadata.AppendToOutgoingContext(api.WithClusterID(ctx, r.node.ClusterID()), forwardedKey, relayValue)
		_, err := api.NewClusterClient(channel).ResolveGroups(ctx, &api.ResolveGroupsRequest{})
		return err
	})
	return err == nil && r.locator.getOutage() >= cutLinkTimeout
}

// isUnreachableFromLeader reports whether the meta leader has refused this node's reports for cutLinkTimeout,
// and accepts those of others. It asks the meta leader once per cutLinkTimeout.
func (r *reporter) isUnreachableFromLeader(ctx context.Context, reportError error) bool {
	if api.GetCode(reportError) != api.Code_CODE_CONFLICT {
		r.refusalTime = time.Time{}
		return false
	}
	if r.refusalTime.IsZero() {
		r.refusalTime = time.Now()
	}
	if time.Since(r.refusalTime) < cutLinkTimeout {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	status, err := r.GetClusterStatus(ctx, &api.GetClusterStatusRequest{})
	r.refusalTime = time.Now()
	return err == nil && isDownInLiveCluster(status, r.node.StoreID())
}

// isDownInLiveCluster reports whether storeID is down while at least half of the members are live.
// A meta leader that is overloaded or new misses most of them, and their drains would help no group.
func isDownInLiveCluster(status *api.ClusterStatus, storeID uint64) bool {
	isDown, memberCount, liveCount := false, 0, 0
	for _, node := range status.Nodes {
		if node.StoreId == storeID {
			// A refused copy of a live store is listed too.
			if isDown = overview.IsDown(node); !isDown {
				return false
			}
		}
		if overview.IsMember(node) {
			memberCount++
			if node.Live {
				liveCount++
			}
		}
	}
	return isDown && 2*liveCount >= memberCount
}

// runLinkCheck transfers the meta leadership to a voter that reaches more stores. drainIfCutOff suffices
// for one silent store, but two can be a group's majority. Each transfer raises the count, so they end.
func (l *leader) runLinkCheck(ctx context.Context) {
	s := l.service
	for wakeup.Sleep(ctx, cutLinkTimeout) {
		var check control.LinkCheck
		l.inspect(func(c *control.Controller) { check = c.PlanLinkCheck() })
		if len(check.SilentIDs) < 2 {
			continue
		}
		for _, voterID := range check.CandidateIDs {
			// The first comparison spares the probes of all stores if the silent ones are down.
			if voterID != s.node.StoreID() && s.reachesMoreStores(ctx, voterID, check.SilentIDs) && s.reachesMoreStores(ctx, voterID, check.StoreIDs) {
				err := s.node.TransferLeader(ctx, catalog.MetaGroupID, voterID)
				s.logger.Warn("transferring the meta leadership to a node that reaches more nodes", "address", s.getAddress(voterID), "error", err)
				if err == nil {
					break
				}
			}
		}
	}
}

// reachesMoreStores compares peerID with this node, which probes last, so that a store that is starting causes no transfer.
func (s *Service) reachesMoreStores(ctx context.Context, peerID uint64, storeIDs []uint64) bool {
	peer := s.connections.getPeer(s.getAddress(peerID))
	callCtx, cancel := context.WithTimeout(ctx, cutLinkTimeout)
	defer cancel()
	response, _ := peer.CountReachableStores(callCtx, &metapb.CountReachableStoresRequest{Recipient: s.buildRecipient(peerID), StoreIds: storeIDs}) // nil on an error
	return response.GetStoreCount() > 0 && response.StoreCount > s.countReachableStores(ctx, storeIDs)
}

func (s *Service) countReachableStores(ctx context.Context, storeIDs []uint64) (storeCount uint32) {
	for _, isReachable := range parallel.Map(storeIDs, storeConcurrency, func(storeID uint64) bool {
		address := s.getAddress(storeID)
		if isOwn := storeID == s.node.StoreID(); isOwn || address == "" {
			return isOwn
		}
		s.connections.reconnect(ctx, address)
		if !s.connections.waitForConnection(ctx, address) {
			return false
		}
		identity, _ := s.probe(ctx, address, &metapb.ProbeRequest{}) // nil if unreachable
		return identity.GetStoreId() == storeID
	}) {
		if isReachable {
			storeCount++
		}
	}
	return storeCount
}

func (p *peerServer) CountReachableStores(ctx context.Context, request *metapb.CountReachableStoresRequest) (*metapb.CountReachableStoresResponse, error) {
	if err := p.checkRecipient(request.Recipient); err != nil {
		return nil, err
	}
	return &metapb.CountReachableStoresResponse{StoreCount: p.service.countReachableStores(ctx, request.StoreIds)}, nil
}
