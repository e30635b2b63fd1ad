package control

// A group commits at the speed of its slowest needed voter. If every majority needs an impaired
// voter, one that is down, full or degraded, a leadership transfer cannot help, so a replica moves.

import (
	"cmp"
	"slices"

	"github.com/milvale/sidelog/internal/health"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/allocator"
	"github.com/milvale/sidelog/internal/placement/catalog"
)

const (
	maxQuorumMoveCount = 16 // per sweep
	// Above both limits the impaired stores probably share a cause, and copies would add to the load.
	maxImpairedCount   = 2
	maxImpairedPercent = 12
)

// updateImpairments reports whether there are enough impaired stores to block a majority, and few enough to replace them.
func (b balancer) updateImpairments() (shouldReplace bool) {
	impairedCount := 0
	for storeID, s := range b.stores {
		isImpaired := s.memberCount > 0 && !b.IsLivenessUnknown(storeID) && (!s.live || s.isDegraded() || s.lacksPayloadSpace())
		if updateStartTime(&s.impairedTime, isImpaired, b.now); isImpaired {
			impairedCount++
		}
	}
	return impairedCount >= 2 && impairedCount <= max(maxImpairedCount, b.countInService()*maxImpairedPercent/100)
}

func (b balancer) isImpaired(s *store) bool {
	return hasLasted(s.impairedTime, blockingVoterTimeout, b.now)
}

// needsImpairedVoter reports whether the group has a live majority, but none without an impaired voter.
func (b balancer) needsImpairedVoter(g *group) bool {
	unimpairedCount := 0
	for _, s := range g.getTargetStores() {
		if !b.isImpaired(s) {
			unimpairedCount++
		}
	}
	return unimpairedCount <= len(g.target)/2 && b.countLive(g.target) > len(g.target)/2
}

// replaceImpairedVoters moves one replica of each group that needs an impaired voter, the busiest groups
// first. An idle group waits for its first writes, since its copy would gain nothing.
func (b balancer) replaceImpairedVoters() {
	if !b.updateImpairments() {
		return
	}
	candidates := slices.Collect(b.selectGroups(func(g *group) bool {
		return g.id != catalog.MetaGroupID && g.isWritten() && b.needsImpairedVoter(g) && !g.busy && g.isSettled() && b.isLive(g.leader)
	}))
	slices.SortFunc(candidates, func(x, y *group) int {
		return cmp.Or(cmp.Compare(y.recordRate, x.recordRate), cmp.Compare(y.load, x.load), cmp.Compare(x.id, y.id))
	})
	moveCount, failures := 0, failedSearches{}
	for _, g := range candidates {
		if failures.includesGroup(g) {
			continue
		}
		target := b.findUnimpairedTarget(g)
		if target == nil {
			failures.addGroup(g)
			continue
		}
		b.Move(g.id, target)
		if moveCount++; moveCount == maxQuorumMoveCount {
			return
		}
	}
}

// findUnimpairedTarget returns the group's target with one impaired voter replaced, or nil if no store can take it.
// It keeps a healthy voter while another has a problem, because the removal would wait for that one (I12).
func (b balancer) findUnimpairedTarget(g *group) []uint64 {
	var receiverIDs []uint64
	for storeID, s := range b.stores {
		if b.CanReceive(storeID, false) && s.hasRoomFor(g.sizeBytes) {
			receiverIDs = append(receiverIDs, storeID)
		}
	}
	slices.SortFunc(receiverIDs, func(x, y uint64) int {
		return cmp.Or(cmp.Compare(b.stores[x].memberCount+b.stores[x].incomingCount, b.stores[y].memberCount+b.stores[y].incomingCount), cmp.Compare(x, y))
	})
	problems := b.health.computeGroupHealth(g).Problems
	for _, s := range g.getTargetStores() {
		canLeave := len(problems) == 0 || health.FindProblem(problems, s.record.Id) != pb.Problem_PROBLEM_NONE
		if !b.isImpaired(s) || !canLeave || s.isUnderMaintenance() {
			continue
		}
		if target := b.allocator.Substitute(g.target, s.record.Id, receiverIDs, true); target != nil {
			return target
		}
	}
	return nil
}

// failedSearches holds, by copyset, the size of a group for which one sweep has found no receiver.
// The copyset is searched again only for a group of at most half that size.
type failedSearches map[[allocator.MaxReplicaCount]*store]uint64

func (f failedSearches) addGroup(g *group) { f[g.targetStores] = g.sizeBytes }

func (f failedSearches) includesGroup(g *group) bool {
	failedBytes, hasFailed := f[g.targetStores]
	return hasFailed && g.sizeBytes > failedBytes/2
}
