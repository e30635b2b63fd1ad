package control

// A decommissioning is accepted if packReplicas finds room for every replica. The allocator knows no
// sizes, so if its choices leave no room for some replica, the replicas move as packReplicas has assigned them.

import (
	"cmp"
	"slices"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement/catalog"
)

// maxPackingAttempts limits the orders that packReplicas tries.
const maxPackingAttempts = 4

// packedReplica assigns the replica of group on leaving to receiverID. formerTarget includes leaving.
type packedReplica struct {
	group        *group
	leaving      *store
	formerTarget []uint64
	receiverID   uint64
}

// listLeavingReplicas returns the replicas that the targets still assign to leaving.
func (c *Controller) listLeavingReplicas(leaving *store) (replicas []packedReplica) {
	for g := range c.selectGroups(func(g *group) bool {
		return g.id != catalog.MetaGroupID && slices.Contains(g.getTargetStores(), leaving)
	}) {
		replicas = append(replicas, packedReplica{group: g, leaving: leaving, formerTarget: g.target})
	}
	return replicas
}

// packAcceptedReplicas assigns those replicas of all decommissioning stores that fit and are not in plannedBytes yet.
func (c *Controller) packAcceptedReplicas() []packedReplica {
	var replicas []packedReplica
	for _, s := range c.stores {
		if s.record.State == api.NodeState_NODE_STATE_DECOMMISSIONING {
			replicas = append(replicas, c.listLeavingReplicas(s)...)
		}
	}
	packed, _ := c.packReplicas(replicas, nil)
	return packed
}

// packReplicas assigns replicas to live stores other than excluded, the largest first. Another replica may take the only
// receiver of an oversized one, so each further attempt starts with those. If all attempts fail, it returns the first.
func (c *Controller) packReplicas(replicas []packedReplica, excluded *store) (packed, oversized []packedReplica) {
	slices.SortFunc(replicas, func(x, y packedReplica) int {
		return cmp.Or(cmp.Compare(y.group.sizeBytes, x.group.sizeBytes), cmp.Compare(x.group.id, y.group.id), cmp.Compare(x.leaving.record.Id, y.leaving.record.Id))
	})
	packed, oversized = c.packInOrder(replicas, excluded)
	lastPacked, lastOversized := packed, oversized
	for attempt := 1; attempt < maxPackingAttempts && len(lastPacked) > 0 && len(lastOversized) > 0; attempt++ {
		if lastPacked, lastOversized = c.packInOrder(slices.Concat(lastOversized, lastPacked), excluded); len(lastOversized) == 0 {
			return lastPacked, nil
		}
	}
	return packed, oversized
}

// packInOrder is one attempt of packReplicas. It omits the replicas without a candidate.
func (c *Controller) packInOrder(replicas []packedReplica, excluded *store) (packed, oversized []packedReplica) {
	addedBytes, targets := map[*store]uint64{}, map[*group][]uint64{}
	for _, replica := range replicas {
		g, leavingID := replica.group, replica.leaving.record.Id
		if targets[g] == nil {
			targets[g] = slices.Clone(g.target)
		}
		receiver, hasCandidate := c.chooseReceiver(replica, targets[g], excluded, addedBytes)
		if receiver != nil {
			addedBytes[receiver] += g.sizeBytes
			replica.receiverID = receiver.record.Id
			targets[g][slices.Index(targets[g], leavingID)] = replica.receiverID
			packed = append(packed, replica)
		} else if hasCandidate {
			oversized = append(oversized, replica)
		}
	}
	return packed, oversized
}

