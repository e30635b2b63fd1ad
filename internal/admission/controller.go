package admission

import (
	"time"
)

const (
	minWindowBytes     = 512 << 10
	initialWindowBytes = 2 << 20
	windowStepBytes    = 256 << 10

	// allowedQueueDelay is what a full window may add to the latency of a commit.
	allowedQueueDelay = 5 * time.Millisecond
	controlInterval   = 50 * time.Millisecond
	// baselinePeriod is the time between two drains of the window.
	baselinePeriod = 5 * time.Second
	// A permit expires after permitTimeoutFactor times the baseline, or minPermitTimeout.
	permitTimeoutFactor = 4
	minPermitTimeout    = 100 * time.Millisecond
)

// windowController adapts the window to the lowest commit latency of each
// interval. As in CoDel, the minimum shows the queues that every write passes,
// and ignores large appends and groups with slow replicas.
//
// The baseline is the lowest latency of the last two periods. Each period begins
// with an empty window, or a standing queue would become the baseline.
type windowController struct {
	limitBytes, maxBytes int64
	// baselines holds the minimum of the current and of the previous period, or 0.
	baselines       [2]time.Duration
	periodStartTime time.Time

	intervalStartTime time.Time
	minLatency        time.Duration
	wasLimited        bool
}

// getLowerSample ignores a duration of 0, which stands for no sample.
func getLowerSample(a, b time.Duration) time.Duration {
	if a == 0 || b == 0 {
		return max(a, b)
	}
	return min(a, b)
}

func (c *windowController) getBaseline() time.Duration {
	return getLowerSample(c.baselines[0], c.baselines[1])
}

func (c *windowController) getPermitTimeout() time.Duration {
	return max(permitTimeoutFactor*c.getBaseline(), minPermitTimeout)
}

// hasRoom reports whether an append that waits may start now.
func (c *windowController) hasRoom(now time.Time, inFlightBytes int64) bool {
	if now.Sub(c.periodStartTime) >= baselinePeriod {
		if inFlightBytes > 0 {
			return false
		}
		c.baselines, c.periodStartTime = [2]time.Duration{0, c.baselines[0]}, now
	}
	c.wasLimited = c.wasLimited || inFlightBytes >= c.limitBytes
	return inFlightBytes < c.limitBytes
}

func (c *windowController) recordCommit(now time.Time, latency time.Duration) {
	c.baselines[0], c.minLatency = getLowerSample(c.baselines[0], latency), getLowerSample(c.minLatency, latency)
	baseline := c.getBaseline()
	if now.Sub(c.intervalStartTime) < max(controlInterval, 2*baseline) {
		return
	}
	if c.minLatency > baseline+max(allowedQueueDelay, baseline/4) {
		c.limitBytes = max(c.limitBytes/4*3, minWindowBytes)
	} else if c.wasLimited {
		c.limitBytes = min(c.limitBytes+windowStepBytes, c.maxBytes)
	}
	c.intervalStartTime, c.minLatency, c.wasLimited = now, 0, false
}
