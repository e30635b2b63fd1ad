package node

import (
	"maps"
	"slices"
	"sync"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
)

// registry indexes the local replicas' descriptors, for goroutines other than the workers.
type registry struct {
	*lifecycle
	displaced *displacedNames

	mutex        sync.RWMutex
	groupIDs     map[string]uint64
	replicaCount int
	// memberCounts counts the local replicas that have a member on each store.
	memberCounts map[uint64]int
}

// updateReplica records a replica.Host.ReplicaChanged, and returns the stores that are new peers.
func (r *registry) updateReplica(previous, current *pb.Descriptor) (newStores []uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.groupIDs == nil {
		r.groupIDs, r.memberCounts = map[string]uint64{}, map[uint64]int{}
	}
	if previous != nil {
		if r.replicaCount--; r.groupIDs[previous.Name] == previous.GroupId {
			delete(r.groupIDs, previous.Name)
		}
	}
	if current != nil {
		// A recovery can still fail while its copy has one member, so only the ID from the catalog reaches that copy (I11).
		if r.replicaCount++; len(current.Members) > 1 || len(current.AncestorGroupIds) == 0 {
			// A replica of a deleted group can outlast the creation of a new group of that name.
			r.groupIDs[current.Name] = max(r.groupIDs[current.Name], current.GroupId)
		}
	}
	for _, member := range current.GetMembers() {
		if r.memberCounts[member.StoreId]++; r.memberCounts[member.StoreId] == 1 {
			newStores = append(newStores, member.StoreId)
		}
	}
	for _, member := range previous.GetMembers() {
		if r.memberCounts[member.StoreId]--; r.memberCounts[member.StoreId] == 0 {
			delete(r.memberCounts, member.StoreId)
		}
	}
	return newStores
}

// listPeers returns the other stores that share a group with this one.
func (r *registry) listPeers() []uint64 {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.memberCounts)), func(storeID uint64) bool { return storeID == r.storeID })
}

// CountReplicas returns the number of groups that have a replica on this store.
func (r *registry) CountReplicas() int {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.replicaCount
}

// groupRequest is any request that names a group.
type groupRequest interface {
	GetGroup() string
	GetGroupId() uint64
}

// resolveTarget finds the group ID of a request that has only a name. It refuses a name that the group has lost.
func (r *registry) resolveTarget(request groupRequest) (replica.Target, error) {
	target := replica.Target{GroupID: request.GetGroupId(), Name: request.GetGroup()}
	if target.GroupID != 0 {
		return r.displaced.checkTarget(target)
	}
	if groupID := r.displaced.findGroupID(target.Name); groupID != 0 {
		return replica.Target{GroupID: groupID}, nil
	}
	r.mutex.RLock()
	target.GroupID = r.groupIDs[target.Name]
	r.mutex.RUnlock()
	if target.GroupID == 0 || r.displaced.getName(target.GroupID) != "" {
		return target, api.Refusedf(api.Code_CODE_REPLICA_NOT_FOUND, "node %s has no replica of group %.140q", r.address, target.Name)
	}
	return target, nil
}

// FindRoute returns a group's route as its local replica knows it, or nil.
func (n *Node) FindRoute(name string) *api.Route {
	target, err := n.resolveTarget(&api.GetGroupRequest{Group: name})
	if err != nil {
		return nil
	}
	// GetGroup would refuse while the replica catches up.
	status, err := n.makeGroupStatus(n.workers.getView(n.ctx, target, api.Consistency_CONSISTENCY_FOLLOWER))
	if err != nil {
		return nil
	}
	return &api.Route{Group: name, GroupId: status.GroupId, Replicas: status.Replicas, Leader: status.Leader}
}

// countStores returns the number of stores that hold a member of a local replica's group.
func (r *registry) countStores() int {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return len(r.memberCounts)
}
