package placement

// After a reboot, replicas wait for the other voters, and so may the meta group. An operator's declaration
// that a store is lost therefore goes straight to the nodes. The catalog repeats it for those that start later.

import (
	"context"
	"maps"
	"slices"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/parallel"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

// omissionTimeout bounds one call of a node, which includes its probe of the lost one.
const omissionTimeout = 3 * probeTimeout

// OmitLostNode ends the waits for those stores at the request's address that no node reaches.
func (s *Service) OmitLostNode(ctx context.Context, request *api.OmitLostNodeRequest) (*api.OmitLostNodeResponse, error) {
	if s.node.ClusterID() == 0 {
		return nil, api.NewNotJoinedError(s.config.Address)
	}
	addresses := s.listKnownAddresses()
	// An address keeps the entries of the stores that it had before.
	storeIDs := slices.DeleteFunc(slices.Sorted(maps.Keys(addresses)), func(storeID uint64) bool { return addresses[storeID] != request.Address })
	callNodes := func(isCheck bool) (map[uint64]*metapb.OmitLostStoresResponse, map[uint64]error) {
		return callStores(s, addresses, func(peer metapb.PeerClient, recipient *metapb.Recipient) (*metapb.OmitLostStoresResponse, error) {
			ctx, cancel := context.WithTimeout(ctx, omissionTimeout)
			defer cancel()
			s.connections.reconnect(ctx, addresses[recipient.StoreId])
			return peer.OmitLostStores(ctx, &metapb.OmitLostStoresRequest{Recipient: recipient, StoreIds: storeIDs, IsCheck: isCheck})
		})
	}
	checks, _ := callNodes(true)
	maps.DeleteFunc(addresses, func(storeID uint64, _ string) bool { return checks[storeID] == nil })
	var awaitedIDs []uint64
	var reachingAddress string
	response := &api.OmitLostNodeResponse{}
	for _, storeID := range slices.Sorted(maps.Keys(checks)) {
		check := checks[storeID]
		if check.UnconfirmedCause == api.UnconfirmedAfterLostWrites {
			response.WaitingAddresses = append(response.WaitingAddresses, addresses[storeID])
		}
		awaitedIDs = append(awaitedIDs, check.AwaitedStoreIds...)
		for _, reachableID := range check.ReachableStoreIds {
			storeIDs, reachingAddress = slices.DeleteFunc(storeIDs, func(other uint64) bool { return other == reachableID }), addresses[storeID]
		}
	}
	// The meta leader decides about a live store that no replica awaits.
	isRefused := len(awaitedIDs) > 0 || (len(storeIDs) == 0 && reachingAddress != "" && s.locator.getOutage() > 0)
	if index := slices.IndexFunc(storeIDs, func(storeID uint64) bool { return slices.Contains(awaitedIDs, storeID) }); index >= 0 {
		response.Node = &api.NodeStatus{StoreId: storeIDs[index], Address: request.Address, State: api.NodeState_NODE_STATE_LOST}
		response.IsReplaced = reachingAddress != ""
	} else if isRefused {
		return nil, api.Refusedf(api.Code_CODE_CONFLICT, "cannot mark node %s as lost: it is live, and node %s reaches it; reconnect it, or stop it for good", request.Address, reachingAddress)
	}
	_, failures := callNodes(false)
	for storeID, err := range failures {
		if len(checks[storeID].AwaitedStoreIds) > 0 {
			return nil, api.Unknownf(api.Code_CODE_UNAVAILABLE, "tell node %s that node %s is lost: %v", addresses[storeID], request.Address, err)
		}
	}
	return response, ctx.Err()
}

func (p *peerServer) OmitLostStores(ctx context.Context, request *metapb.OmitLostStoresRequest) (*metapb.OmitLostStoresResponse, error) {
	if err := p.checkRecipient(request.Recipient); err != nil {
		return nil, err
	}
	s, response := p.service, &metapb.OmitLostStoresResponse{}
	if !request.IsCheck {
		return response, s.node.OmitLostStores(ctx, request.StoreIds)
	}
	ctx, cancel := context.WithTimeout(ctx, 2*probeTimeout)
	defer cancel()
	isReachable := parallel.Map(request.StoreIds, storeConcurrency, func(storeID uint64) bool { return s.countReachableStores(ctx, []uint64{storeID}) > 0 })
	awaitedIDs, cause := s.node.DescribeWait()
	for index, storeID := range request.StoreIds {
		if slices.Contains(awaitedIDs, storeID) {
			response.AwaitedStoreIds, response.UnconfirmedCause = append(response.AwaitedStoreIds, storeID), cause
		}
		if isReachable[index] {
			response.ReachableStoreIds = append(response.ReachableStoreIds, storeID)
		}
	}
	return response, nil
}

// listDeclaredLostStores needs the lock. A store with a successor is lost without a declaration, and its disk may only be unmounted.
func (s *Service) listDeclaredLostStores(addresses []string) (storeIDs []uint64) {
	if len(addresses) == 0 {
		return nil
	}
	for storeID, record := range s.catalog.Stores {
		if record.State == api.NodeState_NODE_STATE_LOST && record.SuccessorId == 0 && record.Address != "" && slices.Contains(addresses, record.Address) {
			storeIDs = append(storeIDs, storeID)
		}
	}
	return storeIDs
}
