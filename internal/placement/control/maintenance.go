package control

// Maintenance reserves stores for a stop. Until its deadline they are drained, their silence starts no
// repair, and every check counts them as stopped. Each group keeps a majority outside all reserved stores.

import (
	"slices"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

func (s *store) isUnderMaintenance() bool { return s.record.MaintenanceDeadlineUnixMs != 0 }

// expireMaintenance ends the reservations whose deadline has passed, and those of stores that have left the cluster.
func (c *Controller) expireMaintenance() {
	for _, s := range c.stores {
		if s.isUnderMaintenance() && (c.now.UnixMilli() >= s.record.MaintenanceDeadlineUnixMs || !s.isMember()) {
			c.editStore(s, func(record *metapb.Store) { record.MaintenanceDeadlineUnixMs = 0 })
		}
	}
}

// SelectStores returns the IDs of the stores that request names, in ascending order.
func (t *storeTable) SelectStores(request *api.SetMaintenanceRequest) (storeIDs []uint64, _ error) {
	for _, address := range request.Addresses {
		storeID, err := t.FindStore(address)
		if err != nil {
			return nil, err
		}
		if s := t.stores[storeID]; !s.isMember() && request.TtlMs > 0 {
			return nil, api.Refusedf(api.Code_CODE_CONFLICT, "cannot reserve node %s in state %s", address, s.record.State)
		}
		storeIDs = append(storeIDs, storeID)
	}
	for storeID, s := range t.stores {
		isInZone, isOnHost := request.Zone == "" || s.record.Zone == request.Zone, request.Host == "" || s.getHost() == request.Host
		if len(request.Addresses) == 0 && isInZone && isOnHost && s.isMember() {
			storeIDs = append(storeIDs, storeID)
		}
	}
	if len(storeIDs) == 0 {
		return nil, api.Refusedf(api.Code_CODE_NOT_FOUND, "no node has zone %.200q and host %.200q", request.Zone, request.Host)
	}
	slices.Sort(storeIDs)
	return slices.Compact(storeIDs), nil
}

// ListReservedStores returns the IDs of the stores under maintenance, in ascending order.
func (t *storeTable) ListReservedStores() (storeIDs []uint64) {
	for storeID, s := range t.stores {
		if s.isUnderMaintenance() {
			storeIDs = append(storeIDs, storeID)
		}
	}
	slices.Sort(storeIDs)
	return storeIDs
}

// CheckReservable refuses storeIDs if a group's configuration, or the one that its running action may
// create, has no majority without them and the reserved stores. It does not look at the voters' health.
func (c *Controller) CheckReservable(storeIDs []uint64) error {
	if c.activeVersion < pb.ClusterVersion5 {
		return api.Refusedf(api.Code_CODE_UPGRADE_REQUIRED,
			"maintenance needs cluster version %d, and the cluster is at version %d: upgrade every node, one at a time", pb.ClusterVersion5, c.activeVersion)
	}
	for g := range c.listRepresentatives() {
		var stoppedAddresses []string
		voterCount, isAffected := 0, false
		mayRemoveVoter := g.busy && g.config.CountVoters() > len(g.target)
		for _, member := range g.config.Members {
			isRequested := slices.Contains(storeIDs, member.StoreId)
			if isRequested || c.isReserved(member.StoreId) {
				if !member.Learner || g.busy {
					voterCount, isAffected = voterCount+1, isAffected || isRequested
					stoppedAddresses = append(stoppedAddresses, c.GetAddress(member.StoreId))
				}
			} else if !member.Learner && (!mayRemoveVoter || slices.Contains(g.target, member.StoreId)) {
				voterCount++
			}
		}
		if isAffected && len(stoppedAddresses) > (voterCount-1)/2 {
			return api.Refusedf(api.Code_CODE_CONFLICT, "group %q would lose its majority: of its %d voters, those on %v would be under maintenance",
				g.config.Name, voterCount, stoppedAddresses)
		}
	}
	return nil
}

// SetMaintenance reserves storeIDs for ttl, or ends their reservation if ttl is 0.
func (c *Controller) SetMaintenance(storeIDs []uint64, ttl time.Duration) (nodes []*api.NodeStatus) {
	var deadlineUnixMs int64
	if ttl > 0 {
		deadlineUnixMs = c.now.Add(ttl).UnixMilli()
	}
	for _, storeID := range storeIDs {
		c.editStore(c.stores[storeID], func(record *metapb.Store) { record.MaintenanceDeadlineUnixMs = deadlineUnixMs })
		nodes = append(nodes, c.buildStoreStatus(c.stores[storeID]))
	}
	return nodes
}

func (t *storeTable) isReserved(storeID uint64) bool {
	return t.getOrAddStore(storeID).isUnderMaintenance()
}

func (t *storeTable) countReserved(storeIDs []uint64) int {
	return len(storeIDs) - len(slices.DeleteFunc(slices.Clone(storeIDs), t.isReserved))
}

// defersPromotion reports whether the learner on storeID would be a further reserved voter, which no check has counted.
func (c *Controller) defersPromotion(g *group, storeID uint64) bool {
	return c.isReserved(storeID) && c.countReserved(catalog.ListVoters(g.config)) > 0
}

// defersRemoval reports whether voters would have no majority outside the reserved stores without the one on storeID.
func (c *Controller) defersRemoval(voters []uint64, storeID uint64) bool {
	return !c.isReserved(storeID) && c.countReserved(voters) > (len(voters)-2)/2
}
