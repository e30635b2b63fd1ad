package promises

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
)

// buildValidHistory returns a batch, an append with an unknown outcome, a fence and a seal.
func buildValidHistory() *groupHistory {
	logSize := size{inlineBytes: 6, totalBytes: 6}
	return &groupHistory{
		finalLog: []recordID{1, 2, 3},
		appends: []appendCall{
			{interval: interval{1, 2}, records: []recordID{1, 2}},
			{interval: interval{3, 4}, records: []recordID{3}, predecessor: 1, err: api.Unknownf(api.Code_CODE_TIMEOUT, "timeout")},
		},
		views: []view{
			{interval: interval{5, 6}, state: state{nextOffset: 3, epoch: 1}, isLinearizable: true, hasCommandState: true, isFence: true, size: logSize},
			{interval: interval{7, 8}, state: state{nextOffset: 3, epoch: 1, sealCount: 1}, isLinearizable: true, hasCommandState: true, size: logSize, storedBytes: 9},
		},
	}
}

func TestCheckerReportsEachViolation(t *testing.T) {
	require.Empty(t, checkGroup(buildValidHistory(), nil))
	require.Contains(t, checkGroup(buildValidHistory(), []interval{{0, 3}})[0], "majority: ")
	for promise, violate := range map[string]func(*groupHistory){
		"unaltered":              func(g *groupHistory) { g.finalLog[2] = identifyRecord(make([]byte, 20)) },
		"one log":                func(g *groupHistory) { g.sightings = []sighting{{1, 3}} },
		"exactly once":           func(g *groupHistory) { g.finalLog[2] = 1 },
		"durable":                func(g *groupHistory) { g.finalLog = g.finalLog[:1] },
		"refused is not applied": func(g *groupHistory) { g.appends[1].err.Outcome = api.Outcome_OUTCOME_REFUSED },
		"real-time order":        func(g *groupHistory) { g.appends[1].interval = interval{9, 10} },
		"atomic batch":           func(g *groupHistory) { g.appends[1].records = []recordID{3, 4} },
		"expected offset":        func(g *groupHistory) { g.appends[1].expectedOffset = new(uint64(1)) },
		"call order":             func(g *groupHistory) { g.appends[0].predecessor = 3 },
		"call order/acknowledged upload": func(g *groupHistory) {
			g.finalLog[2], g.appends[0].predecessor = api.SideloadThresholdBytes, api.SideloadThresholdBytes
			g.appends[1] = appendCall{interval: interval{0, 4}, records: g.finalLog[2:], offset: 2}
		},
		"deletion":              func(g *groupHistory) { g.deletionTime = 6 },
		"seal":                  func(g *groupHistory) { g.views[1].nextOffset = 2 },
		"truncation on request": func(g *groupHistory) { g.views[1].firstOffset = 1 },
		"cursor":                func(g *groupHistory) { g.views[1].firstOffset = 1 },
		"skip": func(g *groupHistory) {
			g.truncations = []truncation{{interval: interval{9, 10}, beforeOffset: 5, isSkip: true}}
		},
		"exact size":        func(g *groupHistory) { g.views[1].size.inlineBytes++ },
		"byte limit":        func(g *groupHistory) { g.retention = &api.Retention{MaxBytes: 8} },
		"linearizable read": func(g *groupHistory) { g.views[1].epoch = 0 },
		"fence":             func(g *groupHistory) { g.views[0].nextOffset = 2 },
	} {
		g := buildValidHistory()
		violate(g)
		requireViolation(t, checkGroup(g, nil), promise)
	}
}

// requireViolation ignores the part of name after a slash, which tells apart the cases of one promise.
func requireViolation(t *testing.T, found violations, name string) {
	t.Helper()
	promise, _, _ := strings.Cut(name, "/")
	require.Contains(t, "\n"+strings.Join(found, "\n"), "\n"+promise+": ", name)
}

// checkBadHistories requires that build returns a valid history, and that check reports each change to it.
func checkBadHistories[H any](t *testing.T, build func() H, check func(H) violations, changes map[string]func(H)) {
	t.Helper()
	require.Empty(t, check(build()))
	for name, change := range changes {
		changed := build()
		change(changed)
		requireViolation(t, check(changed), name)
	}
}
