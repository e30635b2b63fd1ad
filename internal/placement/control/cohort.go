package control

// Most groups differ only in name, size and load: they have the stores, the leader and the problems of
// thousands of others. The controller judges one group of each such cohort in place of all, so that
// its periodic work grows with the copysets and the changes, and not with the number of groups.

import (
	"iter"
	"slices"
	"time"

	"github.com/milvale/sidelog/internal/placement/allocator"
	"github.com/milvale/sidelog/internal/placement/catalog"
)

// cohortKey holds all that health, repair and balancing read of a group in a cohort, apart from its usage and its pacing.
type cohortKey struct {
	stores                 [allocator.MaxReplicaCount]*store
	leader, observedLeader uint64
	// problems and isMissing are in the order of stores.
	problems           [allocator.MaxReplicaCount]uint8
	isMissing          [allocator.MaxReplicaCount]bool
	isKnown, isWritten bool
}

// usage is what one or more groups add to the tallies of their stores.
type usage struct {
	groupCount                  int
	sizeBytes, load, recordRate uint64
}

func (g *group) getUsage() usage { return usage{1, g.sizeBytes, g.load, g.recordRate} }

func (g *group) isWritten() bool { return g.load > 0 || g.recordRate > 0 }

type cohort struct {
	key                         cohortKey
	groups                      []*group
	sizeBytes, load, recordRate uint64
}

// cohortTable holds each group either in a cohort or as an individual.
type cohortTable struct {
	// individuals may hold deleted groups until the next formCohorts.
	individuals  []*group
	cohorts      []*cohort
	cohortsByKey map[cohortKey]*cohort
}

// buildCohortKey returns false if the group has state that a key does not cover, or that changes with time alone.
func (g *group) buildCohortKey(now time.Time) (key cohortKey, isCovered bool) {
	o, missing := &g.observed, g.allHolders&^g.holders
	isSpecial := g.id == catalog.MetaGroupID || g.isRetired || len(g.target) < minReplicaCount || (missing != 0 && !g.creationTime.IsZero())
	isChanging := !g.hasSettledConfig() || g.busy || g.copyTarget != nil || now.Before(o.handoverDeadline)
	if isSpecial || isChanging || len(o.damagedStores)+len(o.haltedStores)+len(o.blocked.storeIDs)+len(o.blocked.replacedIDs) > 0 {
		return key, false
	}
	key = cohortKey{stores: g.targetStores, leader: g.leader, observedLeader: o.leader, isKnown: o.isKnown, isWritten: g.isWritten()}
	for _, entry := range o.problems {
		index := slices.Index(g.target, entry.StoreId)
		if index < 0 {
			return key, false
		}
		key.problems[index] = uint8(entry.Problem)
	}
	for index, s := range g.getTargetStores() {
		key.isMissing[index] = missing != 0 && (missing == g.allHolders || missing&g.getMemberBit(s.record.Id) != 0)
	}
	return key, true
}

// detach makes g an individual. It must precede every change of the group's key or usage.
func (t *cohortTable) detach(g *group) {
	c := g.cohort
	if c == nil {
		return
	}
	last := c.groups[len(c.groups)-1]
	c.groups[g.cohortIndex], last.cohortIndex = last, g.cohortIndex
	c.groups = slices.Delete(c.groups, len(c.groups)-1, len(c.groups))
	c.sizeBytes, c.load, c.recordRate = c.sizeBytes-g.sizeBytes, c.load-g.load, c.recordRate-g.recordRate
	g.cohort, t.individuals = nil, append(t.individuals, g)
}

// formCohorts moves the individuals that have a key into their cohorts, and drops deleted groups and empty cohorts.
func (t *cohortTable) formCohorts(now time.Time) {
	t.individuals = slices.DeleteFunc(t.individuals, func(g *group) bool {
		key, isCovered := g.buildCohortKey(now)
		if g.isDeleted || !isCovered {
			return g.isDeleted
		}
		c := t.cohortsByKey[key]
		if c == nil {
			c = &cohort{key: key}
			t.cohortsByKey[key], t.cohorts = c, append(t.cohorts, c)
		}
		g.cohort, g.cohortIndex, c.groups = c, len(c.groups), append(c.groups, g)
		c.sizeBytes, c.load, c.recordRate = c.sizeBytes+g.sizeBytes, c.load+g.load, c.recordRate+g.recordRate
		return true
	})
	t.cohorts = slices.DeleteFunc(t.cohorts, func(c *cohort) bool {
		if len(c.groups) == 0 {
			delete(t.cohortsByKey, c.key)
		}
		return len(c.groups) == 0
	})
}

// listRepresentatives yields each individual and one group of each cohort, with the usage of all that it stands for.
func (t *cohortTable) listRepresentatives() iter.Seq2[*group, usage] {
	return func(yield func(*group, usage) bool) {
		for _, g := range t.individuals {
			if !g.isDeleted && !yield(g, g.getUsage()) {
				return
			}
		}
		for _, c := range t.cohorts {
			if len(c.groups) > 0 && !yield(c.groups[0], usage{len(c.groups), c.sizeBytes, c.load, c.recordRate}) {
				return
			}
		}
	}
}

// selectGroups yields the groups that satisfy accept, which must give one answer for all groups of a cohort: the first false
// skips the rest. The cohorts take turns, so that a caller with a quota spreads it. The caller may detach the current group.
func (t *cohortTable) selectGroups(accept func(*group) bool) iter.Seq[*group] {
	return func(yield func(*group) bool) {
		for _, g := range t.individuals {
			if !g.isDeleted && accept(g) && !yield(g) {
				return
			}
		}
		var queue [][]*group
		for _, c := range t.cohorts {
			queue = append(queue, c.groups)
		}
		for ; len(queue) > 0; queue = queue[1:] {
			// Detaching a group reorders only those after it.
			if groups, last := queue[0], len(queue[0])-1; last >= 0 && accept(groups[last]) {
				if !yield(groups[last]) {
					return
				}
				queue = append(queue, groups[:last])
			}
		}
	}
}
