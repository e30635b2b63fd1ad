package control

// Balancing by disk use. A store's utilization is the size of the groups that are assigned to it,
// over its capacity. Unlike the reported use, that changes as soon as a move is decided, and has
// no reservations or garbage in it, so no move is decided twice. Every threshold is relative to
// the other stores: a cluster that is full everywhere moves nothing.

import (
	"cmp"
	"slices"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/health"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
)

const (
	// Margins above the cluster's utilization. A store is filling from fillingStartMargin down to
	// fillingEndMargin. Other balancing fills a store only up to shareMargin, so it undoes no move.
	fillingStartMargin = 0.10
	fillingEndMargin   = 0.05
	shareMargin        = 0.02
	// A filling store gives up replicas after fillingDuration, and at once from urgentUtilization.
	fillingDuration   = 30 * time.Second
	urgentUtilization = 0.6
	// One sweep moves at most maxDiskMoveCount replicas from one store, in maxDiskSearchCount searches for a receiver.
	maxDiskMoveCount   = 16
	maxDiskSearchCount = 64

	// lowSpaceBytes is the space that imports can use up before the reports show it.
	lowSpaceBytes = 2 << 30
	// maxEvacuationCount limits the leaderships that one sweep takes from a store that is low on space.
	maxEvacuationCount = 128

	// zoneReturnResetDuration is how long after zoneReturnTime a store must keep its replicas to get the shortest zoneReturnDelay again.
	zoneReturnResetDuration = 3 * time.Hour
)

// diskState holds the hysteresis of a store's two disk conditions.
type diskState struct {
	// isLow is the last result of isLowOnSpace.
	isLow bool
	// fillingTime is when the store began to exceed its share of the bytes, or zero.
	fillingTime time.Time
	// zoneReturnTime is when replicas may return after they have left the store's zone. zoneReturnDelay was the last wait.
	zoneReturnTime  time.Time
	zoneReturnDelay time.Duration
}

// delayZoneReturn doubles the wait whenever the store is full again after it, because its reports omit limits such as inodes.
func (d *diskState) delayZoneReturn(now time.Time) {
	if now.After(d.zoneReturnTime.Add(zoneReturnResetDuration)) {
		d.zoneReturnDelay = time.Minute
	} else if !now.Before(d.zoneReturnTime) {
		d.zoneReturnDelay = min(2*d.zoneReturnDelay, time.Hour)
	}
	d.zoneReturnTime = now.Add(d.zoneReturnDelay)
}

func (d diskState) isFilling() bool { return !d.fillingTime.IsZero() }

// getCapacityBytes excludes what other programs use of the file system.
func (s *store) getCapacityBytes() uint64 {
	return s.status.GetDiskUsedBytes() + s.status.GetDiskAvailableBytes()
}

// getUtilization returns the store's utilization with addedBytes more.
func (s *store) getUtilization(addedBytes uint64) float64 {
	return divideBytes(s.assignedBytes+addedBytes, s.getCapacityBytes())
}

// divideBytes returns 0 for an unknown capacity.
func divideBytes(sizeBytes, capacityBytes uint64) float64 {
	if capacityBytes == 0 {
		return 0
	}
	return float64(sizeBytes) / float64(capacityBytes)
}

// hasRoomFor reports whether a further replica of sizeBytes leaves a fifth of the capacity to the store's groups.
func (s *store) hasRoomFor(sizeBytes uint64) bool {
	usedBytes := max(s.status.GetDiskUsedBytes()+s.incomingBytes, s.assignedBytes)
	return divideBytes(usedBytes+sizeBytes, s.getCapacityBytes()) <= 0.8
}

func (s *store) refusesImports() bool {
	return !s.hasSpace() || s.status.GetSpace() == api.SpaceLargeImportsRefused
}

// lacksPayloadSpace reports whether the store refuses payloads that most stores would accept.
func (s *store) lacksPayloadSpace() bool { return s.live && s.disk.isLow && s.refusesImports() }

// blocksImports reports whether replicas must leave the store whatever its utilization, which refused
// payloads do not raise. It limits the unfinished moves, since those may yet free enough space.
func (s *store) blocksImports() bool {
	return s.lacksPayloadSpace() && s.outgoingCount < maxDiskMoveCount && len(s.removals) == 0
}

