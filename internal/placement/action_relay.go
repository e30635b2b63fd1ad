package placement

// If each node misses some others, a group can work on nodes that no meta leader reaches.
// The actions of its deletion then pass through a node that reaches both.

import (
	"context"
	"slices"
	"time"

	"github.com/milvale/sidelog/internal/parallel"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/control"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

const (
	// relaySearchDelay lets an ordinary election end before each findRelayRoute.
	relaySearchDelay = 2 * time.Second
	// maxRelayCount limits the relays that one findRelayRoute tries.
	maxRelayCount = 8
)

type relayRoute struct {
	leaderID                    uint64
	leaderAddress, relayAddress string
}

// findRelayRoute returns a route to a silent voter that leads the group, or the zero value.
func (l *leader) findRelayRoute(ctx context.Context, groupID uint64) relayRoute {
	routes := l.listRelayRoutes(groupID)
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	isLeading := parallel.Map(routes, actionConcurrency, func(route relayRoute) bool {
		batch := &control.Batch{StoreID: route.leaderID, Address: route.leaderAddress, Actions: []*metapb.Action{{Kind: metapb.Action_KIND_DESCRIBE, GroupId: groupID}}}
		isLeader := l.service.sendActionsVia(ctx, batch, route.relayAddress)[0].Replica.GetLeaderStoreId() == route.leaderID
		if isLeader {
			cancel()
		}
		return isLeader
	})
	if index := slices.Index(isLeading, true); index >= 0 {
		return routes[index]
	}
	return relayRoute{}
}

// listRelayRoutes pairs the group's silent voters with a sample of the other stores.
func (l *leader) listRelayRoutes(groupID uint64) (routes []relayRoute) {
	l.inspect(func(c *control.Controller) {
		if c.IsDeleted(groupID) {
			return
		}
		check := c.PlanLinkCheck()
		var relayAddresses []string
		for _, storeID := range check.StoreIDs {
			if storeID != l.service.node.StoreID() && !slices.Contains(check.SilentIDs, storeID) {
				relayAddresses = append(relayAddresses, c.GetAddress(storeID))
			}
		}
		for _, relayAddress := range sampleAddresses(relayAddresses, maxRelayCount) {
			for _, voterID := range catalog.ListVoters(c.GetConfig(groupID)) {
				if slices.Contains(check.SilentIDs, voterID) {
					routes = append(routes, relayRoute{voterID, c.GetAddress(voterID), relayAddress})
				}
			}
		}
	})
	return routes
}

func (p *peerServer) relayActions(ctx context.Context, request *metapb.RunActionsRequest) (*metapb.RunActionsResponse, error) {
	if err := p.checkCluster(request.Recipient.GetClusterId()); err != nil {
		return nil, err
	}
	peer := p.service.connections.getPeer(request.RecipientAddress)
	request.RecipientAddress = ""
	return peer.RunActions(ctx, request)
}
