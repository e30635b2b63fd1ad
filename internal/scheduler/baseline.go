package scheduler

import (
	"slices"
	"time"
)

const (
	// A probe takes the first probeDuration of every probePeriod of the wall clock.
	probePeriod   = 2 * time.Second
	probeDuration = 60 * time.Millisecond
	// probeCount is the number of probes that a baseline covers.
	probeCount = 16
	// After steadyProbeCount probes within the target and within steadyFactor of each other, the earlier ones are obsolete.
	steadyProbeCount, steadyFactor = 6, 3
)

func getProbePhase(moment time.Time) time.Duration {
	return time.Duration(moment.UnixNano()) % probePeriod
}

// baseline is the latency without bulk traffic. A node cannot measure it by pausing
// alone: nodes that share a disk or a link would adopt each other's queue delay,
// and raise it without bound. They share a wall clock, so they all pause at the same moments.
type baseline struct {
	// tails and means hold the results of the last probes, oldest first.
	tails, means []time.Duration
	// tail and mean are the second highest of each. That covers the usual noise, while one outlier permits no long queue.
	tail, mean time.Duration

	writeCursor, delayCursor histogram
	nextUpdateTime           time.Time
	// hadTraffic says that bulk traffic was granted during the current probe.
	hadTraffic bool
}

// update adds the result of each probe, once its slow samples have ended too.
func (b *baseline) update(now time.Time, target time.Duration, writes, delays *signal) {
	if now.Before(b.nextUpdateTime) {
		return
	}
	writeSamples, delaySamples := writes.probed.readSince(&b.writeCursor), delays.probed.readSince(&b.delayCursor)
	if !b.hadTraffic && writeSamples.totalCount+delaySamples.totalCount > 0 {
		first, mean := max(len(b.tails)+1-probeCount, 0), delaySamples.getRootMeanSquare()
		if delaySamples.totalCount == 0 {
			mean = b.mean // The pings of an idle link can miss every probe.
		}
		b.tails = append(b.tails[first:], max(writeSamples.getP99(), delaySamples.getP99()))
		b.means = append(b.means[first:], mean)
	}
	if first := len(b.tails) - steadyProbeCount; first > 0 && slices.Max(b.tails[first:]) < min(target, steadyFactor*slices.Min(b.tails[first:])) {
		b.tails, b.means = b.tails[first:], b.means[first:]
	}
	b.tail, b.mean = getSecondHighest(b.tails), getSecondHighest(b.means)
	b.hadTraffic, b.nextUpdateTime = false, now.Add(probePeriod-getProbePhase(now.Add(-probePeriod/4)))
}

// getSecondHighest returns 0 for fewer than two values.
func getSecondHighest(values []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(append([]time.Duration{0, 0}, values...)))[len(values)]
}
