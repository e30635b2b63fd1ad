package scheduler

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/slow"
)

// makeStalls returns a delay that stalls all writes for the first duration of each period.
func makeStalls(duration, period time.Duration) func(time.Duration) time.Duration {
	return func(elapsed time.Duration) time.Duration { return max(duration-elapsed%period, ms/2) }
}

func makeConstantDelay(delay time.Duration) func(time.Duration) time.Duration {
	return func(time.Duration) time.Duration { return delay }
}

func getSlowDelay(elapsed time.Duration) time.Duration {
	if elapsed < 5*time.Second {
		return ms / 2
	}
	return 20*ms + elapsed*13%(40*ms)
}

func getInitialDelay(elapsed time.Duration) time.Duration {
	if elapsed < 5*time.Second {
		return 300 * ms
	}
	return ms / 2
}

func getTransientDelay(elapsed time.Duration) time.Duration {
	if elapsed > 15900*ms && elapsed < 16600*ms {
		return 100 * ms
	}
	return ms / 2
}

func getDisturbedDelay(elapsed time.Duration) time.Duration {
	if elapsed > 4*time.Second && elapsed < 6*time.Second {
		return 30 * ms
	}
	return ms / 2
}

// getNoisyDelay changes every 50 ms, and has a long tail of up to 60 ms.
func getNoisyDelay(elapsed time.Duration) time.Duration {
	return ms/2 + time.Duration(math.Pow(rand.New(rand.NewPCG(1, uint64(elapsed/(50*ms)))).Float64(), 4)*float64(60*ms))
}

// getDisturbanceDelay is slow for 1.2 s of every 6 s, between two probes.
func getDisturbanceDelay(elapsed time.Duration) time.Duration {
	if phase := elapsed % (6 * time.Second); phase > 400*ms && phase < 1600*ms {
		return 50 * ms
	}
	return ms / 2
}

func useCommitPath(m *model) {
	m.resource = Resource{MinBytes: 256 << 10, InitialBytes: 2 * mebibyte, MaxBytes: 16 * mebibyte, IsCommitPath: true}
	m.writers = nil
	for groupID := range uint64(200) {
		m.writers = append(m.writers, Request{GroupID: groupID, CostBytes: 128 << 10})
	}
}

