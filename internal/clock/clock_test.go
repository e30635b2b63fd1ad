package clock

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	readInterval = 200 * time.Millisecond
	day          = 24 * time.Hour
)

// observer is voter 0 of a group. Its now is both the monotonic and the true time.
type observer struct {
	now          time.Time
	offsets      []time.Duration
	observations []*Observation
}

func newObserver(offsets ...time.Duration) *observer {
	return &observer{now: time.Unix(1_800_000_000, 0), offsets: offsets, observations: make([]*Observation, len(offsets))}
}

func (o *observer) readClock(voter int, roundTrip time.Duration) {
	o.observations[voter] = o.observations[voter].Update(Reading{
		Value: o.now.Add(o.offsets[voter] - roundTrip/2), Start: o.now.Add(-roundTrip), End: o.now, OwnValue: o.now.Add(o.offsets[0]),
	})
}

// runFor reads the clocks of the first reachableCount voters.
func (o *observer) runFor(duration time.Duration, reachableCount int) {
	for range duration / readInterval {
		o.now = o.now.Add(readInterval)
		for voter := range reachableCount {
			o.readClock(voter, 0)
		}
	}
}

func TestAgree(t *testing.T) {
	const unknown = time.Duration(-1)
	for name, test := range map[string]struct {
		offsets          []time.Duration
		reachableCount   int
		earliest, latest time.Duration
	}{
		"own clock ahead":              {[]time.Duration{day, 0, 0}, 3, 0, 0},
		"own clock behind":             {[]time.Duration{-day, 0, 0}, 3, 0, 0},
		"ahead, and one voter down":    {[]time.Duration{day, 0, 0}, 2, 0, day},
		"behind, and one voter down":   {[]time.Duration{-day, 0, 0}, 2, -day, 0},
		"two of five ahead":            {[]time.Duration{day, day, 0, 0, 0}, 5, 0, 0},
		"half of four ahead":           {[]time.Duration{day, day, 0, 0}, 4, 0, day},
		"no majority":                  {[]time.Duration{0, 0, 0}, 1, unknown, unknown},
		"only voter during a recovery": {[]time.Duration{day}, 1, unknown, day},
	} {
		o := newObserver(test.offsets...)
		o.runFor(2*settleTime, test.reachableCount)
		expected := Bounds{EarliestUnixMs: o.now.Add(test.earliest).UnixMilli(), LatestUnixMs: o.now.Add(test.latest).UnixMilli(), HasLatest: true}
		if test.earliest == unknown {
			expected.EarliestUnixMs = 0
		}
		if test.latest == unknown {
			expected.LatestUnixMs, expected.HasLatest = o.now.UnixMilli(), false
		}
		require.Equal(t, expected, Agree(o.now, o.observations), name)
	}
}

// At any moment at most one of three clocks is wrong, but which one changes between readings, and readings are lost.
func TestBoundsEncloseTrueTimeWhileWrongClockMoves(t *testing.T) {
	random, o := rand.New(rand.NewPCG(1, 2)), newObserver(0, 0, 0)
	lastReadTimes, cutVoter, judgedCount := make([]time.Time, 3), 0, 0
	for range 200_000 {
		o.now = o.now.Add(readInterval)
		if random.IntN(20) == 0 {
			clear(o.offsets)
			o.offsets[random.IntN(3)], cutVoter = time.Duration(random.IntN(3)-1)*day, random.IntN(3)
		}
		reachable := make([]*Observation, 3)
		for voter := range 3 {
			if voter == 0 || voter != cutVoter {
				o.readClock(voter, 0)
				lastReadTimes[voter] = o.now
			}
			if o.now.Sub(lastReadTimes[voter]) <= time.Second {
				reachable[voter] = o.observations[voter]
			}
		}
		earliest := Agree(o.now, o.observations).EarliestUnixMs
		require.LessOrEqual(t, earliest, o.now.UnixMilli())
		require.GreaterOrEqual(t, Agree(o.now, reachable).LatestUnixMs, o.now.UnixMilli())
		if earliest == o.now.UnixMilli() {
			judgedCount++
		}
	}
	require.Greater(t, judgedCount, 100_000)
}

func TestSlowRoundTripIsNeitherJumpNorSkew(t *testing.T) {
	o := newObserver(0, 0, 0)
	o.runFor(2*settleTime, 3)
	o.readClock(1, 1500*time.Millisecond)
	o.readClock(2, 1500*time.Millisecond)
	require.Equal(t, Bounds{o.now.UnixMilli() - 750, o.now.UnixMilli(), true}, Agree(o.now, o.observations))
	require.Zero(t, ComputeSkew(o.now, o.observations[0], o.observations[1:]))
}

func TestSkewNamesTheWrongClock(t *testing.T) {
	for expected, offsets := range map[time.Duration][]time.Duration{day: {day, 0, 0}, 0: {0, day, 0}, -day: {0, day}} {
		o := newObserver(offsets...)
		o.runFor(readInterval, len(offsets))
		require.Equal(t, expected, ComputeSkew(o.now, o.observations[0], o.observations[1:]))
	}
}

func TestAgreeDoesNotAllocate(t *testing.T) {
	o := newObserver(0, 0, 0, 0, 0)
	o.runFor(2*settleTime, 5)
	require.Zero(t, testing.AllocsPerRun(10, func() { Agree(o.now, o.observations) }))
}

func TestObserverWithClockBehindDoesNotStampEarlyAfterASlowReply(t *testing.T) {
	start := time.Now()
	var own, peer *Observation
	var now time.Time
	for second := range 5 {
		sendTime := start.Add(time.Duration(second) * time.Second)
		now = sendTime.Add(300 * time.Millisecond)
		ownValue := now.Round(0).Add(-time.Minute)
		own = own.Update(Reading{Value: ownValue, Start: now, End: now, OwnValue: ownValue})
		peer = peer.Update(Reading{Value: sendTime.Round(0), Start: sendTime, End: now, OwnValue: ownValue})
	}
	bounds := Agree(now, []*Observation{own, peer, peer})
	require.NotZero(t, bounds.EarliestUnixMs)
	require.GreaterOrEqual(t, bounds.LatestUnixMs, now.UnixMilli())
}
