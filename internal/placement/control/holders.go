package control

// The catalog's configuration of a group without a leader may lack its latest learners, above all after a recovery
// of the meta group. Their replicas are known only from the reports, which do not repeat an unchanged one.

import (
	"slices"

	"github.com/milvale/sidelog/internal/placement/catalog"
)

// observeHolder notes that storeID has a replica of the group.
func (g *group) observeHolder(storeID uint64) {
	if g.dropUnlistedHolder(storeID); g.config.FindStore(storeID) == nil {
		g.unlistedHolderIDs = append(g.unlistedHolderIDs, storeID)
	}
}

// dropUnlistedHolder accepts a nil g.
func (g *group) dropUnlistedHolder(storeID uint64) {
	if g != nil {
		g.unlistedHolderIDs = slices.DeleteFunc(g.unlistedHolderIDs, func(holderID uint64) bool { return holderID == storeID })
	}
}

// listReplicaStores returns the stores that may have a replica of the group.
func (g *group) listReplicaStores() []uint64 {
	storeIDs := slices.Clone(g.unlistedHolderIDs)
	for _, member := range g.config.Members {
		storeIDs = append(storeIDs, member.StoreId)
	}
	return storeIDs
}

func (t *storeTable) scheduleGroupRemoval(g *group) {
	for _, storeID := range g.listReplicaStores() {
		t.scheduleRemoval(storeID, g.id, allReplicaIDs)
	}
}

// listKnownHolders returns the stores that may have a replica of the group, or a retired or removed one that may replace it.
// It omits those that the operator has given up. Once the group has a successor, nothing keeps an unread directory from being wiped (I13).
func (c *Controller) listKnownHolders(groupID uint64) []uint64 {
	_, storeIDs := c.ListPredecessors(groupID)
	g := c.groups[groupID]
	if g == nil {
		return storeIDs
	}
	replicaStoreIDs, groupIDs := g.listReplicaStores(), append(c.ListReplacedGroupIDs(groupID), groupID)
	for storeID, s := range c.stores {
		// A node that continues its session does not report a removed replica again.
		hasRemoval := slices.ContainsFunc(groupIDs, func(removedID uint64) bool { return s.removals[removedID] != 0 })
		mayHoldReplica := hasRemoval || slices.Contains(replicaStoreIDs, storeID) || (s.mayHaveUnreportedReplicas() && !g.isCreatedWithout(s))
		if mayHoldReplica && (s.live || !s.isDeclaredAbsent()) {
			storeIDs = append(storeIDs, storeID)
		}
	}
	return storeIDs
}

// mayHoldNeededCopies reports whether a group may need a copy in the directory of s that memberCount omits:
// one in a lost store, a retired or removed replica, or a replica that the catalog's configuration lacks (I13).
func (c *Controller) mayHoldNeededCopies(s *store) bool {
	// A live node discards its lost stores once no group needs them.
	if (s.live && s.hasFormerStores) || c.IsLivenessUnknown(s.record.Id) {
		return true
	}
	for _, p := range c.predecessors {
		if p.retiredStores[s] {
			return true
		}
	}
	for groupID := range s.removals {
		isReplaced := c.findReplacedLog(groupID) != nil
		if c.mayHoldLastCopy(s, groupID) || c.predecessors[groupID].isNeededOn(s) || (isReplaced && c.mayHoldLastReplacedCopy(s, c.successors[groupID])) {
			return true
		}
	}
	mayHaveFormerStores := s.hasFormerStores
	for _, former := range c.stores {
		// Without a report, a successor may have kept the former store's files.
		if former.record.SuccessorId == s.record.Id && (s.hasFormerStores || s.status == nil) {
			if mayHaveFormerStores = true; former.memberCount > 0 {
				return true
			}
		}
	}
	mayHoldAnyGroup := mayHaveFormerStores || s.mayHaveUnreportedReplicas()
	for _, g := range c.groupsByName {
		mayHoldGroup := (mayHoldAnyGroup && !g.isCreatedWithout(s)) || slices.Contains(g.unlistedHolderIDs, s.record.Id)
		if mayHoldGroup && (!c.isLive(g.observed.leader) || g.isRecovering()) {
			return true
		}
	}
	return false
}

// isCreatedWithout reports whether s has not been live since before CreateGroup allocated g. Only a live store gets a replica.
func (g *group) isCreatedWithout(s *store) bool {
	return !s.live && g.creationTime.After(s.lastReport.Add(livenessTimeout))
}

// mayHaveUnreportedReplicas reports whether s.removals may be incomplete. The catalog does not record removals,
// so a controller learns them from a complete report, and scheduleRemoval skips a lost store.
func (s *store) mayHaveUnreportedReplicas() bool {
	return !s.live && (s.liveTime.IsZero() || s.nextSequence == 0)
}

// mayHoldLastCopy reports whether a recovery may need the replica on s that the group has removed. The voters
// that replaced it may have been lost while s was away, unless their leader has reported since s returned (I13).
func (c *Controller) mayHoldLastCopy(s *store, groupID uint64) bool {
	g := c.groups[groupID]
	if g == nil || g.isRetired || groupID == catalog.MetaGroupID {
		return false
	}
	return !c.hasLeaderSinceReturn(g, s)
}

// mayHoldLastReplacedCopy is mayHoldLastCopy for the replica on s of a group that successor has replaced.
func (c *Controller) mayHoldLastReplacedCopy(s *store, successor *group) bool {
	return !catalog.IsVoter(successor.config, s.record.Id) && (successor.needsFormerCopiesOn(s) || !c.hasLeaderSinceReturn(successor, s))
}

// hasLeaderSinceReturn reports whether a live leader of g has reported since s last started a session or became live.
func (c *Controller) hasLeaderSinceReturn(g *group, s *store) bool {
	leader := c.stores[g.observed.leader]
	return c.isLive(g.observed.leader) && !leader.lastReport.Before(s.sessionTime) && !leader.lastReport.Before(s.liveTime)
}
