package placement

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/metapb"
	"github.com/milvale/sidelog/internal/placement/overview"
	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	// minInventoryInterval spaces the listings of every group that replace the meta leader's reports.
	minInventoryInterval     = time.Second
	overviewInventoryTimeout = 2 * time.Second
)

// listKnownAddresses returns the addresses of all stores that this node has heard of, itself included.
func (s *Service) listKnownAddresses() map[uint64]string {
	addresses := map[uint64]string{}
	maps.Copy(addresses, s.node.ListAddresses())
	addresses[s.node.StoreID()] = s.config.Address
	return addresses
}

// buildStatusFromNodes returns the cluster status without a meta leader: from the
// nodes that answer, and from this node's catalog for the groups of those that do not.
func (s *Service) buildStatusFromNodes(ctx context.Context) (*api.ClusterStatus, *surveyRound) {
	wakeup.Sleep(ctx, minInventoryInterval-time.Since(s.overview.inventoryTime))
	s.overview.inventoryTime = time.Now()
	addresses := s.listKnownAddresses()
	var survey *surveyRound
	var calls sync.WaitGroup
	calls.Go(func() { survey = s.surveyStores(ctx, addresses) })
	inventory := s.takeOverviewInventory(ctx, overviewInventoryTimeout, addresses, "", true)
	calls.Wait()
	// A node that has answered the survey is slow and not down, so its groups must not count as unavailable.
	answering, hasSlowStore := map[uint64]string{}, false
	for storeID, address := range addresses {
		if isListed := inventory.IsReachable(storeID); isListed || survey.responses[storeID] != nil {
			answering[storeID], hasSlowStore = address, hasSlowStore || !isListed
		}
	}
	if hasSlowStore {
		inventory = s.takeOverviewInventory(ctx, inventoryTimeout, answering, "", true)
	}

	s.mu.Lock()
	inventory.Groups = make(map[uint64]overview.GroupRecord, len(s.catalog.Groups))
	for groupID, record := range s.catalog.Groups {
		inventory.Groups[groupID] = overview.GroupRecord{Config: record.Config, ReplicaCount: len(record.TargetStoreIds)}
	}
	for groupID, replicas := range inventory.Replicas {
		// An ID that the catalog issued and no longer holds was deleted, unless a leader proves the catalog wrong.
		isDeleted, hasLeader := groupID < s.catalog.NextGroupID && s.catalog.Groups[groupID] == nil && len(s.catalog.Groups) > 0, false
		isMarked := false
		for storeID, summary := range replicas {
			isMarked, hasLeader = isMarked || summary.Deleted, hasLeader || summary.LeaderStoreId == storeID
		}
		if isMarked || (isDeleted && !hasLeader) {
			delete(inventory.Replicas, groupID)
			delete(inventory.Groups, groupID)
		}
	}
	stores, retention := maps.Clone(s.catalog.Stores), s.catalog.DefaultRetention.CloneVT()
	s.mu.Unlock()

	status := inventory.BuildStatus()
	status.ClusterId, status.ClusterVersion, status.DefaultRetention = s.node.ClusterID(), s.node.GetClusterVersion(), retention
	status.Nodes = listSurveyedNodes(addresses, stores, survey, inventory.IsReachable)
	// A failed verification stays true while the meta group is unavailable.
	status.Verification = s.lastVerification.Load().CloneVT()
	return status, survey
}

// listSurveyedNodes returns one status for each address. records is from a stale catalog, and may be empty.
func listSurveyedNodes(addresses map[uint64]string, records map[uint64]*metapb.Store, survey *surveyRound, isReachable func(uint64) bool) []*api.NodeStatus {
	byAddress := map[string]*api.NodeStatus{}
	for storeID, address := range addresses {
		record, node := records[storeID], survey.responses[storeID].GetStatus().CloneVT()
		if node == nil {
			node = &api.NodeStatus{StoreId: storeID, Address: address, Zone: record.GetZone(), Live: isReachable(storeID)}
		}
		if !node.Live {
			node.NotLiveReason = "it does not answer the collector"
		}
		if record != nil {
			node.State = record.State
		}
		// An address keeps the entries of the stores that it had before.
		if node.Live || (node.State != api.NodeState_NODE_STATE_LOST && !byAddress[address].GetLive()) {
			byAddress[address] = node
		}
	}
	return slices.SortedFunc(maps.Values(byAddress), overview.CompareNodes)
}

func (s *Service) takeOverviewInventory(ctx context.Context, timeout time.Duration, addresses map[uint64]string, prefix string, omitFollowers bool) overview.Inventory {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	inventory := s.takeInventory(ctx, addresses, &metapb.ListReplicasRequest{Prefix: prefix, OmitFollowers: omitFollowers})
	return overview.Inventory{
		Replicas: inventory.replicas, GetAddress: s.getAddress, IsFull: inventory.isStoreFull, OutageDuration: s.locator.getOutage(),
		IsReachable: func(storeID uint64) bool { return addresses[storeID] != "" && inventory.failures[storeID] == nil },
	}
}

// isCoveredByLeaderSummary reports whether the leader's summary says all that there is to say about the replica.
func isCoveredByLeaderSummary(replica *pb.ReplicaSummary, storeID uint64) bool {
	return replica.LeaderStoreId != 0 && replica.LeaderStoreId != storeID && replica.DamagedFileCount == 0 && replica.HaltCause == ""
}