func TestControllerUsesTheDeviceWithinTheTarget(t *testing.T) {
	slow.SkipIfShort(t)
	for name, test := range map[string]struct {
		nodeCount                     int
		mibPerSecond, minMiBPerSecond float64
		maxP99                        time.Duration
		configure                     func(m *model)
	}{
		"one node":                     {1, 1000, 900, 10 * ms, func(m *model) { m.target = 10 * ms }},
		"3 nodes":                      {3, 1000, 900, 10 * ms, func(m *model) { m.target = 10 * ms }},
		"12 nodes":                     {12, 1000, 800, 12 * ms, func(m *model) { m.target = 12 * ms }},
		"slow disk":                    {1, 250, 200, 12 * ms, func(m *model) { m.target = 12 * ms }},
		"disk of 60":                   {1, 60, 30, 25 * ms, func(*model) {}},
		"disk of 125":                  {1, 125, 100, 25 * ms, func(*model) {}},
		"two syncs":                    {1, 1500, 1100, 20 * ms, func(m *model) { m.extraPassCount = 5 }},
		"two syncs on 3 nodes":         {3, 3000, 2300, 25 * ms, func(m *model) { m.extraPassCount = 5 }},
		"two syncs on 3 slow nodes":    {3, 1000, 800, 30 * ms, func(m *model) { m.extraPassCount = 5 }},
		"two syncs on 12 nodes":        {12, 3000, 2500, 30 * ms, func(m *model) { m.extraPassCount = 5 }},
		"two slow syncs":               {1, 500, 350, 40 * ms, func(m *model) { m.extraPassCount, m.getSyncDelay = 5, makeConstantDelay(6*ms) }},
		"two syncs beside stalls":      {3, 3000, 2100, 60 * ms, func(m *model) { m.extraPassCount, m.stallBytes = 5, 100*mebibyte }},
		"starved device":               {3, 3000, 1400, 250 * ms, func(m *model) { m.extraPassCount, m.stallBytes, m.stallDistance = 5, 100*mebibyte, 70*ms }},
		"default target":               {3, 500, 450, 25 * ms, func(*model) {}},
		"followers":                    {3, 500, 450, 25 * ms, func(m *model) { m.isFollower = true }},
		"latency elsewhere":            {3, 500, 450, 25 * ms, func(m *model) { m.getOtherDelay = makeConstantDelay(12 * ms) }},
		"stalls elsewhere":             {1, 500, 450, 65 * ms, func(m *model) { m.getOtherDelay = makeStalls(60*ms, 730*ms) }},
		"inherently slow WAL":          {1, 1000, 800, 80 * ms, func(m *model) { m.getSyncDelay, m.overlapsSyncs = getSlowDelay, true }},
		"slow group commits":           {1, 1000, 800, 125 * ms, func(m *model) { m.getSyncDelay = getSlowDelay }},
		"after slow syncs":             {3, 1000, 900, 12 * ms, func(m *model) { m.target, m.getSyncDelay = 12*ms, getTransientDelay }},
		"after a disturbance":          {3, 1000, 900, 12 * ms, func(m *model) { m.target, m.getSyncDelay = 12*ms, getDisturbedDelay }},
		"unrelated stalls":             {1, 500, 350, 125 * ms, func(m *model) { m.getSyncDelay = makeStalls(100*ms, 1100*ms) }},
		"overloaded host":              {1, 500, 350, 125 * ms, func(m *model) { m.getSyncDelay = getNoisyDelay }},
		"rare stalls":                  {1, 500, 350, 125 * ms, func(m *model) { m.getSyncDelay = makeStalls(100*ms, 4100*ms) }},
		"recurring disturbance":        {3, 1000, 700, 70 * ms, func(m *model) { m.getSyncDelay, m.overlapsSyncs = getDisturbanceDelay, true }},
		"disturbed group commits":      {3, 1000, 800, 110 * ms, func(m *model) { m.getSyncDelay = getDisturbanceDelay }},
		"no small writes":              {1, 500, 490, time.Second, func(m *model) { m.hasOnlyImports, m.getSyncDelay = true, makeStalls(100*ms, 170*ms) }},
		"quota of 60":                  {1, 500, 42, 25 * ms, func(m *model) { m.device.quotaMiBPerSecond = 60 }},
		"quota of 125":                 {1, 500, 88, 25 * ms, func(m *model) { m.device.quotaMiBPerSecond = 125 }},
		"quota of 250":                 {1, 500, 175, 25 * ms, func(m *model) { m.device.quotaMiBPerSecond = 250 }},
		"quota with gaps":              {1, 2000, 55, 25 * ms, func(m *model) { m.device.quotaMiBPerSecond, m.hasGaps, m.writers = 100, true, m.writers[:4] }},
		"shared quota":                 {3, 1600, 175, 25 * ms, func(m *model) { m.device.quotaMiBPerSecond = 250 }},
		"quota spent during probes":    {3, 1600, 175, 25 * ms, func(m *model) { m.device.quotaMiBPerSecond, m.device.quotaPhase = 250, 70*ms }},
		"quota after a wrong baseline": {3, 1600, 175, 25 * ms, func(m *model) { m.device.quotaMiBPerSecond, m.getSyncDelay = 250, getInitialDelay }},
		"slow commit path":             {1, 100, 90, 15 * ms, func(m *model) { useCommitPath(m); m.target = 15 * ms }},
		"fast commit path":             {1, 500, 450, 15 * ms, func(m *model) { useCommitPath(m); m.target = 15 * ms }},
		"distant zone":                 {1, 200, 180, 45 * ms, func(m *model) { useCommitPath(m); m.getSyncDelay = makeConstantDelay(30 * ms) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newDiskModel(test.nodeCount, test.mibPerSecond)
			test.configure(&m)
			result := m.run(t)
			require.GreaterOrEqual(t, result.mibPerSecond, test.minMiBPerSecond)
			require.LessOrEqual(t, result.p99, test.maxP99)
			shares := slices.Sorted(maps.Values(result.nodeMiB))
			require.Len(t, shares, test.nodeCount)
			totalMiB := 0.0
			for _, share := range shares {
				totalMiB += share
			}
			minFairness := 0.5
			if m.device.quotaMiBPerSecond > 0 || m.getOtherDelay(0) > 0 {
				minFairness = 0.125 // Late writes, which each node sees at other times, then set the bounds.
			}
			require.GreaterOrEqual(t, shares[0]*float64(test.nodeCount)/totalMiB, minFairness, "the slowest node's part of an equal share")
		})
	}
}

// Another node on the disk lowers the bound slowly to an equal share, which an earlier disturbance must not undo.
func TestBoundDoesNotResumeAfterASlowDecrease(t *testing.T) {
	c := &Controller{limitBytes: 64 * mebibyte}
	c.applyChangeLocked(-maxDecrease)
	c.applyChangeLocked(slowGrowth)
	for c.limitBytes > 4*mebibyte {
		c.applyChangeLocked(-slowGrowth)
	}
	c.applyChangeLocked(slowGrowth)
	require.InEpsilon(t, 4*mebibyte, c.limitBytes, 2*slowGrowth)
}
