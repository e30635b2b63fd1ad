package simulation

import (
	"fmt"
	"maps"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/storage/faultfs"
)

const (
	// sweepInterval is the period of the only heartbeats that a settled group sends.
	sweepInterval = 10 * time.Second
	// convergenceTimeout allows a follower three silent sweeps, and then an election and catch-up.
	convergenceTimeout = 60 * time.Second
	controllerInterval = 300 * time.Millisecond
)

// endFaults ends every fault, and restarts every node that is down except excluded, which may be nil.
func (c *cluster) endFaults(excluded *node) {
	c.record("end of faults", "")
	c.network = network{maxDelay: time.Millisecond}
	for _, n := range c.nodes {
		n.setDiskFaults(faultfs.Faults{})
		n.isHeldDown = n == excluded
		n.maxCommitDelay = time.Millisecond
		if n.isUp() && n.hasFailed.Load() {
			n.cutPower()
		}
		if n.start(); n.isUp() {
			n.isDiskStalled, n.isDraining, n.isDegraded, n.isBacklogged, n.areFetchesSuspended = false, false, false, false, false
			n.crashPoint, n.failsWALSync = "", false
			n.setPaused(false)
			for _, view := range n.peers {
				view.isFrozen = false
			}
		}
	}
}

// checkRecoveryWithout ends all faults but the failure of one node. Every group must then accept a write.
func (c *cluster) checkRecoveryWithout(failed *node) {
	c.t.Helper()
	failed.cutPower()
	c.endFaults(failed)
	for _, g := range c.groups {
		g.checkAcceptsImport(convergenceTimeout)
	}
}

// checkRecovery ends all faults. Every group must then converge without a new
// request, accept a write, and go quiet with exact files and sizes.
func (c *cluster) checkRecovery() {
	c.t.Helper()
	c.endFaults(nil)
	c.runUntil(convergenceTimeout, c.findDivergence)
	for _, g := range c.groups {
		g.checkAcceptsImport(sweepInterval)
	}
	c.runUntil(convergenceTimeout, c.findDivergence)
	// Delayed requests and envelopes arrive, and staged files expire.
	c.runFor(sweepInterval)
	c.runUntil(convergenceTimeout, c.findDivergence)
	c.runFor(time.Second)
	c.checkQuiet()
	c.runUntil(stagedKeyTimeout, c.findKeyMismatch)
	for _, n := range c.nodes {
		if n.isUp() {
			clear(n.damagedUploads)
			n.checkSizesAndReferences()
			n.checkNoOrphans()
			n.checkReportedSizes()
		}
	}
}

// findDivergence describes why the cluster has not converged, or returns "".
func (c *cluster) findDivergence() string {
	for _, g := range c.groups {
		if unmetCondition := g.findDivergence(); unmetCondition != "" {
			return fmt.Sprintf("group %d: %s", g.id, unmetCondition)
		}
	}
	for _, n := range c.nodes {
		if !n.isUp() {
			continue
		}
		if len(n.damagedUploads) > 0 {
			n.scrubFiles()
		}
		if damaged := n.files.ListDamaged(); len(damaged) > 0 {
			return fmt.Sprintf("store %d has not repaired %s", n.id, damaged[0].Name)
		}
		if n.unansweredCount > 0 {
			return fmt.Sprintf("store %d has %d unanswered requests", n.id, n.unansweredCount)
		}
	}
	return ""
}

func (g *group) findDivergence() string {
	for _, n := range g.c.nodes {
		if g.findFormerReplica(n) != 0 {
			return fmt.Sprintf("store %d holds a former replica", n.id)
		}
	}
	if g.getLast().isDeleted {
		return ""
	}
	leaders := g.listLeaders()
	if _, storeID := g.planMembershipChange(); len(leaders) != 1 || storeID != 0 {
		return fmt.Sprintf("%d leaders, pending membership change of store %d", len(leaders), storeID)
	}
	leader := leaders[0].getSummary(g)
	for _, member := range g.descriptor.Members {
		s := g.c.getNode(member.StoreId).getSummary(g)
		if s == nil || s.AppliedIndex != g.getLast().Index || s.Term != g.getLast().Term || s.LeaderStoreId != leader.LeaderStoreId ||
			s.FirstIndex != leader.FirstIndex || s.InlineBytes != leader.InlineBytes || s.SideBytes != leader.SideBytes {
			return fmt.Sprintf("store %d has %v, and the leader has %v", member.StoreId, s, leader)
		}
	}
	return ""
}

func (g *group) checkAcceptsImport(timeout time.Duration) {
	g.c.t.Helper()
	var o *operation
	g.c.waitFor(timeout, fmt.Sprint("an acknowledged import in group ", g.id), func() bool {
		if g.getLast().isSealed || (o != nil && o.isAcknowledged) {
			return true
		}
		if o == nil || o.isResolved {
			o = g.newOperation()
			o.isSideloaded = true
			g.updateLeaderHint()
			o.run()
		}
		return false
	})
}

// checkQuiet checks that one sweep interval has no election, and at most one heartbeat for each live follower.
func (c *cluster) checkQuiet() {
	c.t.Helper()
	// The interval must not begin between a heartbeat and its response.
	previousCount := -1
	c.waitFor(time.Second, "a moment without envelopes", func() bool {
		isSilent := c.counts["envelope"] == previousCount
		previousCount = c.counts["envelope"]
		return isSilent
	})
	followerCount, before := 0, maps.Clone(c.counts)
	for _, g := range c.groups {
		if !g.getLast().isDeleted {
			followerCount += len(g.descriptor.Members) - 1
		}
	}
	c.runFor(sweepInterval)
	countNew := func(kind string) int { return c.counts[kind] - before[kind] }
	heartbeatCount := countNew("heartbeat or keepalive")
	c.check(heartbeatCount <= followerCount && countNew("HeartbeatResponse") <= heartbeatCount && countNew("envelope") == heartbeatCount+countNew("HeartbeatResponse"),
		"settled groups are quiet", "%d envelopes, %d of them heartbeats, for %d followers in %v", countNew("envelope"), heartbeatCount, followerCount, sweepInterval)
}

// checkReportedSizes compares each replica's size in memory with the sum of the model's retained records.
func (n *node) checkReportedSizes() {
	for _, g := range n.c.groups {
		n.set.GetView(g.getTarget(), api.Consistency_CONSISTENCY_FOLLOWER, func(view *replica.View, err *api.Error) {
			if err == nil {
				expected := g.sumRecordSizes(g.getLast().firstOffset, g.getLast().NextOffset)
				n.c.check(view.Size == expected && view.UncommittedSize.TotalBytes() == 0, "size equals recount", "store %d, group %d: view %+v, expected size %+v", n.id, g.id, view, expected)
			}
		})
	}
}
