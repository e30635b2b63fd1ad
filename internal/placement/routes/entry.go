// Package routes distributes the groups' routes from the meta leader to the nodes.
//
// The meta leader keeps all routes in a Table, in the order of their last change. Every node has a Cache of the routes
// that its clients use. It joins their lookups and watches in one request at a time, whose response has the missing
// routes and names the outdated ones. So each answer is as current as the meta leader's own, and the leader's
// load depends on the number of nodes, not of clients.
package routes

import (
	"slices"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

// NewEntry returns the entry of the group with config, without what only its replicas know. record may be nil.
func NewEntry(record *metapb.Group, config *pb.Descriptor) *metapb.RouteEntry {
	entry := &metapb.RouteEntry{
		Name: config.Name, GroupId: config.GroupId, StoreIds: make([]uint64, 0, len(config.Members)),
		ReplicaCount: uint32(len(record.GetTargetStoreIds())), HasDeletionAttempt: record.GetHasDeletionAttempt(),
	}
	for _, member := range config.Members {
		if member.Learner {
			entry.StoreIds = append(entry.StoreIds, member.StoreId)
		} else {
			entry.StoreIds = slices.Insert(entry.StoreIds, int(entry.VoterCount), member.StoreId)
			entry.VoterCount++
		}
	}
	return entry
}

// BuildRoute returns entry with the addresses of stores.
func BuildRoute(entry *metapb.RouteEntry, stores map[uint64]*metapb.Store) *api.Route {
	route := &api.Route{
		Group: entry.Name, GroupId: entry.GroupId, ReplicaCount: entry.ReplicaCount, HasDeletionAttempt: entry.HasDeletionAttempt,
		Replicas: make([]string, 0, entry.VoterCount), Leader: stores[entry.LeaderStoreId].GetAddress(), Term: entry.Term, Epoch: entry.Epoch,
	}
	for index, storeID := range entry.StoreIds {
		// A lost store and its successor can share an address.
		switch address := stores[storeID].GetAddress(); {
		case address == "" || slices.Contains(route.Replicas, address):
		case index < int(entry.VoterCount):
			route.Replicas = append(route.Replicas, address)
		default:
			route.Learners = append(route.Learners, address)
		}
	}
	return route
}

// BuildLiveRoutes is BuildRoute without the leaders that are not live. The entry of a missing name becomes nil.
func BuildLiveRoutes(entries []*metapb.RouteEntry, directory *metapb.RouteDirectory) []*api.Route {
	routes := make([]*api.Route, len(entries))
	for index, entry := range entries {
		if entry.GetGroupId() == 0 {
			continue
		}
		if routes[index] = BuildRoute(entry, directory.Stores); !directory.LiveStores[entry.LeaderStoreId] {
			routes[index].Leader = ""
		}
	}
	return routes
}

// listStoresAt returns the IDs of the stores with that address.
func listStoresAt(directory *metapb.RouteDirectory, address string) (storeIDs []uint64) {
	for storeID, store := range directory.GetStores() {
		if store.Address == address {
			storeIDs = append(storeIDs, storeID)
		}
	}
	return storeIDs
}
