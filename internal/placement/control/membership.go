package control

import (
	"slices"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/allocator"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

const (
	// One store catches up at most this many learners and bytes in flight at a time. A replica
	// fetches only a few payloads at once, so a larger log has maxBytesInFlightPerCopy.
	maxCopyCount            = 2048
	maxCopyBytes            = 512 << 20
	maxBytesInFlightPerCopy = maxCopyBytes / 4
	// maxCopyStartCount is the number of waiting groups that one store starts in each RetryInterval.
	maxCopyStartCount = 512
	// copyTargetTimeout is how long a move waits for a silent store that has no voter yet.
	copyTargetTimeout = 30 * time.Second
	// blockingVoterTimeout replaces deadAfter for a voter without which no majority can store a payload.
	blockingVoterTimeout = 10 * time.Second
)

// repairTarget replaces the target's stores that cannot hold their replica.
func (c *Controller) repairTarget(g *group) {
	if g.isOnTarget {
		g.observed.blocked.replacedIDs = nil
	}
	stores := g.targetStores // a copy, since setTarget changes it
	for _, s := range stores[:len(g.target)] {
		if !c.needsReplacement(g, s) {
			if c.isBlockedLearner(g, s) {
				if target := c.replaceBlockedLearner(g, s); target != nil {
					c.setTarget(g, target)
				}
			}
			continue
		}
		// A successor registers with its first report and is live after its last page.
		if successor := c.stores[s.record.SuccessorId]; successor != nil && !successor.live && c.now.Sub(successor.lastReport) < livenessTimeout {
			continue
		}
		target := c.allocator.Replace(g.target, s.record.Id, s.record.SuccessorId)
		isTooSmall := func(storeID uint64) bool {
			return !c.canAssign(g, storeID)
		}
		if slices.ContainsFunc(target, isTooSmall) {
			target = c.allocator.ReplaceExcluding(g.target, s.record.Id, isTooSmall)
		}
		// A learner that refuses the payloads would leave the group without its full number of voters for good.
		if target == nil && s.lacksPayloadSpace() && g.config.FindStore(s.record.Id).GetLearner() && c.countLive(catalog.ListVoters(g.config)) < len(g.target) {
			target = c.allocator.ReplaceExcluding(g.target, s.record.Id, func(storeID uint64) bool { return c.stores[storeID].lacksPayloadSpace() || isTooSmall(storeID) })
		}
		if target != nil {
			if s.live && s.refusesImports() && !catalog.IsVoter(g.config, s.record.Id) {
				s.disk.delayZoneReturn(c.now)
			}
			c.setTarget(g, target)
		}
	}
}

// needsReplacement gives up sooner on a store that has no voter yet, since
// choosing another one then discards little.
func (c *Controller) needsReplacement(g *group, s *store) bool {
	hasVoter := g.isOnTarget || catalog.IsVoter(g.config, s.record.Id)
	switch {
	case !s.isInService():
		return true
	case s.live && slices.Contains(g.observed.haltedStores, s.record.Id) && hasLasted(g.observed.haltTime, c.deadAfter, c.now):
		// A leader has applied the entry, so another replica may too.
		return c.isLive(g.observed.leader)
	case hasVoter && c.isUnbalancedFullVoter(g, s):
		return true
	case s.live:
		return !hasVoter && (!s.isAvailable() || s.lacksPayloadSpace() || c.exceedsTargetFreeSpace(g, s) ||
			(!s.isPreferred() && g.config.FindStore(s.record.Id) == nil))
	case hasVoter && s.isUnderMaintenance():
		return false
	case hasVoter:
		return c.isDead(s) || (c.now.Sub(s.lastReport) >= blockingVoterTimeout && !c.IsLivenessUnknown(s.record.Id) && g.lacksPayloadQuorum())
	default:
		return c.now.Sub(s.lastReport) >= min(c.deadAfter, copyTargetTimeout)
	}
}

// lacksPayloadQuorum reports whether a majority of the target is live, but not with space for payloads. A full
// store's replica cannot leave while another voter is down, so the group would refuse imports until deadAfter.
func (g *group) lacksPayloadQuorum() bool {
	liveCount, storingCount := 0, 0
	for _, s := range g.getTargetStores() {
		if s.live {
			liveCount++
		}
		if s.live && !s.lacksPayloadSpace() {
			storingCount++
		}
	}
	return g.id != catalog.MetaGroupID && storingCount <= len(g.target)/2 && liveCount > len(g.target)/2
}

// resizeMetaGroup gives the meta group 5 voters if there are 5 stores, unless only 3 voters survive the loss of a zone or host.
func (c *Controller) resizeMetaGroup() {
	meta := c.groups[catalog.MetaGroupID]
	replicaCount := 3
	// isWorseThanThree reports whether five voters lose their majority with one domain, which three could avoid.
	isWorseThanThree := func(target []uint64, level allocator.Level) bool {
		voters := slices.DeleteFunc(slices.Clone(target), func(storeID uint64) bool { return c.isDead(c.getOrAddStore(storeID)) })
		return len(target) == allocator.MaxReplicaCount && c.allocator.CanSurviveLoss(minReplicaCount, level) &&
			slices.ContainsFunc(voters, func(storeID uint64) bool {
				return len(voters)-c.allocator.CountNeighbors(voters, storeID)[level] <= len(target)/2
			})
	}
	levels := []allocator.Level{allocator.ZoneLevel, allocator.HostLevel}
	losesSurvival := slices.ContainsFunc(levels, func(level allocator.Level) bool {
		return isWorseThanThree(meta.target, level) && !c.allocator.CanSurviveLoss(allocator.MaxReplicaCount, level)
	})
	// A recovered meta group starts with one voter, and must not wait for five live stores.
	if c.countInService() >= allocator.MaxReplicaCount && len(meta.target) >= replicaCount && !losesSurvival && !c.isMetaDecommissioningBlocked() {
		replicaCount = allocator.MaxReplicaCount
	}
	if len(meta.target) == replicaCount {
		return
	}
	target := c.allocator.Resize(meta.target, replicaCount)
	// A learner on a full store would leave the group with four voters at most.
	lacksSpace := replicaCount == allocator.MaxReplicaCount && slices.ContainsFunc(target, func(storeID uint64) bool { return !meta.hasSpaceOn(c.getOrAddStore(storeID)) })
	if c.countLive(target) == replicaCount && !lacksSpace && !slices.ContainsFunc(levels, func(level allocator.Level) bool { return isWorseThanThree(target, level) }) {
		c.setTarget(meta, target)
	}
}

// isMetaDecommissioningBlocked reports whether a meta voter is to retire, and five voters would need a dead or full store.
func (c *Controller) isMetaDecommissioningBlocked() bool {
	meta, usableCount := c.groups[catalog.MetaGroupID], 0
	for _, s := range c.stores {
		if s.isInService() && !c.isDead(s) && meta.hasSpaceOn(s) {
			usableCount++
		}
	}
	return usableCount < allocator.MaxReplicaCount && slices.ContainsFunc(append(catalog.ListVoters(meta.config), meta.target...), func(storeID uint64) bool {
		return c.getOrAddStore(storeID).record.State == api.NodeState_NODE_STATE_DECOMMISSIONING
	})
}

// reconcile sends the next action that brings the group closer to its target.
func (c *Controller) reconcile(g *group) {
	if g.config.Index == catalog.InitialIndex {
		c.createReplicas(g)
	} else if g.late != nil {
		c.createLateFounders(g)
	}
	if g.busy || !g.campaignDeadline.IsZero() {
		return
	}
	if g.copyTarget != nil {
		storeID := g.copyTarget.record.Id
		if catalog.IsVoter(g.config, storeID) || !slices.Contains(g.target, storeID) || !c.isLive(g.leader) {
			g.releaseCopy()
		}
	}
	if g.isOnTarget {
		// A check without a surplus voter is that of verifyOtherCopies.
		if g.removalCheck != nil && g.removalCheck.surplusID != 0 {
			g.removalCheck = nil
		}
		if !g.isRecorded {
			c.dirtyGroups[g.id] = g
		}
		return
	}
	if !c.warm || !c.isLive(g.leader) {
		return
	}
	if action := c.planStep(g); action != nil {
		c.actions.sendToLeader(g, action)
	}
}

// planStep returns the next step of a move: add a learner, promote it, remove
// the surplus voter. A voter leaves only after its replacement votes, so a move
// never lowers the number of healthy voters below the replica count. An unreachable
// voter becomes a learner just before that promotion, which would otherwise raise the quorum.
func (c *Controller) planStep(g *group) *metapb.Action {
	buildChange := func(kind pb.MembershipChange_Kind, storeID uint64) *metapb.Action {
		change := &pb.MembershipChange{Kind: kind, StoreId: storeID, DescriptorIndex: g.config.Index}
		return &metapb.Action{Kind: metapb.Action_KIND_CHANGE_MEMBERSHIP, Change: change}
	}
	if surplusID := c.findSurplusMember(g); surplusID == g.leader {
		return c.planHandover(g)
	} else if surplusID != 0 {
		isVoter := catalog.IsVoter(g.config, surplusID)
		// After a second demotion, any learner may be a former voter. One that is unreachable can repair nothing,
		// and each of its records has two copies that were just verified: that of its replacement, and their source.
		if (!isVoter && (g.config.DemotedStoreId == 0 || !c.isLive(surplusID))) || c.advanceRemovalCheck(g, surplusID) {
			return buildChange(pb.MembershipChange_KIND_REMOVE, surplusID)
		} else if isVoter && !g.removalCheck.isBlockedByDamage() {
			return nil
		}
		// A damaged table is never repaired, so an intact majority may need the target's other stores as voters.
	}
	for _, member := range g.config.Members {
		// A full store makes room for a recovered group only once another learner votes.
		if (g.isRecovering() && !c.getOrAddStore(member.StoreId).hasSpace()) || c.defersDamagedStore(g, member.StoreId) || c.defersPromotion(g, member.StoreId) {
			continue
		}
		if member.Learner && c.isLive(member.StoreId) && (slices.Contains(g.target, member.StoreId) || g.needsDemotedMember()) {
			action := buildChange(pb.MembershipChange_KIND_PROMOTE, member.StoreId)
			action.Change.ReplacedStoreId = c.findUnreachableSurplusVoter(g)
			return action
		}
	}
	for _, storeID := range g.target {
		if g.config.FindStore(storeID) == nil && c.isLive(storeID) && !c.defersDamagedStore(g, storeID) && c.canStartCopy(g, c.stores[storeID]) {
			if g.reserveCopy(c.stores[storeID]) {
				return buildChange(pb.MembershipChange_KIND_ADD_LEARNER, storeID)
			}
			c.queue.awaitCopy(g, c.stores[storeID])
		}
	}
	return nil
}

// needsDemotedMember reports whether a voter was demoted for a promotion that has not happened. It may return before its replacement.
func (g *group) needsDemotedMember() bool {
	return g.config.DemotedStoreId != 0 && g.config.CountVoters() < len(g.target)
}

// findUnreachableSurplusVoter returns the store of a voter that is neither live nor in the target, or 0.
func (c *Controller) findUnreachableSurplusVoter(g *group) uint64 {
	for _, storeID := range catalog.ListVoters(g.config) {
		if !c.isLive(storeID) && !slices.Contains(g.target, storeID) {
			return storeID
		}
	}
	return 0
}

// findSurplusMember returns the store of a member that is not in the target and
// can leave now, or 0. Unreachable voters leave first, then those of the most
// crowded domain, which keeps the spread between the steps of a move, and the leader last.
func (c *Controller) findSurplusMember(g *group) (surplusID uint64) {
	voters := catalog.ListVoters(g.config)
	bestRank, demotedID := 0, uint64(0)
	for _, member := range g.config.Members {
		switch storeID := member.StoreId; {
		case slices.Contains(g.target, storeID), storeID == g.config.DemotedStoreId && g.needsDemotedMember():
		case storeID == g.config.DemotedStoreId:
			demotedID = storeID
		case member.Learner, !c.isLive(storeID) && len(voters) > len(g.target):
			return storeID
		case c.countLive(voters) > len(g.target) && !c.defersRemoval(voters, storeID):
			counts := c.allocator.CountNeighbors(voters, storeID)
			rank := 2 * (counts[allocator.ZoneLevel]*len(voters) + counts[allocator.HostLevel])
			if storeID == g.leader {
				rank--
			}
			if rank > bestRank {
				surplusID, bestRank = storeID, rank
			}
		}
	}
	if surplusID == 0 {
		return demotedID // It comes last, because its check may fail for a long time.
	}
	// A healthy voter stays while the group needs it to make up its replica count (I12).
	verdict := c.health.computeGroupHealth(g)
	if !verdict.HasLeader || verdict.CountHealthyWithout(surplusID) < min(verdict.CountHealthy(), len(g.target)) {
		return 0
	}
	return surplusID
}

// planHandover moves the leadership to a voter that stays.
func (c *Controller) planHandover(g *group) *metapb.Action {
	staying := slices.DeleteFunc(slices.Clone(g.getTargetStores()), func(s *store) bool { return !catalog.IsVoter(g.config, s.record.Id) })
	successor := chooseLeader(staying)
	if successor == nil {
		return nil
	}
	successor.leaderCount++
	return &metapb.Action{Kind: metapb.Action_KIND_TRANSFER_LEADER, StoreId: successor.record.Id}
}

// reserveCopy takes a share of the store's copy budget until the learner is promoted.
func (g *group) reserveCopy(s *store) bool {
	g.releaseCopy()
	bytesInFlight := min(g.sizeBytes, maxBytesInFlightPerCopy)
	if s.copyCount >= maxCopyCount || s.copyBytesInFlight+bytesInFlight > maxCopyBytes || s.record.State == api.NodeState_NODE_STATE_LOST {
		return false
	}
	g.copyTarget, g.copyBytes = s, g.sizeBytes
	s.copyCount++
	s.copyBytes += g.copyBytes
	s.copyBytesInFlight += bytesInFlight
	return true
}

func (g *group) releaseCopy() {
	if s := g.copyTarget; s != nil {
		s.copyCount--
		s.copyBytes -= g.copyBytes
		s.copyBytesInFlight -= min(g.copyBytes, maxBytesInFlightPerCopy)
		if catalog.IsVoter(g.config, s.record.Id) {
			s.unreportedBytes += g.copyBytes
		}
		g.copyTarget = nil
	}
}