// isLowOnSpace reports whether the store may soon refuse imports that most stores would accept.
func (s *store) isLowOnSpace(medianAvailableBytes uint64) bool {
	limitBytes := min(max(lowSpaceBytes, s.getCapacityBytes()/10), medianAvailableBytes/4)
	if s.refusesImports() {
		limitBytes = medianAvailableBytes / 4 * 3
	} else if s.disk.isLow {
		limitBytes += limitBytes / 2
	}
	return s.getCapacityBytes() > 0 && s.status.DiskAvailableBytes < limitBytes
}

func (t *storeTable) computeMedianAvailableBytes() uint64 {
	var sizes []uint64
	for _, s := range t.stores {
		if s.canLead() {
			sizes = append(sizes, s.status.DiskAvailableBytes)
		}
	}
	if len(sizes) == 0 {
		return 0
	}
	slices.Sort(sizes)
	return sizes[len(sizes)/2]
}

func (t *storeTable) computeUtilization() float64 {
	var assignedBytes, capacityBytes uint64
	for _, s := range t.stores {
		if s.canLead() {
			assignedBytes += s.assignedBytes
			capacityBytes += s.getCapacityBytes()
		}
	}
	return divideBytes(assignedBytes, capacityBytes)
}

func (s *store) updateFilling(clusterUtilization float64, now time.Time) {
	margin := fillingStartMargin
	if s.disk.isFilling() {
		margin = fillingEndMargin
	}
	updateStartTime(&s.disk.fillingTime, s.live && s.getUtilization(0) > clusterUtilization+margin, now)
}

func (s *store) needsSpaceUrgently() bool {
	return s.disk.isLow || s.getUtilization(0) >= urgentUtilization
}

func (b balancer) FitsDisk(groupID, storeID uint64, improvesSpread bool) bool {
	s, sizeBytes := b.stores[storeID], b.groups[groupID].sizeBytes
	return s.hasRoomFor(sizeBytes) && b.canCopy(b.groups[groupID], s, s.plannedBytes) && !b.now.Before(s.disk.zoneReturnTime) &&
		(improvesSpread || s.getUtilization(sizeBytes) <= b.utilization+shareMargin)
}

// evacuateLeaders takes the leaderships from the stores that are low on space. An import
// succeeds without one follower, but not without its leader.
func (b balancer) evacuateLeaders() {
	quotas := map[uint64]int{}
	for storeID, s := range b.stores {
		if s.disk.isLow && s.leaderCount > 0 {
			quotas[storeID] = maxEvacuationCount
		}
	}
	for g := range b.selectGroups(func(g *group) bool { return quotas[g.leader] > 0 && g.id != catalog.MetaGroupID }) {
		isUnsuitable := func(s *store) bool { return !s.isPreferred() || !b.canTransfer(g, s) }
		if receiver := chooseLeader(slices.DeleteFunc(slices.Clone(g.getTargetStores()), isUnsuitable)); receiver != nil {
			quotas[g.leader]--
			b.transferLeader(g, receiver)
		}
	}
}

// balanceDisks moves replicas from the filling stores, the fullest first, to the emptiest ones.
func (b balancer) balanceDisks() {
	var donors, receivers []*store
	for storeID, s := range b.stores {
		if s.blocksImports() || hasLasted(s.disk.fillingTime, fillingDuration, b.now) || (s.disk.isFilling() && s.needsSpaceUrgently()) {
			donors = append(donors, s)
		}
		if b.CanReceive(storeID, false) {
			receivers = append(receivers, s)
		}
	}
	if len(donors) == 0 || len(receivers) == 0 {
		return
	}
	slices.SortFunc(donors, compareUtilization)
	for _, donor := range slices.Backward(donors) {
		b.shedBytes(donor, receivers)
	}
}

func compareUtilization(x, y *store) int {
	return cmp.Or(cmp.Compare(x.getUtilization(0), y.getUtilization(0)), cmp.Compare(x.record.Id, y.record.Id))
}

