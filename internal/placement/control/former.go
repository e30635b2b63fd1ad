package control

import (
	"cmp"
	"slices"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

// retireFormerStore handles a store whose files remain in the directory of s. Those
// files may be a group's last copy, so they stay until the group has removed the
// former store. That needs a rebuilt replica first, for which they may leave no room.
func (c *Controller) retireFormerStore(formerID uint64, s *store) *metapb.Discard {
	if !c.warm || c.now.Sub(c.startTime) < livenessTimeout {
		return nil
	}
	discard := &metapb.Discard{StoreId: formerID, KeepGroupIds: slices.Clone(s.unscannedGroupIDs)}
	former := c.stores[formerID]
	if former != nil && former.live {
		// The directory was a copy, and the original still runs. A store that
		// stopped just before s started looks live too, until its timeout.
		if former.lastReport.Sub(s.sessionTime) > livenessTimeout {
			return discard
		}
		return nil
	}
	if former != nil && (former.record.State != api.NodeState_NODE_STATE_LOST || former.record.SuccessorId == 0) {
		c.markLost(former, s)
	}
	// A recovery has deleted the group that listed the former store, and its successor has too few copies yet (I13).
	for g := range c.listRepresentatives() {
		if g.needsFormerCopiesOn(s) {
			return nil
		}
	}
	// The files of a store that never registered are kept for any group that lacks a member.
	isNeeded := func(member *pb.Member) bool {
		return member.StoreId == formerID || (former == nil && !c.isLive(member.StoreId))
	}
	// By then the leaders' reports describe their followers after the former store's last write.
	mayDiscardEarly := s.lacksRoomForRebuild() && c.now.Sub(s.sessionTime) >= livenessTimeout
	for _, g := range c.groups {
		// Only a leader proves that the configuration is current. A later one may have listed the former store.
		isLeaderless := g.id != catalog.MetaGroupID && !c.isLive(g.observed.leader)
		if isLeaderless || (slices.ContainsFunc(g.config.Members, isNeeded) && (!mayDiscardEarly || !c.verifyOtherCopies(g, s, formerID))) {
			discard.KeepGroupIds = append(discard.KeepGroupIds, g.id)
		}
		// listGroupsOfUnreadStore handles the other replaced groups.
		for _, log := range g.replacedLogs {
			if isDirectoryMerged(log, formerID, s) && c.mayHoldLastReplacedCopy(s, g) {
				discard.KeepGroupIds = append(discard.KeepGroupIds, log.GroupId)
			}
		}
	}
	return discard
}

// verifyOtherCopies reports whether a quorum of healthy voters has read all its records of the group
// since s started, and starts that check. Health alone covers only the damage that a read has found (I13).
func (c *Controller) verifyOtherCopies(g *group, s *store, formerID uint64) bool {
	if !c.health.isSafeWithout(g, formerID) {
		return false
	}
	// The check for a voter's removal proves the same, and must not be restarted.
	var surplusID uint64
	if g.removalCheck != nil {
		surplusID = g.removalCheck.surplusID
	}
	if !slices.Contains(g.verifiedSessionIDs, s.sessionID) {
		if !c.advanceRemovalCheck(g, surplusID) {
			return false
		}
		g.verifiedSessionIDs = append(g.verifiedSessionIDs, s.sessionID)
	}
	return true
}

// lacksRoomForRebuild reports whether a second copy of the store's files, and the reserve, may not fit.
func (s *store) lacksRoomForRebuild() bool {
	return !s.hasSpace() || s.status.GetDiskAvailableBytes() < 2*s.status.GetDiskUsedBytes()
}

// AdoptFormerGroups adds the groups of earlier generations that only lost stores hold. They are unavailable until their recovery.
func (c *Controller) AdoptFormerGroups(configs []*pb.Descriptor) {
	SortForAdoption(configs)
	for _, config := range configs {
		if len(config.Members) > 0 {
			c.adoptGroup(&pb.ReplicaSummary{Group: config})
		} else {
			c.observeDeletion(config.GroupId)
		}
	}
	c.markUnaddressedStoresLost(0)
}

// markUnaddressedStoresLost handles the members of adopted groups that have not reported to a recovered
// catalog for minSilence. No operator can name them. If one returns, it is active again.
func (c *Controller) markUnaddressedStoresLost(minSilence time.Duration) {
	if catalog.GetGeneration(c.nextGroupID) == 0 {
		return
	}
	for _, s := range c.stores {
		if s.record.Address == "" && s.isInService() && c.now.Sub(s.lastReport) >= minSilence {
			c.editStore(s, func(record *metapb.Store) { record.State = api.NodeState_NODE_STATE_LOST })
		}
	}
}

// SortForAdoption puts the later of two groups first, which has replaced any earlier one of its name, and then the later configuration.
func SortForAdoption(configs []*pb.Descriptor) {
	slices.SortFunc(configs, func(a, b *pb.Descriptor) int {
		return cmp.Or(cmp.Compare(b.GroupId, a.GroupId), cmp.Compare(b.Index, a.Index))
	})
}
