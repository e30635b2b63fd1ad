package placement

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/health"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

const (
	inventoryTimeout = 5 * time.Second
	// storeConcurrency limits the nodes that one request calls at a time.
	storeConcurrency = 512
)

// inventory is what the nodes themselves say that they hold.
type inventory struct {
	replicas map[uint64]map[uint64]*pb.ReplicaSummary // by group, then by store
	failures map[uint64]error                         // by store
	isFull   map[uint64]bool                          // by store
}

func (i inventory) isStoreFull(storeID uint64) bool { return i.isFull[storeID] }

// takeInventory lists the replicas of the groups with that name prefix on the stores of addresses.
func (s *Service) takeInventory(ctx context.Context, addresses map[uint64]string, prefix string) inventory {
	return s.listStoreReplicas(ctx, addresses, prefix, false)
}

func (s *Service) listStoreReplicas(ctx context.Context, addresses map[uint64]string, prefix string, omitFollowers bool) inventory {
	return s.collectReplicas(ctx, addresses, &metapb.ListReplicasRequest{Prefix: prefix, OmitFollowers: omitFollowers})
}

// listOwnReplicas returns this node's replica of the group, or all its replicas if groupID is 0.
func (s *Service) listOwnReplicas(ctx context.Context, groupID uint64) ([]*pb.ReplicaSummary, error) {
	if groupID == 0 {
		return s.node.ListReplicas(ctx)
	}
	replica, err := s.node.GetReplica(ctx, groupID)
	if api.GetCode(err) == api.Code_CODE_REPLICA_NOT_FOUND {
		return nil, nil
	}
	return []*pb.ReplicaSummary{replica}, err
}

// collectReplicas sends template to the stores of addresses.
func (s *Service) collectReplicas(ctx context.Context, addresses map[uint64]string, template *metapb.ListReplicasRequest) inventory {
	var mu sync.Mutex
	replicas, isFull := map[uint64]map[uint64]*pb.ReplicaSummary{}, map[uint64]bool{}
	failures := s.callStores(addresses, func(storeID uint64, peer metapb.PeerClient) error {
		ctx, cancel := context.WithTimeout(ctx, inventoryTimeout)
		defer cancel()
		s.connections.reconnect(ctx, addresses[storeID])
		request := template.CloneVT()
		request.Recipient = s.buildRecipient(storeID)
		response, err := peer.ListReplicas(ctx, request)
		mu.Lock()
		defer mu.Unlock()
		isFull[storeID] = health.IsFull(response.GetSpace())
		for _, replica := range response.GetReplicas() {
			groupID := replica.Group.GetGroupId()
			if replicas[groupID] == nil {
				replicas[groupID] = map[uint64]*pb.ReplicaSummary{}
			}
			replicas[groupID][storeID] = replica
		}
		return err
	})
	return inventory{replicas: replicas, failures: failures, isFull: isFull}
}

// callStores runs call concurrently for the stores of addresses, and returns the failures by store.
func (s *Service) callStores(addresses map[uint64]string, call func(storeID uint64, peer metapb.PeerClient) error) map[uint64]error {
	storeIDs := slices.Collect(maps.Keys(addresses))
	results := mapConcurrently(storeIDs, storeConcurrency, func(storeID uint64) error {
		peer, err := s.connections.getPeer(addresses[storeID])
		if err != nil {
			return err
		}
		return call(storeID, peer)
	})
	failures := map[uint64]error{}
	for i, err := range results {
		if err != nil {
			failures[storeIDs[i]] = api.AsError(err)
		}
	}
	return failures
}
