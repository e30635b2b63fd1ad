package client

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/milvale/sidelog/api"
)

const (
	// importStallTime is how long a group's files or check may make no progress and keep their slots.
	importStallTime = 3 * time.Second
	// stalledCheckPause is how long a check that timed out suspends the checks of other groups with the same replicas.
	stalledCheckPause = 2 * importStallTime
	// maxIsolatedTimeouts within stalledCheckPause leave most of maxGroupChecks free, and so suspend nothing.
	maxIsolatedTimeouts = maxGroupChecks / 4
)

// stallTracker finds the groups whose requests neither succeed nor fail, as when the disks of a majority stall.
// Their files keep running, because they may merely be queued at a busy leader, but return their slots. Once they
// exceed maxIsolatedUnits, no group with the same leader and replicas starts anything, which bounds the stalled files.
type stallTracker struct {
	// unitCounts holds the slot units of each group that has running files.
	unitCounts map[*groupRun]int
	// stalledUnitCount is the part of them that was stalled at the last update.
	stalledUnitCount int
	// maxIsolatedUnits is as much as one group can hold, whose stall may have a cause other than its nodes.
	maxIsolatedUnits int
	// An element of stalledUntil lasts until the first update after its time.
	stalledUntil map[stallKey]time.Time
	// checkTimeoutTimes covers the last stalledCheckPause.
	checkTimeoutTimes []time.Time
}

func newStallTracker(maxIsolatedUnits int) stallTracker {
	return stallTracker{maxIsolatedUnits: maxIsolatedUnits, unitCounts: make(map[*groupRun]int), stalledUntil: make(map[stallKey]time.Time)}
}

// stallKey names the nodes that a group's requests depend on. An empty leader stands for any.
type stallKey struct{ leader, replicas string }

func makeStallKey(group *Group) stallKey {
	route := group.GetRoute()
	slices.Sort(route.Replicas)
	return stallKey{route.Leader, strings.Join(route.Replicas, ", ")}
}

// addUnits takes a negative unitCount when a file ends.
func (t *stallTracker) addUnits(g *groupRun, unitCount int) {
	if g.isStalled {
		t.stalledUnitCount -= t.unitCounts[g]
		g.isStalled = false
	}
	if t.unitCounts[g] += unitCount; t.unitCounts[g] == 0 {
		delete(t.unitCounts, g)
	}
}

// update must be called once per pollInterval.
func (t *stallTracker) update(now time.Time, stallTime time.Duration) {
	maps.DeleteFunc(t.stalledUntil, func(_ stallKey, endTime time.Time) bool { return now.After(endTime) })
	idleGroups := make(map[stallKey][]*groupRun)
	var activeGroups []*Group
	for g := range t.unitCounts {
		if g.isStalled = false; g.activity.getIdleTime() < stallTime {
			activeGroups = append(activeGroups, g.group)
		} else {
			key := makeStallKey(g.group)
			idleGroups[key] = append(idleGroups[key], g)
		}
	}
	// Nodes that serve another group are merely busy.
	for index := 0; index < len(activeGroups) && len(idleGroups) > 0; index++ {
		delete(idleGroups, makeStallKey(activeGroups[index]))
	}
	t.stalledUnitCount = 0
	for _, groups := range idleGroups {
		for _, g := range groups {
			g.isStalled = true
			t.stalledUnitCount += t.unitCounts[g]
		}
	}
	if t.stalledUnitCount > t.maxIsolatedUnits {
		for key := range idleGroups {
			t.stalledUntil[key] = now
		}
	}
}

// recordCheckTimeout cannot tell the leader, which the failed call has forgotten.
func (t *stallTracker) recordCheckTimeout(group *Group) {
	now := time.Now()
	t.checkTimeoutTimes = append(slices.DeleteFunc(t.checkTimeoutTimes, func(earlier time.Time) bool { return now.Sub(earlier) > stalledCheckPause }), now)
	if len(t.checkTimeoutTimes) > maxIsolatedTimeouts {
		t.stalledUntil[stallKey{replicas: makeStallKey(group).replicas}] = now.Add(stalledCheckPause)
	}
}

// checkGroup returns an error if group, which may be nil, must start no file or, with isQuery, no query.
func (t *stallTracker) checkGroup(group *Group, isQuery bool) error {
	if len(t.stalledUntil) == 0 || group == nil {
		return nil
	}
	if key := makeStallKey(group); !t.stalledUntil[key].IsZero() || isQuery && !t.stalledUntil[stallKey{replicas: key.replicas}].IsZero() {
		return api.Refusedf(api.Code_CODE_UNAVAILABLE, "requests to the nodes of group %q (%s) make no progress", group.name, key.replicas)
	}
	return nil
}
