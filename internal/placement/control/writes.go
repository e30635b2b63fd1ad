package control

// Balancing by record rate. A transfer copies nothing, so it follows the load within seconds.
// It cannot oscillate under a steady load: each transfer leaves its receiver clearly below
// the load that its source had, and no other balancing overloads a store with a hot group.

import (
	"cmp"
	"slices"
	"time"

	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

const (
	// leaderWriteWeight is the cost of a record on its leader, which exchanges messages with
	// the client and two or more followers, relative to that on a follower.
	leaderWriteWeight = 3
	// A store is overloaded from 120% of the mean write load down to 110%, but never below minWriteOverload.
	minWriteOverload      = 1000 * leaderWriteWeight
	writeOverloadDuration = 3 * time.Second
	minHotRecordRate      = 20

	// maxWriteTransferCount limits one sweep's transfers from or to one store.
	maxWriteTransferCount = 4
	// A transfer delays its group's writes for a few round trips. A sweep ends
	// once it has transferred groups with this share of the cluster's records.
	maxTransferredPercent = 5
	transferCooldown      = time.Minute
	transferRetryDelay    = 5 * time.Second
)

// observeLoad takes in the leader's report. Unless the group is idle, the previous leader's
// rate holds until the new one has measured.
func (g *group) observeLoad(report *metapb.ReplicaReport) {
	g.load = report.Load
	if (report.RecordRate != nil || report.Load == 0) && g.id != catalog.MetaGroupID {
		g.recordRate = report.GetRecordRate()
	}
}

// observeElection keeps balancing from moving a leadership for the third time within transferCooldown.
func (g *group) observeElection(now time.Time) {
	if deadline := g.observed.electionTime.Add(transferCooldown); deadline.After(g.nextTransferTime) {
		g.nextTransferTime = deadline
	}
	g.observed.electionTime = now
}

// getLeadershipLoad returns the write load that moves with the group's leadership.
func (g *group) getLeadershipLoad() uint64 { return (leaderWriteWeight - 1) * g.recordRate }

// isWriteHot reports whether the group's leadership is at least 0.5% of the mean write load.
func (b balancer) isWriteHot(g *group) bool {
	return g.recordRate >= minHotRecordRate && g.getLeadershipLoad() >= b.mean.writeLoad/200
}

// fitsWriteLoad reports whether other balancing may transfer the group to receiver, without balanceWrites undoing that.
func (b balancer) fitsWriteLoad(g *group, receiver *store) bool {
	return !b.isWriteHot(g) || receiver.weighWriteLoad(g.getLeadershipLoad()) <= max(minWriteOverload*9/10, b.mean.writeLoad)
}

func (b balancer) isWriteOverloaded(s *store) bool {
	percent := uint64(120)
	if !s.writeOverloadTime.IsZero() {
		percent = 110
	}
	return s.weighWriteLoad(0) > max(minWriteOverload, b.mean.writeLoad*percent/100)
}

// balanceWrites transfers leaderships away from the overloaded stores, the busiest groups first.
func (b balancer) balanceWrites() {
	for _, s := range b.stores {
		updateStartTime(&s.writeOverloadTime, b.isWriteOverloaded(s), b.now)
	}
	var totalRate, transferredRate uint64
	for _, total := range b.listRepresentatives() {
		totalRate += total.recordRate
	}
	candidates := slices.Collect(b.selectGroups(func(g *group) bool {
		return g.isWritten() && b.isLive(g.leader) && hasLasted(b.stores[g.leader].writeOverloadTime, writeOverloadDuration, b.now)
	}))
	candidates = slices.DeleteFunc(candidates, func(g *group) bool { return !b.isWriteHot(g) || b.now.Before(g.nextTransferTime) })
	slices.SortFunc(candidates, func(x, y *group) int { return cmp.Or(cmp.Compare(y.recordRate, x.recordRate), cmp.Compare(x.id, y.id)) })
	transferCounts := map[*store]int{}
	for _, g := range candidates {
		source, receiver := b.stores[g.leader], b.findWriteReceiver(g)
		if receiver == nil || max(transferCounts[source], transferCounts[receiver]) >= maxWriteTransferCount {
			continue
		}
		transferCounts[source]++
		transferCounts[receiver]++
		b.transferLeader(g, receiver)
		if transferredRate += g.recordRate; transferredRate >= totalRate*maxTransferredPercent/100 {
			return
		}
	}
}

// findWriteReceiver returns the least loaded voter that, as the leader, would stay a tenth below
// the present leader's load, or nil. A group that causes most of its leader's load needs a quarter:
// it would overload any similar store, and moving the others delays fewer writes.
func (b balancer) findWriteReceiver(g *group) (receiver *store) {
	source := b.stores[g.leader]
	if !b.isWriteOverloaded(source) || b.isPinned(g) || !g.isSettled() {
		return nil
	}
	maxLoad := source.weighWriteLoad(0) * 9 / 10
	if leaderWriteWeight*g.recordRate > source.writeLoad/2 {
		maxLoad = source.weighWriteLoad(0) * 3 / 4
	}
	for _, s := range g.getTargetStores() {
		if load := s.weighWriteLoad(g.getLeadershipLoad()); load <= maxLoad && b.isSettled(s) && b.canTransfer(g, s) {
			receiver, maxLoad = s, load-1
		}
	}
	return receiver
}

// updateStartTime keeps startTime at the time since which isActive has been true, or zero.
func updateStartTime(startTime *time.Time, isActive bool, now time.Time) {
	if !isActive {
		*startTime = time.Time{}
	} else if startTime.IsZero() {
		*startTime = now
	}
}

func hasLasted(startTime time.Time, duration time.Duration, now time.Time) bool {
	return !startTime.IsZero() && now.Sub(startTime) >= duration
}
