package control

import (
	"math"
	"slices"
	"time"

	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

const (
	// settleTime is how long a store must have reported without interruption, neither degraded
	// nor low on space, before balancing gives it anything. A move for zone spread needs only the reports.
	settleTime = 10 * time.Second
	// maxIncomingCount limits the unfinished balancing moves to one store.
	maxIncomingCount = 64
	maxMovesPerSweep = 2000
	// For returnDuration after a store was degraded or low on space, maxReturningCount replaces maxIncomingCount.
	returnDuration    = time.Minute
	maxReturningCount = 4

	// A store is overloaded if its load exceeds both minOverload and 1.5 times
	// the mean. It sheds one group per shedInterval once that has lasted for
	// overloadDuration; moving replicas, which copies data, waits twice as long.
	minOverload      = 32 << 20 // bytes per second
	overloadDuration = 3 * time.Minute
	shedInterval     = 10 * time.Second
	// hotLoad is the load from which only load balancing moves a group, so that
	// balancing by count cannot undo its work.
	hotLoad = minOverload / 16
)

// overload gives load balancing its hysteresis.
type overload struct{ nextShed time.Time }

func computeLoadLimit(meanLoad uint64) uint64 { return max(minOverload, meanLoad*3/2) }

// updateOverload takes in the load of one sweep, and reports whether the store should give up one group now.
func (o *overload) updateOverload(load, meanLoad uint64, duration time.Duration, now time.Time) (shouldShed bool) {
	switch {
	case load <= computeLoadLimit(meanLoad):
		o.nextShed = time.Time{}
	case o.nextShed.IsZero():
		o.nextShed = now.Add(duration)
	case !now.Before(o.nextShed):
		o.nextShed = now.Add(shedInterval)
		return true
	}
	return false
}

// balancer evens out the stores during one sweep. It implements allocator.Mover.
type balancer struct {
	*Controller
	mean tally // over the preferred stores; leaderCount and writeLoad are weighted by their slowdowns
	// utilization is the assigned share of the capacity of all stores that can lead.
	utilization float64
}

func (c *Controller) balance() {
	b := balancer{Controller: c, utilization: c.computeUtilization()}
	b.evacuateLeaders()
	c.updateSlowdowns()
	storeCount := 0
	var capacity float64
	for _, s := range c.stores {
		s.updateFilling(b.utilization, c.now)
		if s.isPreferred() {
			storeCount++
			capacity += 1 / s.getWeight()
			b.mean.writeLoad += s.writeLoad
			b.mean.leaderCount += s.leaderCount
			b.mean.leaderLoad += s.leaderLoad
			b.mean.replicaLoad += s.replicaLoad
		}
	}
	if storeCount == 0 || c.now.Sub(c.startTime) < settleTime {
		return
	}
	b.mean.leaderCount = int(float64(b.mean.leaderCount) / capacity)
	b.mean.writeLoad = uint64(float64(b.mean.writeLoad) / capacity)
	b.mean.leaderLoad /= uint64(storeCount)
	b.mean.replicaLoad /= uint64(storeCount)

	if meta := c.groups[catalog.MetaGroupID]; b.isStable(meta) {
		if target := c.allocator.Diversify(meta.target); target != nil {
			c.setTarget(meta, target)
		}
	}
	b.replaceImpairedVoters()
	b.balanceWrites()
	b.balanceDisks()
	c.allocator.Rebalance(b, maxMovesPerSweep)
	b.balanceLeaderCounts()
	for _, s := range c.stores {
		if s.leaderOverload.updateOverload(s.leaderLoad, b.mean.leaderLoad, overloadDuration, c.now) {
			b.shedLeader(s)
		}
		if s.replicaOverload.updateOverload(s.replicaLoad, b.mean.replicaLoad, 2*overloadDuration, c.now) {
			b.shedReplica(s)
		}
	}
}

func (b balancer) hasStableSession(s *store) bool { return b.now.Sub(s.sessionTime) >= settleTime }

func (b balancer) isSettled(s *store) bool {
	return s.isPreferred() && b.hasStableSession(s) && b.now.Sub(s.lastAvoidedTime) >= settleTime
}

// isStable reports whether the group is healthy and has no change under way.
func (b balancer) isStable(g *group) bool {
	return !g.busy && g.isSettled() && b.isLive(g.leader) && b.health.computeGroupHealth(g).IsHealthy()
}

func (b balancer) isMovable(g *group) bool {
	return !b.isPinned(g) && !b.now.Before(g.nextTransferTime) && b.isStable(g)
}

// CanReceive asks only whether the store can hold a replica if improvesSpread is set. Zone spread is
// durability, whereas degradation and the gradual return protect latency, and outlast their cause by minutes.
func (b balancer) CanReceive(storeID uint64, improvesSpread bool) bool {
	s := b.getOrAddStore(storeID)
	canStore := s.isAvailable() && s.hasRoomFor(0) && !s.refusesImports() && !s.status.GetMemoryFull()
	if !canStore || !b.hasStableSession(s) || s.incomingCount >= maxIncomingCount {
		return false
	}
	isReturning := b.now.Sub(s.lastAvoidedTime) < returnDuration
	return improvesSpread || (b.isSettled(s) && (!isReturning || s.incomingCount < maxReturningCount))
}

func (b balancer) CanMove(groupID uint64, improvesSpread bool) bool {
	g := b.groups[groupID]
	if improvesSpread {
		return !g.isManual() && b.isStable(g)
	}
	return !g.isManual() && b.isMovable(g) && !b.isHot(g)
}

func (b balancer) Move(groupID uint64, storeIDs []uint64) {
	g := b.groups[groupID]
	for _, storeID := range g.target {
		s := b.stores[storeID]
		s.replicaLoad -= g.load
		s.assignedBytes -= g.sizeBytes
		if !slices.Contains(storeIDs, storeID) {
			s.outgoingCount++
		}
	}
	for _, storeID := range storeIDs {
		s := b.stores[storeID]
		s.replicaLoad += g.load
		s.assignedBytes += g.sizeBytes
		if !slices.Contains(g.target, storeID) {
			s.incomingCount++
			s.incomingBytes += g.sizeBytes
		}
	}
	b.setTarget(g, storeIDs)
}

// isHot reports whether the group has a high load, and several times the mean.
func (b balancer) isHot(g *group) bool {
	return g.load > max(hotLoad, 4*b.mean.leaderLoad/uint64(max(1, b.mean.leaderCount)))
}

// balanceLeaderCounts hands leaderships to members that have clearly fewer. A
// restarted store regains its share in about 30 sweeps.
func (b balancer) balanceLeaderCounts() {
	tolerance := max(3, b.mean.leaderCount/10)
	quota := max(2, b.mean.leaderCount/30)
	minCount, maxCount := math.MaxInt, 0
	for _, s := range b.stores {
		if s.canLead() {
			maxCount = max(maxCount, s.weighLeaderCount(0))
		}
		if b.canTakeColdLeader(s) {
			minCount = min(minCount, s.weighLeaderCount(1))
		}
	}
	if maxCount-minCount <= tolerance {
		return
	}
	receivedCounts := map[*store]int{}
	hasReceiver := func(g *group) bool {
		leader := b.stores[g.leader]
		// A store that lacks leaders itself gives up none.
		if leader == nil || g.id == catalog.MetaGroupID || leader.weighLeaderCount(0) < b.mean.leaderCount-tolerance {
			return false
		}
		receiver := b.findColdReceiver(g)
		return receiver != nil && leader.weighLeaderCount(0)-receiver.weighLeaderCount(1) > tolerance && receivedCounts[receiver] < quota && b.isStable(g)
	}
	for g := range b.selectGroups(hasReceiver) {
		if receiver := b.findColdReceiver(g); b.fitsWriteLoad(g, receiver) && b.fitsLeaderLoad(g, receiver) && b.isMovable(g) && !b.isHot(g) {
			receivedCounts[receiver]++
			b.transferLeader(g, receiver)
		}
	}
}

// findColdReceiver returns the member with the fewest leaderships among those that may gain one, or nil.
func (b balancer) findColdReceiver(g *group) (receiver *store) {
	for _, s := range g.getTargetStores() {
		if (receiver == nil || s.weighLeaderCount(1) < receiver.weighLeaderCount(1)) && b.canTakeColdLeader(s) {
			receiver = s
		}
	}
	return receiver
}

// fitsLeaderLoad reports whether shedLeader would leave the group's leadership on receiver.
func (b balancer) fitsLeaderLoad(g *group, receiver *store) bool {
	return g.load <= receiver.leaderLoad/100 || receiver.leaderLoad+g.load <= computeLoadLimit(b.mean.leaderLoad)
}

func (b balancer) canTakeColdLeader(s *store) bool {
	return b.isSettled(s) && s.writeOverloadTime.IsZero()
}

func (b balancer) transferLeader(g *group, receiver *store) {
	b.stores[g.leader].removeLeader(g)
	receiver.addLeaders(g.getUsage())
	b.detach(g)
	g.nextTransferTime = b.now.Add(transferCooldown)
	b.actions.sendToLeader(g, &metapb.Action{Kind: metapb.Action_KIND_TRANSFER_LEADER, StoreId: receiver.record.Id})
}

// computeGain returns by how much moving load from one store to another lowers
// the higher of their loads. Moving a load that dominates its store gains nothing.
func computeGain(load, sourceLoad, targetLoad uint64) int64 {
	return int64(sourceLoad) - int64(max(sourceLoad-load, targetLoad+load))
}

// shedLeader transfers the leadership that relieves s most.
func (b balancer) shedLeader(s *store) {
	var bestGroup *group
	var bestReceiver *store
	bestGain := int64(s.leaderLoad / 100)
	for g := range b.selectGroups(func(g *group) bool { return g.leader == s.record.Id && g.isWritten() }) {
		if g.id == catalog.MetaGroupID || !b.isMovable(g) {
			continue
		}
		for _, storeID := range g.target {
			receiver := b.stores[storeID]
			if gain := computeGain(g.load, s.leaderLoad, receiver.leaderLoad); gain > bestGain && b.isSettled(receiver) && b.fitsWriteLoad(g, receiver) {
				bestGroup, bestReceiver, bestGain = g, receiver, gain
			}
		}
	}
	if bestGroup != nil {
		b.transferLeader(bestGroup, bestReceiver)
	}
}

// shedReplica moves the replica that relieves s most to the least loaded store
// of the same zone.
func (b balancer) shedReplica(s *store) {
	coolest := s
	for storeID, other := range b.stores {
		if other.record.Zone == s.record.Zone && other.replicaLoad < coolest.replicaLoad && b.CanReceive(storeID, false) {
			coolest = other
		}
	}
	var bestGroup *group
	bestGain := int64(s.replicaLoad / 20)
	for g := range b.selectGroups(func(g *group) bool { return g.isWritten() && slices.Contains(g.target, s.record.Id) }) {
		if g.id == catalog.MetaGroupID || g.isManual() || slices.Contains(g.target, coolest.record.Id) {
			continue
		}
		if gain := computeGain(g.load, s.replicaLoad, coolest.replicaLoad); gain > bestGain && b.FitsDisk(g.id, coolest.record.Id, false) && b.isMovable(g) {
			bestGroup, bestGain = g, gain
		}
	}
	if bestGroup == nil {
		return
	}
	if target := b.allocator.Replace(bestGroup.target, s.record.Id, coolest.record.Id); slices.Contains(target, coolest.record.Id) {
		b.Move(bestGroup.id, target)
	}
}
