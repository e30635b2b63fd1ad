package simulation

import (
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestRandomFaults")
	seedCount = flag.Uint64("seed-count", 120, "number of seeds of TestRandomFaults")
)

const faultPhaseDuration = 12 * time.Second

func runSeed(t *testing.T, seed uint64, extraRequests ...func(*group)) *cluster {
	return runCluster(t, seed, 3+int(seed%4), func(c *cluster) {
		c.skipsViewChecks = seed%5 == 0
		for range 1 + c.random.IntN(2) {
			c.addRandomGroup()
		}
		c.network = network{
			maxDelay:             drawElement(c, time.Millisecond, 10*time.Millisecond, 80*time.Millisecond),
			lossProbability:      drawElement(c, 0, 0.02, 0.15),
			duplicateProbability: drawElement(c, 0, 0.1),
			staleProbability:     drawElement(c, 0, 0.03),
			lieProbability:       drawElement(c, 0, 0, 0.02, 0.2),
			raceProbability:      drawElement(c, 0, 0.01, 0.1, 0.4),
			reachesSuspects:      c.drawBool(0.7),
			reportsLoss:          c.drawBool(0.7),
		}
		for _, n := range c.nodes {
			n.maxCommitDelay = drawElement(c, time.Millisecond, 10*time.Millisecond, 200*time.Millisecond)
			n.race.hasFormerVersion = c.drawBool(0.5)
		}
		faults := c.drawActions(c.listFaults())
		faults = append(faults, slices.Repeat([]func(*group){c.drawReplicaFault()}, 1+len(faults)/4)...)
		end := c.now + faultPhaseDuration
		c.scheduleActions(c.drawActions(c.listRequests()), 400*time.Millisecond, 3, end)
		c.scheduleActions(faults, drawElement(c, time.Second, 3*time.Second), 1, end)
		if len(extraRequests) > 0 {
			c.scheduleActions(extraRequests, time.Second, 1, end)
		}
		c.repeat(controllerInterval, c.runController)
		c.runFor(faultPhaseDuration)
		if c.counts["lost store"]+c.counts["damaged file"] == 0 {
			c.checkRecoveryWithout(c.groups[0].drawVictim())
		}
		c.checkRecovery()
	})
}

// addRandomGroup adds a group of 3 or 5 voters. One of them may miss the creation.
func (c *cluster) addRandomGroup() {
	members := slices.Clone(c.nodes)
	c.random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	if len(members) >= 5 && c.drawBool(0.5) {
		members = members[:5]
	} else {
		members = members[:3]
	}
	g := c.addGroup(members, members[drawElement(c, 0, 0, 0, 1):])
	g.usesForce = c.drawBool(0.6)
	c.schedule(c.drawDelay(time.Second), g.restore)
}

// scheduleActions runs up to maxBurstCount actions at a time, at random intervals, until end.
func (c *cluster) scheduleActions(actions []func(*group), maxInterval time.Duration, maxBurstCount int, end time.Duration) {
	if delay := c.drawDelay(maxInterval); c.now+delay < end {
		c.schedule(delay, func() {
			for range 1 + c.random.IntN(maxBurstCount) {
				drawElement(c, actions...)(drawElement(c, c.groups...))
			}
			c.scheduleActions(actions, maxInterval, maxBurstCount, end)
		})
	}
}

func TestRandomFaults(t *testing.T) {
	var mutex sync.Mutex
	totals := map[string]int{}
	t.Cleanup(func() { checkCoverage(t, totals) })
	startSeed := func(name string, seed uint64, extraRequests ...func(*group)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			counts := runSeed(t, seed, extraRequests...).counts
			mutex.Lock()
			defer mutex.Unlock()
			for kind, count := range counts {
				totals[kind] += count
			}
			if len(extraRequests) == 0 {
				totals["seed"]++
			}
		})
	}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		startSeed(fmt.Sprint("seed=", seed), seed)
		if seed%4 == 0 {
			startSeed(fmt.Sprint("seed=", seed, ",added IDs"), seed, (*group).importAndAddIDs)
		}
	}
}

// checkCoverage fails if the workload has stopped reaching a kind of fault, answer or message.
func checkCoverage(t *testing.T, totals map[string]int) {
	t.Logf("event counts: %v", totals)
	if totals["seed"] < 100 {
		return // A replay of a few seeds need not reach every event.
	}
	for _, kind := range append(listCommandTypes(), "time mark",
		"acknowledged", "duplicate", "unknown", "fenced", "sealed", "offset_mismatch", "key_conflict", "out_of_order", "producer_expired", "disk_full",
		"Snapshot", "TimeoutNow", "Keepalive", "Resume", "StepDown", "Commit", "Watch", "fetch", "repair", "replicas lagging", "truncation", "skip", "deletion",
		"membership change", "removed replica", "lost store", "power loss in commit", "failed store", "snapshot key", "snapshot fetch failed", "race", "unlimited keepalive",
		"piece", "missing piece", "released piece",
	) {
		require.Positive(t, totals[kind], "no seed reached the event %q", kind)
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	t.Parallel()
	hashes := map[uint64]bool{}
	const replayedCount = 10
	for seed := *firstSeed; seed < *firstSeed+replayedCount; seed++ {
		hash := runSeed(t, seed).hasher.Sum64()
		require.Equal(t, hash, runSeed(t, seed).hasher.Sum64(), "trace hash of seed %d", seed)
		hashes[hash] = true
	}
	require.Len(t, hashes, replayedCount)
}
