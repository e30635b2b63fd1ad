package node

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/clock"
)

const (
	day     = 24 * time.Hour
	century = 36500 * day
)

func withAdjustableClock(n *testNode) { n.options.Clock = &clock.Wall{} }

// jumpClock returns once the peers have seen the jump settle.
func (n *testNode) jumpClock(offset time.Duration) {
	n.options.Clock.SetOffset(offset)
	time.Sleep(5 * time.Second)
}

func (c *testCluster) createGroupWithMaxAge(maxAge time.Duration) testGroup {
	g := c.createGroup()
	g.setRetention(&api.Retention{MaxAgeMs: uint64(maxAge.Milliseconds())})
	return g
}

func (g testGroup) getRecordTime(offset uint64) time.Time {
	g.t.Helper()
	page, err := g.getLeader().Read(g.t.Context(), &api.ReadRequest{GroupId: g.id, FromOffset: offset})
	require.NoError(g.t, err)
	return time.UnixMilli(page.Records[0].TimeUnixMs)
}

// runWithWrongLeaderClock runs test for a clock that is ahead and one that is behind, with and without a stopped voter.
func runWithWrongLeaderClock(t *testing.T, test func(t *testing.T, c *testCluster, injectFault func())) {
	for _, offset := range []time.Duration{8 * day, -8 * day} {
		for _, isVoterDown := range []bool{false, true} {
			t.Run(offset.String()+",voter_down="+strconv.FormatBool(isVoterDown), func(t *testing.T) {
				t.Parallel()
				runCluster(t, func(t *testing.T, c *testCluster) {
					test(t, c, func() {
						if isVoterDown {
							c.nodes[2].stop()
						}
						c.nodes[0].jumpClock(offset)
					})
				}, withAdjustableClock)
			})
		}
	}
}

func TestWrongClockExpiresNoRecord(t *testing.T) {
	runWithWrongLeaderClock(t, func(_ *testing.T, c *testCluster, injectFault func()) {
		earlier, later := c.createGroupWithMaxAge(7*day), c.createGroupWithMaxAge(7*day)
		earlier.appendRecords([]byte("judged by the wrong clock"))
		injectFault()
		later.appendRecords([]byte("stamped by the wrong clock"))
		earlier.requireStableFirstOffset(0)
		c.nodes[0].jumpClock(0)
		later.requireStableFirstOffset(0)
	})
}

func TestWrongClockExpiresNoKey(t *testing.T) {
	runWithWrongLeaderClock(t, func(t *testing.T, c *testCluster, injectFault func()) {
		earlier, later := c.createGroup(), c.createGroup()
		earlier.appendWithOptions([]byte("a"), &api.AppendOptions{IdempotencyKey: "key"})
		injectFault()
		later.appendWithOptions([]byte("a"), &api.AppendOptions{IdempotencyKey: "key"})
		for _, offset := range []time.Duration{time.Until(c.nodes[0].options.Clock.ReadAt(time.Now())), 0} {
			c.nodes[0].jumpClock(offset)
			for _, g := range []testGroup{earlier, later} {
				g.appendRecords([]byte("advances the group's time"))
			}
			for _, n := range c.nodes[:2] {
				require.NoError(t, n.newKeyPruner().pruneDueGroups())
			}
			for _, g := range []testGroup{earlier, later} {
				for _, n := range []*testNode{c.nodes[1], c.nodes[0]} {
					g.moveLeader(n)
					require.True(t, g.hasKey("key"))
				}
			}
		}
	})
}

func (g testGroup) tryAppendAsProducer(producerID uint64) (*api.AppendResponse, error) {
	return g.tryAppend([]byte("a"), &api.AppendOptions{Producer: &api.Producer{Id: producerID, Sequence: 1}})
}

func TestWrongClockExpiresNoProducer(t *testing.T) {
	runWithWrongLeaderClock(t, func(t *testing.T, c *testCluster, injectFault func()) {
		groups := []testGroup{c.createGroup(), c.createGroup()}
		appendAsProducer := func(g testGroup, producerID uint64) bool {
			response, err := g.tryAppendAsProducer(producerID)
			require.NoError(t, err)
			return response.Duplicate
		}
		appendAsProducer(groups[0], 1)
		injectFault()
		appendAsProducer(groups[0], 2)
		appendAsProducer(groups[1], 1)
		c.nodes[0].jumpClock(0)
		for _, g := range groups {
			appendAsProducer(g, 3)
			require.True(t, appendAsProducer(g, 1))
		}
	})
}

func TestMajorityStampsAndExpiresDespiteWrongLeaderClock(t *testing.T) {
	for _, offset := range []time.Duration{8 * day, -8 * day} {
		runCluster(t, func(t *testing.T, c *testCluster) {
			g := c.createGroupWithMaxAge(20 * time.Second)
			c.nodes[0].jumpClock(offset)
			g.appendRecords([]byte("a"))
			require.WithinDuration(t, time.Now(), g.getRecordTime(0), 100*time.Millisecond)
			require.Equal(t, []int64{offset.Milliseconds(), 0}, []int64{c.nodes[0].GetStatus().ClockSkewMs, c.nodes[1].GetStatus().ClockSkewMs})
			time.Sleep(14 * time.Second)
			g.requireStableFirstOffset(0)
			g.requireStableFirstOffset(1)
		}, withAdjustableClock)
	}
}

func TestRecordStampedInTheFutureStillExpires(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		idle, busy := c.createGroupWithMaxAge(time.Minute), c.createGroupWithMaxAge(time.Minute)
		c.nodes[2].stop()
		c.nodes[0].jumpClock(century)
		for _, g := range []testGroup{idle, busy} {
			g.appendRecords([]byte("a"), []byte("b"))
			require.Greater(t, time.Until(g.getRecordTime(0)), day)
			g.requireStableFirstOffset(0)
		}
		c.nodes[0].jumpClock(0)
		time.Sleep(30 * time.Second)
		busy.appendRecords([]byte("c"))
		require.WithinDuration(t, time.Now(), busy.getRecordTime(2), 100*time.Millisecond)
		c.stopNodes()
		c.startNodes()
		idle.requireStableFirstOffset(0)
		time.Sleep(30 * time.Second)
		idle.requireStableFirstOffset(2)
		busy.requireStableFirstOffset(2)
	}, withAdjustableClock)
}

func TestStampFromTheFutureDoesNotDisableExpiry(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		c.nodes[2].stop()
		c.nodes[0].jumpClock(century)
		_, err := g.tryAppendAsProducer(1)
		require.NoError(t, err)
		c.nodes[0].jumpClock(0)
		g.appendWithOptions([]byte("a"), &api.AppendOptions{IdempotencyKey: "key"})
		c.nodes[0].jumpClock(keyLifetime + day)
		c.nodes[1].jumpClock(keyLifetime + day)
		_, err = g.tryAppendAsProducer(2)
		require.NoError(t, err)
		_, err = g.tryAppendAsProducer(1)
		requireCode(t, api.Code_CODE_PRODUCER_EXPIRED, err)
		require.NoError(t, g.getLeader().newKeyPruner().pruneDueGroups())
		require.False(t, g.hasKey("key"))
	}, withAdjustableClock)
}