// shedBytes moves donor's replicas, the largest first.
func (b balancer) shedBytes(donor *store, receivers []*store) {
	groups := slices.Collect(b.selectGroups(func(g *group) bool { return g.id != catalog.MetaGroupID && slices.Contains(g.getTargetStores(), donor) }))
	groups = slices.DeleteFunc(groups, func(g *group) bool { return g.sizeBytes == 0 && !donor.blocksImports() })
	slices.SortFunc(groups, func(x, y *group) int { return cmp.Or(cmp.Compare(y.sizeBytes, x.sizeBytes), cmp.Compare(x.id, y.id)) })
	slices.SortFunc(receivers, compareUtilization)
	moveCount, searchCount, blockedCount := 0, 0, b.countBlockedMoves(donor)
	failures := failedSearches{}
	for _, g := range groups {
		if (!donor.disk.isFilling() && !donor.blocksImports()) || moveCount == maxDiskMoveCount || searchCount == maxDiskSearchCount {
			return
		}
		if failures.includesGroup(g) || !b.canLeave(g, donor) {
			continue
		}
		var receiverIDs []uint64
		for _, s := range receivers {
			if s.staysEmptierThan(donor, g.sizeBytes) && b.CanReceive(s.record.Id, false) {
				receiverIDs = append(receiverIDs, s.record.Id)
			}
		}
		searchCount++
		target := b.allocator.Substitute(g.target, donor.record.Id, receiverIDs, donor.needsSpaceUrgently())
		if target == nil && !donor.hasSpace() && donor.outgoingCount <= blockedCount && len(receiverIDs) > 0 {
			target = b.replaceInOtherZone(g, donor, receiverIDs)
		}
		if target == nil {
			failures.addGroup(g)
			continue
		}
		moveCount++
		b.Move(g.id, target)
		donor.updateFilling(b.utilization, b.now)
		slices.SortFunc(receivers, compareUtilization)
	}
}

// replaceInOtherZone returns the target with one of receiverIDs instead of the full donor, or nil if a store that keeps the zone spread has room.
func (b balancer) replaceInOtherZone(g *group, donor *store, receiverIDs []uint64) []uint64 {
	target := b.allocator.ReplaceExcluding(g.target, donor.record.Id, func(storeID uint64) bool {
		return !slices.Contains(g.target, storeID) && !b.stores[storeID].hasRoomFor(g.sizeBytes)
	})
	if !slices.ContainsFunc(target, func(storeID uint64) bool {
		return !slices.Contains(g.target, storeID) && slices.Contains(receiverIDs, storeID)
	}) {
		return nil
	}
	donor.disk.delayZoneReturn(b.now)
	return target
}

// staysEmptierThan reports whether the store, with sizeBytes more, is still clearly emptier than donor. So the moves come to an end.
func (s *store) staysEmptierThan(donor *store, sizeBytes uint64) bool {
	hasMoreSpace := !s.refusesImports() && s.status.DiskAvailableBytes > 4*donor.status.DiskAvailableBytes+s.incomingBytes+sizeBytes
	return s.hasRoomFor(sizeBytes) &&
		(s.getUtilization(sizeBytes) <= donor.getUtilization(0)-fillingEndMargin || (donor.blocksImports() && hasMoreSpace))
}

// canLeave is isMovable, except that low space overrides a pin and a refusal of payloads a manual placement, and that donor's replica may lag.
// If it does, so may those on other stores that lack space: the removal of an unhealthy voter does not wait for them (I12).
func (b balancer) canLeave(g *group, donor *store) bool {
	if g.busy || !g.isSettled() || !b.isLive(g.leader) || (b.isPinned(g) && !donor.disk.isLow) || (g.isManual() && !donor.lacksPayloadSpace()) {
		return false
	}
	verdict := b.health.computeGroupHealth(g)
	hasOtherCause := func(entry *pb.MemberProblem) bool {
		return entry.StoreId != donor.record.Id && !b.stores[entry.StoreId].lacksPayloadSpace()
	}
	isDonorUnhealthy := health.FindProblem(verdict.Problems, donor.record.Id) != pb.Problem_PROBLEM_NONE
	return verdict.IsHealthy() || (isDonorUnhealthy && !verdict.IsUnavailable() && !slices.ContainsFunc(verdict.Problems, hasOtherCause))
}
