package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/clock"
	"github.com/milvale/sidelog/internal/pb"
)

// clockSettleTime is how long after a jump every connected node judges by the new value.
const clockSettleTime = 3 * time.Second

// wallClock is a node's clock, as an offset from the true time. It outlives a crash.
type wallClock struct {
	offset time.Duration
	// minOffset and maxOffset are the extremes so far.
	minOffset, maxOffset time.Duration
}

func (c *cluster) getTrueTime() time.Time {
	return time.Date(2020, time.January, 1, 0, 0, 0, 0, time.UTC).Add(c.now)
}

func (n *node) Now() time.Time { return n.c.getTrueTime() }

func (w *wallClock) move(distance time.Duration) {
	w.offset += distance
	w.minOffset, w.maxOffset = min(w.minOffset, w.offset), max(w.maxOffset, w.offset)
}

func (c *cluster) jumpClocks(distance time.Duration, nodes ...*node) {
	for _, n := range nodes {
		n.wall.move(distance)
		c.record("clock jump", "store %d, offset %v", n.id, n.wall.offset)
	}
}

func (n *node) observeClock(other *node) {
	if now := n.Now(); other == n || n.c.areConnected(n, other) {
		n.clocks[other.id] = n.clocks[other.id].Update(clock.Reading{Value: now.Add(other.wall.offset), Start: now, End: now, OwnValue: now.Add(n.wall.offset)})
	}
}

func (n *node) GetClock(storeID uint64) *clock.Observation {
	if n.clocks[storeID] == nil {
		n.observeClock(n.c.getNode(storeID)) // A new session pings at once.
	}
	if storeID != n.id && !n.getPeer(storeID).status.Live {
		return nil
	}
	return n.clocks[storeID]
}

// findMajorityOffsets returns the lowest and the highest offset that a majority of the voters has had, in any configuration.
func (g *group) findMajorityOffsets() (low, high time.Duration) {
	for _, descriptor := range append(g.formerDescriptors, g.descriptor) {
		var lows, highs []time.Duration
		for _, member := range descriptor.Members {
			if wall := g.c.getNode(member.StoreId).wall; !member.Learner {
				lows, highs = append(lows, wall.minOffset), append(highs, wall.maxOffset)
			}
		}
		slices.Sort(lows)
		slices.Sort(highs)
		low, high = min(low, lows[descriptor.GetQuorum()-1]), max(high, highs[len(highs)-descriptor.GetQuorum()])
	}
	return low, high
}

// checkEntryTime checks the entry of an append that its client sent at sendTime.
func (g *group) checkEntryTime(entry *pb.Entry, sendTime time.Time) {
	if entry.TimeUncertaintyMs == 0 {
		return // The leader was still at cluster version 1.
	}
	low, _ := g.findMajorityOffsets()
	g.c.check(entry.TimeUnixMs >= sendTime.Add(low).UnixMilli(), "no minority makes data older (I9)",
		"group %d: time %d for an append sent at %d", g.id, entry.TimeUnixMs, sendTime.UnixMilli())
	g.checkAgreedTime(entry.TimeUnixMs - entry.TimeUncertaintyMs)
}

// checkAgreedTime checks a time by which a replica expires records, keys or producers.
func (g *group) checkAgreedTime(timeUnixMs int64) {
	_, high := g.findMajorityOffsets()
	now := g.c.getTrueTime()
	g.c.check(timeUnixMs <= now.Add(high).UnixMilli(), "no minority advances the time (I9)", "group %d: agreed time %d at %d", g.id, timeUnixMs, now.UnixMilli())
}

func TestLeaderWithWrongClockExpiresNoProducer(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		first, other := s.g.newOperation(), s.g.newOperation()
		first.setProducer(&producer{id: 1})
		other.setProducer(&producer{id: 2})
		s.commitOperation(s.node1, first)
		s.isolate(s.node3)
		s.jumpClocks(2*time.Hour, s.node1)
		s.runFor(clockSettleTime)
		s.commitOperation(s.node1, other)
		s.commitOperation(s.node1, first)
		require.Equal(t, 1, s.counts["duplicate"])
	})
}
