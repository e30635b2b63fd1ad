package control

// A decommissioning is accepted if packReplicas finds room for every replica. The allocator knows no
// sizes, so if its choices leave no room for some replica, the replicas move as packReplicas has assigned them.

import (
	"cmp"
	"slices"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement/catalog"
)

// packedReplica assigns a leaving store's replica of group to receiverID. formerTarget includes the leaving store.
type packedReplica struct {
	group        *group
	formerTarget []uint64
	receiverID   uint64
}

// packReplicas assigns the replicas of leaving to live stores, the largest first. If one does not fit, it returns only that group.
func (c *Controller) packReplicas(leaving *store) (replicas []packedReplica, oversized *group) {
	groups := slices.DeleteFunc(slices.Clone(c.sweepOrder), func(g *group) bool {
		return g.isDeleted || g.id == catalog.MetaGroupID || !slices.Contains(g.getTargetStores(), leaving)
	})
	slices.SortFunc(groups, func(x, y *group) int { return cmp.Or(cmp.Compare(y.sizeBytes, x.sizeBytes), cmp.Compare(x.id, y.id)) })
	addedBytes := map[*store]uint64{}
	for _, g := range groups {
		receiver, hasCandidate := c.chooseReceiver(g, leaving, addedBytes)
		if receiver != nil {
			addedBytes[receiver] += g.sizeBytes
			replicas = append(replicas, packedReplica{g, g.target, receiver.record.Id})
		} else if hasCandidate {
			return nil, g
		}
	}
	return replicas, nil
}

// chooseReceiver returns the store with room for g that lowers its zone spread least, and among those the
// emptiest after addedBytes, or nil. hasCandidate is false if all live stores in service are in the target.
func (c *Controller) chooseReceiver(g *group, leaving *store, addedBytes map[*store]uint64) (receiver *store, hasCandidate bool) {
	keptIDs := slices.DeleteFunc(slices.Clone(g.target), func(storeID uint64) bool { return storeID == leaving.record.Id })
	zoneVoterCount := c.countVotersInZone(keptIDs, leaving.record.Id)
	var bestRank [3]int64
	for storeID, s := range c.stores {
		if !s.live || !s.isInService() || slices.Contains(g.target, storeID) {
			continue
		}
		hasCandidate = true
		pendingBytes := s.plannedBytes + addedBytes[s]
		if !s.hasSpace() || !c.canCopy(g, s, pendingBytes) {
			continue
		}
		rank := [3]int64{int64(max(zoneVoterCount, c.countVotersInZone(keptIDs, storeID))), int64(pendingBytes) - s.getSpareBytes(), int64(storeID)}
		if receiver == nil || slices.Compare(rank[:], bestRank[:]) < 0 {
			receiver, bestRank = s, rank
		}
	}
	return receiver, hasCandidate
}

// checkRoomWithout refuses to decommission leaving if its replicas do not fit on the other live stores.
func (c *Controller) checkRoomWithout(leaving *store) error {
	if _, g := c.packReplicas(leaving); g != nil {
		return cmp.Or(c.checkAllLivenessKnown(), error(api.Refusedf(api.Code_CODE_CONFLICT,
			"cannot decommission node %s: no other node has room left for the %d bytes of group %q; free space or add a node first",
			leaving.record.Address, g.sizeBytes, g.config.Name)))
	}
	return nil
}

// planDecommissioning replaces leaving in all targets at once, if its replicas fit. The catalog
// stores the targets, so their room stays reserved under the next meta leader.
func (c *Controller) planDecommissioning(leaving *store) {
	replicas, _ := c.packReplicas(leaving)
	for _, replica := range replicas {
		c.repairTarget(replica.group)
	}
	if len(replicas) == 0 || c.checkRoomWithout(leaving) == nil {
		return
	}
	for _, replica := range replicas {
		target := c.allocator.ReplaceExcluding(replica.formerTarget, leaving.record.Id, func(storeID uint64) bool { return storeID != replica.receiverID })
		if target == nil {
			target = replica.formerTarget // The group waits for a store that would keep its zone spread.
		}
		c.setTarget(replica.group, target)
	}
}
