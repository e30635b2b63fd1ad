package placement

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/health"
	"github.com/milvale/sidelog/internal/parallel"
	"github.com/milvale/sidelog/internal/pb"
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

// listOwnReplicas returns this node's replicas with the group IDs that request selects.
func (s *Service) listOwnReplicas(ctx context.Context, request *metapb.ListReplicasRequest) ([]*pb.ReplicaSummary, error) {
	if request.GroupId == 0 {
		return s.node.ListReplicaRange(ctx, request.FirstGroupId, cmp.Or(request.LastGroupId, math.MaxUint64))
	}
	replica, err := s.node.GetReplica(ctx, request.GroupId)
	if api.GetCode(err) == api.Code_CODE_REPLICA_NOT_FOUND {
		return nil, nil
	}
	return []*pb.ReplicaSummary{replica}, err
}

// takeInventory lists the replicas that template selects on the stores of addresses.
func (s *Service) takeInventory(ctx context.Context, addresses map[uint64]string, template *metapb.ListReplicasRequest) inventory {
	responses, failures := callStores(s, addresses, func(peer metapb.PeerClient, recipient *metapb.Recipient) (*metapb.ListReplicasResponse, error) {
		ctx, cancel := context.WithTimeout(ctx, inventoryTimeout)
		defer cancel()
		s.connections.reconnect(ctx, addresses[recipient.StoreId])
		request := template.CloneVT()
		request.Recipient = recipient
		return peer.ListReplicas(ctx, request)
	})
	replicas, isFull := map[uint64]map[uint64]*pb.ReplicaSummary{}, map[uint64]bool{}
	for storeID, response := range responses {
		isFull[storeID] = health.IsFull(response.Space)
		for _, replica := range response.Replicas {
			groupID := replica.Group.GetGroupId()
			if replicas[groupID] == nil {
				replicas[groupID] = map[uint64]*pb.ReplicaSummary{}
			}
			replicas[groupID][storeID] = replica
		}
	}
	return inventory{replicas: replicas, failures: failures, isFull: isFull}
}

// callStores runs call concurrently for the stores of addresses. It returns the responses and the failures by store.
func callStores[Response any](s *Service, addresses map[uint64]string, call func(metapb.PeerClient, *metapb.Recipient) (Response, error)) (map[uint64]Response, map[uint64]error) {
	var mu sync.Mutex
	responses, failures := map[uint64]Response{}, map[uint64]error{}
	parallel.Map(slices.Collect(maps.Keys(addresses)), storeConcurrency, func(storeID uint64) error {
		response, err := call(s.connections.getPeer(addresses[storeID]), s.buildRecipient(storeID))
		mu.Lock()
		defer mu.Unlock()
		if err != nil {
			failures[storeID] = api.AsError(err)
		} else {
			responses[storeID] = response
		}
		return err
	})
	return responses, failures
}
