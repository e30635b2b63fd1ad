package promises

import (
	"sort"
	"testing"
	"time"

	"github.com/milvale/sidelog/api"
)

const (
	// timeTolerance covers rounding to milliseconds. Clients and nodes read the same machine's clock.
	timeTolerance = int64(10 * time.Millisecond)
	// skewLimit is the error beyond which a clock counts as wrong.
	skewLimit = 5 * time.Second
)

func (c *checker) checkRetention() {
	for id, offset := range c.offsetOf {
		if call, isKnown := c.origins[id]; isKnown {
			c.checkTimes(call, offset)
		}
	}
	var snapshots []appendCall
	for _, call := range c.appends {
		if call.isSnapshot && call.err == nil {
			snapshots = append(snapshots, call)
		}
	}
	for _, seen := range c.views {
		// A follower that got a Raft snapshot starts at the leader's first offset, and may still lack the records that caused the drop.
		if c.retention.GetDropOldest() && seen.isLinearizable && seen.firstOffset > 0 {
			c.require(c.mayExceedLimit(seen.firstOffset-1, seen.nextOffset), "drop oldest", "view %+v lacks a record that fits", seen)
		}
		c.require(seen.snapshot == nil || seen.firstOffset <= seen.snapshot.CoversBefore, "snapshot", "view %+v lacks records that snapshot %v does not cover", seen, seen.snapshot)
		for _, call := range snapshots {
			if seen.isLinearizable && seen.hasCommandState && call.end < seen.start && (seen.snapshot == nil || seen.snapshot.Offset < call.offset) {
				mayBeDropped := c.isExpired(call, seen.end) || c.retention.GetDropOldest() && c.mayExceedLimit(call.offset+1, seen.nextOffset)
				c.require(mayBeDropped, "snapshot", "view %+v lacks the snapshot at offset %d", seen, call.offset)
			}
		}
	}
}

func (c *checker) isExpired(origin appendCall, now int64) bool {
	maxAge := int64(c.retention.GetMaxAgeMs()) * 1e6
	return maxAge > 0 && now+timeTolerance >= origin.start+maxAge
}

func (c *checker) checkTimes(origin appendCall, offset uint64) {
	index := sort.Search(len(c.shown), func(index int) bool { return c.shown[index].firstOffset > offset })
	if c.retention.GetMaxAgeMs() > 0 && index < len(c.shown) {
		dropTime := c.shown[index].end
		c.require(c.isExpired(origin, dropTime), "max age", "offset %d was gone %v after it was sent", offset, time.Duration(dropTime-origin.start))
	}
	recordTime, isKnown := c.recordTimes[offset]
	if !isKnown {
		return
	}
	c.require(recordTime+timeTolerance >= origin.start, "record time", "the time of offset %d is %v before its call", offset, time.Duration(origin.start-recordTime))
	for _, steady := range c.steadyIntervals {
		if origin.err == nil && steady.start < origin.start && origin.end < steady.end {
			c.require(recordTime <= origin.end+int64(skewLimit), "record time", "the time of offset %d is %v after its call", offset, time.Duration(recordTime-origin.end))
		}
	}
}

// mayExceedLimit is also true if no client saw one of the records.
func (c *checker) mayExceedLimit(firstOffset, nextOffset uint64) bool {
	var totalBytes uint64
	for offset := firstOffset; offset < nextOffset; offset++ {
		id, isKnown := c.recordAt[offset]
		if totalBytes += id.getSizeBytes() + c.origins[id].metadataBytes; !isKnown || totalBytes > c.retention.GetMaxBytes() {
			return true
		}
	}
	return false
}

func TestCheckerReportsEachRetentionViolation(t *testing.T) {
	const second = int64(time.Second)
	// A record of 4 bytes has expired, and a snapshot and a later record are left.
	build := func() *groupHistory {
		return &groupHistory{
			retention: &api.Retention{MaxAgeMs: 5000},
			appends: []appendCall{
				{interval: interval{second, 2 * second}, records: []recordID{4}, hasKey: true},
				{interval: interval{5 * second, 6 * second}, records: []recordID{2}, offset: 1, isSnapshot: true},
				{interval: interval{6 * second, 7 * second}, records: []recordID{3}, offset: 2},
			},
			views: []view{{
				interval: interval{8 * second, 9 * second}, state: state{firstOffset: 1, nextOffset: 3}, isLinearizable: true, hasCommandState: true,
				size: size{inlineBytes: 5, totalBytes: 5}, snapshot: &api.Snapshot{Offset: 1, CoversBefore: 1},
			}},
			recordTimes:     map[uint64]int64{1: 5 * second},
			steadyIntervals: []interval{{0, 10 * second}},
		}
	}
	checkBadHistories(t, build, func(g *groupHistory) violations { return checkGroup(g, nil) }, map[string]func(*groupHistory){
		"max age":             func(g *groupHistory) { g.retention.MaxAgeMs = 9000 },
		"record time/early":   func(g *groupHistory) { g.recordTimes[1] = 4 * second },
		"record time/late":    func(g *groupHistory) { g.recordTimes[1] = 12 * second },
		"drop oldest":         func(g *groupHistory) { g.retention = &api.Retention{MaxBytes: 9, DropOldest: true} },
		"snapshot/young":      func(g *groupHistory) { g.views[0].snapshot = nil },
		"snapshot/incomplete": func(g *groupHistory) { g.views[0].snapshot.CoversBefore = 0 },
		"snapshot/within the limit": func(g *groupHistory) {
			g.retention, g.views[0].snapshot = &api.Retention{MaxBytes: 3, DropOldest: true}, nil
		},
		"exactly once/forgotten key": func(g *groupHistory) {
			g.appends = append(g.appends, appendCall{interval: interval{10 * second, 11 * second}, records: []recordID{4}, offset: 3, hasKey: true})
		},
	})
}
