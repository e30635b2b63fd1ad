package control

// A move can wait for ever on a live store: on a learner that its leader
// cannot fill, or on a full voter, beside which no healthy voter may leave (I12).

import (
	"slices"
	"time"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
)

// blockedLearners lists the learners that their leader cannot reach, or whose disks store nothing.
type blockedLearners struct {
	storeIDs  []uint64
	startTime time.Time
	// replacedIDs are the blocked learners that the present move has given up.
	replacedIDs []uint64
}

func (b *blockedLearners) observeLeader(leader *pb.ReplicaSummary, now time.Time) {
	var storeIDs []uint64
	for _, entry := range leader.Problems {
		isBlocked := entry.Problem == pb.Problem_PROBLEM_UNREACHABLE || entry.Problem == pb.Problem_PROBLEM_DISK_STALLED || entry.Problem == pb.Problem_PROBLEM_DISK_FULL
		if isBlocked && leader.Group.FindStore(entry.StoreId).GetLearner() {
			storeIDs = append(storeIDs, entry.StoreId)
		}
	}
	if !slices.Equal(storeIDs, b.storeIDs) {
		b.storeIDs, b.startTime = storeIDs, now
	}
}

// isBlockedLearner reports whether g lacks a voter that s, a blocked learner, was to provide. Any other move may wait.
func (c *Controller) isBlockedLearner(g *group, s *store) bool {
	blocked := &g.observed.blocked
	if !slices.Contains(blocked.storeIDs, s.record.Id) || !hasLasted(blocked.startTime, copyTargetTimeout, c.now) ||
		!c.isLive(g.observed.leader) || !g.config.FindStore(s.record.Id).GetLearner() {
		return false
	}
	stayingIDs := slices.DeleteFunc(catalog.ListVoters(g.config), func(storeID uint64) bool {
		voter := c.getOrAddStore(storeID)
		return !voter.live || !voter.isInService() || !voter.hasSpace()
	})
	return len(stayingIDs) < len(g.target)
}

// replaceBlockedLearner returns the target with another store than s, or nil. It tries every store before it returns to an earlier one.
func (c *Controller) replaceBlockedLearner(g *group, s *store) []uint64 {
	blocked := &g.observed.blocked
	blocked.replacedIDs = append(blocked.replacedIDs, s.record.Id)
	target := c.allocator.ReplaceExcluding(g.target, s.record.Id, func(storeID uint64) bool {
		return slices.Contains(blocked.replacedIDs, storeID) || !c.canAssign(g, storeID)
	})
	if target == nil {
		blocked.replacedIDs = nil
	}
	return target
}

// isUnbalancedFullVoter reports whether s is much fuller than most stores, and balanceDisks
// will not move its voter of g, which is the meta group or waits to remove another voter.
func (c *Controller) isUnbalancedFullVoter(g *group, s *store) bool {
	return !s.hasSpace() && s.lacksPayloadSpace() && hasLasted(s.impairedTime, blockingVoterTimeout, c.now) &&
		(g.id == catalog.MetaGroupID || g.config.CountVoters() > len(g.target))
}

// isCopyBlocked reports whether the copy that g has reserved cannot progress, or may need a record without an intact copy.
func (c *Controller) isCopyBlocked(g *group) bool {
	return g.copyTarget != nil && (!c.hasIntactVoter(g) || slices.Contains(g.observed.blocked.storeIDs, g.copyTarget.record.Id))
}

func (c *Controller) hasIntactVoter(g *group) bool {
	return slices.ContainsFunc(catalog.ListVoters(g.config), func(storeID uint64) bool {
		return c.isLive(storeID) && !slices.Contains(g.observed.damagedStores, storeID)
	})
}

// countBlockedMoves returns how many of the unfinished moves from donor may never free its space.
func (c *Controller) countBlockedMoves(donor *store) (count int) {
	for _, g := range c.individuals {
		if g.isOnTarget || g.config.FindStore(donor.record.Id) == nil || slices.Contains(g.target, donor.record.Id) {
			continue
		}
		hasBlockedLearner := len(g.observed.blocked.storeIDs) > 0 && hasLasted(g.observed.blocked.startTime, copyTargetTimeout, c.now)
		if hasBlockedLearner || !c.hasIntactVoter(g) || slices.ContainsFunc(g.getTargetStores(), c.isDead) {
			count++
		}
	}
	return count
}
