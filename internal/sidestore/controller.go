package sidestore

import "time"

const (
	minLimitBytes     = 64 << 10
	initialLimitBytes = 4 << 20
	maxLimitBytes     = 16 << 20
	limitStepBytes    = 128 << 10

	controlInterval = 50 * time.Millisecond
	// allowedQueueDelay is what bulk I/O may add to a WAL sync. A small write
	// waits for up to two syncs, and the tail is several times the mean.
	allowedQueueDelay = 3 * time.Millisecond
	// baselineDecayDivisor lowers the baseline by about 4% per second.
	baselineDecayDivisor = 512
	// sampleTimeout is the time without a WAL sync after which a low limit is obsolete.
	sampleTimeout = 2 * time.Second
)

// limitController adapts the bound on bytes in flight to WAL sync latency by
// additive increase and multiplicative decrease, which lets nodes on one disk
// converge to equal shares without communicating.
//
// Latency is compared with a baseline, the latency without bulk I/O, so that an
// inherently slow WAL does not starve imports. The baseline rises only before
// the first bulk I/O and while the limit is at its floor. If it rose whenever
// this node is idle, nodes on one disk would adopt each other's queue delay as
// their baseline and raise it without bound. Under load it decays, so that a
// value that a past disturbance inflated is measured again.
type limitController struct {
	limitBytes                int64
	baseline, smoothedLatency time.Duration
	hasSeenBulkIO             bool
	lastSampleTime            time.Time

	// The current interval.
	startTime                     time.Time
	latencySum, squaredLatencySum float64
	wasActive, wasLimited         bool
}

func (c *limitController) recordRequest(now time.Time) {
	c.wasActive, c.hasSeenBulkIO = true, true
	if now.Sub(c.lastSampleTime) > sampleTimeout {
		c.limitBytes = max(c.limitBytes, initialLimitBytes)
	}
}

// recordSync adds a sample. isActive says whether bulk I/O is under way.
func (c *limitController) recordSync(now time.Time, latency time.Duration, isActive bool) {
	c.lastSampleTime = now
	c.latencySum += float64(latency)
	c.squaredLatencySum += float64(latency) * float64(latency)
	if now.Sub(c.startTime) < controlInterval {
		return
	}
	// Weighting by time gives the latency that a write at a random moment sees.
	c.adjustLimit(time.Duration(c.squaredLatencySum / max(c.latencySum, 1)))
	c.startTime, c.latencySum, c.squaredLatencySum = now, 0, 0
	c.wasActive, c.wasLimited = isActive, false
}

func (c *limitController) adjustLimit(latency time.Duration) {
	c.updateBaseline(latency)
	switch target := c.baseline + max(allowedQueueDelay, c.baseline/2); {
	case latency > target && c.wasActive:
		factor := min(max(float64(target)/float64(latency), 0.5), 0.85)
		c.limitBytes = max(int64(float64(c.limitBytes)*factor), minLimitBytes)
	case latency <= target && c.wasLimited:
		c.limitBytes = min(c.limitBytes+limitStepBytes, maxLimitBytes)
	}
}

func (c *limitController) updateBaseline(latency time.Duration) {
	if c.smoothedLatency == 0 {
		c.smoothedLatency = latency
	}
	c.smoothedLatency += (latency - c.smoothedLatency) / 8
	switch {
	case !c.hasSeenBulkIO, c.wasActive && c.limitBytes == minLimitBytes:
		// smoothedLatency may still include this node's own queue delay.
		c.baseline = max(c.baseline, min(latency, c.smoothedLatency))
	case c.wasActive:
		c.baseline -= c.baseline / baselineDecayDivisor
	}
	c.baseline = min(c.baseline, c.smoothedLatency)
}