// chooseReceiver returns the store with room for replica that lowers the spread of target least, and among those the
// emptiest after addedBytes, or nil. hasCandidate is false if all live stores in service are in target or excluded.
func (c *Controller) chooseReceiver(replica packedReplica, target []uint64, excluded *store, addedBytes map[*store]uint64) (receiver *store, hasCandidate bool) {
	g, leavingID := replica.group, replica.leaving.record.Id
	keptIDs := slices.DeleteFunc(slices.Clone(target), func(storeID uint64) bool { return storeID == leavingID })
	formerCounts := c.allocator.CountNeighbors(keptIDs, leavingID)
	var bestRank [4]int64
	for storeID, s := range c.stores {
		if !s.live || !s.isInService() || s == excluded || slices.Contains(target, storeID) {
			continue
		}
		hasCandidate = true
		pendingBytes := s.plannedBytes + addedBytes[s]
		if !s.hasSpace() || !c.canCopy(g, s, pendingBytes) {
			continue
		}
		rank := [4]int64{2: int64(pendingBytes) - s.getSpareBytes(), 3: int64(storeID)}
		for level, count := range c.allocator.CountNeighbors(keptIDs, storeID) {
			rank[level] = int64(max(formerCounts[level], count))
		}
		if receiver == nil || slices.Compare(rank[:], bestRank[:]) < 0 {
			receiver, bestRank = s, rank
		}
	}
	return receiver, hasCandidate
}

// checkRoomWithout refuses to decommission leaving if its replicas do not fit on the other live stores,
// together with those of the accepted decommissionings.
func (c *Controller) checkRoomWithout(leaving *store) error {
	if _, oversized := c.packReplicas(append(c.packAcceptedReplicas(), c.listLeavingReplicas(leaving)...), leaving); len(oversized) > 0 {
		g := oversized[0].group
		return cmp.Or(c.checkAllLivenessKnown(), error(api.Refusedf(api.Code_CODE_CONFLICT,
			"cannot decommission node %s: no other node has room left for the %d bytes of group %q; free space or add a node first",
			leaving.record.Address, g.sizeBytes, g.config.Name)))
	}
	return nil
}

// planDecommissionings replaces the decommissioning stores in all targets at once, as far as their replicas fit.
// The catalog stores the targets, so their room stays reserved under the next meta leader.
// It returns the groups that wait for their receivers. repairTarget would give one of them the room of another.
func (c *Controller) planDecommissionings() (waitingGroups map[*group]bool) {
	replicas := c.packAcceptedReplicas()
	for _, replica := range replicas {
		c.repairTarget(replica.group)
	}
	remaining := slices.DeleteFunc(slices.Clone(replicas), func(replica packedReplica) bool {
		return !slices.Contains(replica.group.getTargetStores(), replica.leaving)
	})
	if _, oversized := c.packReplicas(remaining, nil); len(oversized) == 0 {
		return nil
	}
	for _, replica := range replicas {
		c.setTarget(replica.group, replica.formerTarget)
	}
	var waiting []packedReplica
	for _, replica := range replicas {
		isOtherStore := func(storeID uint64) bool { return storeID != replica.receiverID }
		// Without a target, the group waits for a store that would keep its zone spread.
		if target := c.allocator.ReplaceExcluding(replica.group.target, replica.leaving.record.Id, isOtherStore); target != nil {
			c.setTarget(replica.group, target)
		} else {
			waiting = append(waiting, replica)
		}
	}
	return c.repairWaitingGroups(waiting)
}

// repairWaitingGroups calls repairTarget for the group of each replica, while the other replicas
// count in the plannedBytes of their receivers. It returns those groups.
func (c *Controller) repairWaitingGroups(waiting []packedReplica) map[*group]bool {
	for _, replica := range waiting {
		c.stores[replica.receiverID].plannedBytes += replica.group.sizeBytes
	}
	groups := map[*group]bool{}
	for _, replica := range waiting {
		g, receiver := replica.group, c.stores[replica.receiverID]
		receiver.plannedBytes -= g.sizeBytes
		c.repairTarget(g)
		receiver.plannedBytes += g.sizeBytes
		groups[g] = true
	}
	for _, replica := range waiting {
		c.stores[replica.receiverID].plannedBytes -= replica.group.sizeBytes
	}
	return groups
}
