package placement

// After a reboot, replicas wait for the other voters, and so may the meta group. An operator's declaration
// that a store is lost therefore goes straight to the nodes. The catalog repeats it for those that start later.

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/parallel"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

// A node's check includes its probe of the lost one, and its declaration includes Node.ListAwaitedStores.
const (
	omissionCheckTimeout = 3 * probeTimeout
	omissionTimeout      = 10 * time.Second
)

// OmitLostNode ends the waits for those stores at the request's address that no node reaches.
func (s *Service) OmitLostNode(ctx context.Context, request *api.OmitLostNodeRequest) (*api.OmitLostNodeResponse, error) {
	if s.node.ClusterID() == 0 {
		return nil, api.NewNotJoinedError(s.config.Address)
	}
	addresses := s.listKnownAddresses()
	// An address keeps the entries of the stores that it had before.
	storeIDs := slices.DeleteFunc(slices.Sorted(maps.Keys(addresses)), func(storeID uint64) bool { return addresses[storeID] != request.Address })
	callNodes := func(isCheck bool, timeout time.Duration) (map[uint64]*metapb.OmitLostStoresResponse, map[uint64]error) {
		return callStores(s, addresses, func(peer metapb.PeerClient, recipient *metapb.Recipient) (*metapb.OmitLostStoresResponse, error) {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			s.connections.reconnect(ctx, addresses[recipient.StoreId])
			return peer.OmitLostStores(ctx, &metapb.OmitLostStoresRequest{Recipient: recipient, StoreIds: storeIDs, IsCheck: isCheck})
		})
	}
	checks, _ := callNodes(true, omissionCheckTimeout)
	maps.DeleteFunc(addresses, func(storeID uint64, _ string) bool { return checks[storeID] == nil })
	var awaitedIDs []uint64
	var reachingAddress string
	response := &api.OmitLostNodeResponse{}
	for _, storeID := range slices.Sorted(maps.Keys(checks)) {
		check := checks[storeID]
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
	declarations, failures := callNodes(false, omissionTimeout)
	for storeID, err := range failures {
		if len(checks[storeID].AwaitedStoreIds) > 0 {
			return nil, api.Unknownf(api.Code_CODE_UNAVAILABLE, "tell node %s that node %s is lost: %v", addresses[storeID], request.Address, err)
		}
	}
	for storeID, declaration := range declarations {
		if len(declaration.AwaitedStoreIds) > 0 {
			response.WaitingAddresses = append(response.WaitingAddresses, addresses[storeID])
		}
	}
	slices.Sort(response.WaitingAddresses)
	return response, ctx.Err()
}

func (p *peerServer) OmitLostStores(ctx context.Context, request *metapb.OmitLostStoresRequest) (*metapb.OmitLostStoresResponse, error) {
	if err := p.checkRecipient(request.Recipient); err != nil {
		return nil, err
	}
	s, response := p.service, &metapb.OmitLostStoresResponse{}
	if !request.IsCheck {
		if err := s.node.OmitLostStores(ctx, request.StoreIds); err != nil {
			return nil, err
		}
		awaitedIDs, err := s.node.ListAwaitedStores(ctx)
		response.AwaitedStoreIds = slices.DeleteFunc(awaitedIDs, func(storeID uint64) bool { return !slices.Contains(request.StoreIds, storeID) })
		return response, err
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
