package control

// A repair or a resize may fill a store further than balancing does, but not until it refuses
// imports: the loss of one node would then stop the writes of every group.

import (
	"cmp"
	"slices"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/storage/disk"
)

// getUnitBytes returns the unit of the store's space thresholds. It is an estimate until the store has reported it.
func (s *store) getUnitBytes() int64 {
	mainStoreBytes := max(0, int64(s.status.GetDiskUsedBytes())-int64(s.status.GetSideBytes()))
	return cmp.Or(int64(s.status.GetDiskReservedBytes())/4, disk.ComputeUnitBytes(int64(s.getCapacityBytes()), mainStoreBytes))
}

// getSpareBytes returns the space that is left until the store refuses imports.
func (s *store) getSpareBytes() int64 {
	return int64(s.status.GetDiskAvailableBytes()) - int64(s.unreportedBytes) - 4*s.getUnitBytes()
}

// canCopy reports whether s keeps a unit for imports with a replica of g, after other copies of pendingBytes.
// A node that was added after a member's failure may use that unit, so that it can take all that an equal disk held.
func (c *Controller) canCopy(g *group, s *store, pendingBytes uint64) bool {
	spareBytes := s.getSpareBytes()
	if !slices.ContainsFunc(g.config.Members, func(member *pb.Member) bool {
		former := c.getOrAddStore(member.StoreId)
		return !former.live && former.lastReport.Before(s.joinTime)
	}) {
		spareBytes -= s.getUnitBytes()
	}
	return g.sizeBytes == 0 || s.getCapacityBytes() == 0 || int64(g.sizeBytes+pendingBytes) <= spareBytes
}

// ignoresSpace reports whether g is copied to storeID at any cost: it is the meta group, it has
// too few voters to take writes, or the store replaces the disk of one of its members.
func (c *Controller) ignoresSpace(g *group, storeID uint64) bool {
	return g.id == catalog.MetaGroupID || g.isRecovering() ||
		slices.ContainsFunc(g.config.Members, func(member *pb.Member) bool { return c.getOrAddStore(member.StoreId).record.SuccessorId == storeID })
}

// canAssign reports whether storeID has the space to be in the target of g.
func (c *Controller) canAssign(g *group, storeID uint64) bool {
	s := c.getOrAddStore(storeID)
	return c.canCopy(g, s, s.plannedBytes) || slices.Contains(g.target, storeID) || catalog.IsVoter(g.config, storeID) || c.ignoresSpace(g, storeID)
}

// canStartCopy checks the space again, because logs grow and take more of a disk than their size.
func (c *Controller) canStartCopy(g *group, s *store) bool {
	return g.copyTarget == s || c.canCopy(g, s, s.copyBytes) || c.ignoresSpace(g, s.record.Id)
}

// exceedsTargetFreeSpace reports whether the copy of g to s has not started, and would not fit even by itself.
// It waits for the report after a finished copy, most of which the previous report may have included already.
func (c *Controller) exceedsTargetFreeSpace(g *group, s *store) bool {
	return g.config.FindStore(s.record.Id) == nil && g.copyTarget != s && s.unreportedBytes == 0 && !c.canCopy(g, s, 0) && !c.ignoresSpace(g, s.record.Id)
}

// listCopyTargets returns the stores of the target that have no voter yet.
func (g *group) listCopyTargets() []*store {
	if g.isOnTarget {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(g.getTargetStores()), func(s *store) bool { return catalog.IsVoter(g.config, s.record.Id) })
}

// releaseFinishedCopy moves a promoted learner's copy to unreportedBytes, because plannedBytes no longer includes it.
func (g *group) releaseFinishedCopy() {
	if g.copyTarget != nil && catalog.IsVoter(g.config, g.copyTarget.record.Id) {
		g.releaseCopy()
	}
}

func (g *group) addPlannedBytes() {
	for _, s := range g.listCopyTargets() {
		s.plannedBytes += g.sizeBytes
	}
}

func (g *group) subtractPlannedBytes() {
	for _, s := range g.listCopyTargets() {
		s.plannedBytes -= min(g.sizeBytes, s.plannedBytes)
	}
}
