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
	// stalledCheckPause is how long a check that timed out keeps other groups from the same replicas.
	stalledCheckPause = 2 * importStallTime
)

// stallTracker finds the groups whose requests neither succeed nor fail, as when the disks of a majority stall.
// Their files keep running, because they may merely be queued at a busy leader, but return their slots. No group
// with the same leader and replicas starts anything meanwhile, which bounds the stalled files.
type stallTracker struct {
	// unitCounts holds the slot units of each group that has running files.
	unitCounts map[*groupRun]int
	// stalledUnitCount is the part of them that was stalled at the last update.
	stalledUnitCount int
	// An element of stalledUntil lasts until the first update after its time.
	stalledUntil map[stallKey]time.Time
}

func newStallTracker() stallTracker {
	return stallTracker{unitCounts: make(map[*groupRun]int), stalledUntil: make(map[stallKey]time.Time)}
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
func (t *stallTracker) update(now time.Time) {
	maps.DeleteFunc(t.stalledUntil, func(_ stallKey, endTime time.Time) bool { return now.After(endTime) })
	idleGroups := make(map[stallKey][]*groupRun)
	var activeGroups []*Group
	for g := range t.unitCounts {
		if g.isStalled = false; g.activity.getIdleTime() < importStallTime {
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
	for key, groups := range idleGroups {
		t.stalledUntil[key] = now
		for _, g := range groups {
			g.isStalled = true
			t.stalledUnitCount += t.unitCounts[g]
		}
	}
}

// recordCheckTimeout cannot tell the leader, which the failed call has forgotten.
func (t *stallTracker) recordCheckTimeout(group *Group) {
	t.stalledUntil[stallKey{replicas: makeStallKey(group).replicas}] = time.Now().Add(stalledCheckPause)
}

// checkGroup returns an error if group, which may be nil, must start nothing.
func (t *stallTracker) checkGroup(group *Group) error {
	if len(t.stalledUntil) == 0 || group == nil {
		return nil
	}
	if key := makeStallKey(group); !t.stalledUntil[key].IsZero() || !t.stalledUntil[stallKey{replicas: key.replicas}].IsZero() {
		return api.Refusedf(api.Code_CODE_UNAVAILABLE, "requests to the nodes of group %q (%s) make no progress", group.name, key.replicas)
	}
	return nil
}
