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
	// sampleTimeout is the time without a WAL sync after which a low limit is obsolete.
	sampleTimeout = 2 * time.Second

	// A probe takes the first probeDuration of every probePeriod of the wall
	// clock. The device's queue drains during the first probeDrainDuration.
	probePeriod        = 2 * time.Second
	probeDuration      = 40 * time.Millisecond
	probeDrainDuration = 12 * time.Millisecond
)

// limitController adapts the bound on bytes in flight to WAL sync latency by
// additive increase and multiplicative decrease, which lets nodes on one disk
// converge to equal shares without communicating.
//
// Latency is compared with a baseline, the latency without bulk I/O, so that an
// inherently slow WAL does not starve imports. A node cannot measure that by
// idling alone: nodes on one disk would adopt each other's queue delay as their
// baseline and raise it without bound. They do share a wall clock, so busy nodes
// all pause their bulk I/O at the same moments and measure then.
type limitController struct {
	limitBytes int64
	// baseline is 0 until it is first measured.
	baseline       time.Duration
	lastSampleTime time.Time
	// lastAdjustTime is when the limit last mattered.
	lastAdjustTime time.Time
	probe          latencyMean

	// The current control interval.
	startTime             time.Time
	interval              latencyMean
	wasActive, wasLimited bool
}

// latencyMean weights each sync by its duration, which gives the latency that a
// write at a random moment sees.
type latencyMean struct{ sum, squaredSum float64 }

func (m *latencyMean) addSample(latency time.Duration) {
	m.sum += float64(latency)
	m.squaredSum += float64(latency) * float64(latency)
}

// takeMean returns the mean, or 0 without samples, and resets m.
func (m *latencyMean) takeMean() time.Duration {
	mean := time.Duration(m.squaredSum / max(m.sum, 1))
	*m = latencyMean{}
	return mean
}

func getProbePhase(moment time.Time) time.Duration {
	return moment.Sub(moment.Truncate(probePeriod))
}

// getProbePause returns for how long bulk I/O must pause from now, if at all.
func (c *limitController) getProbePause(now time.Time) time.Duration {
	if now.Sub(c.lastAdjustTime) > probePeriod/2 {
		return 0
	}
	return max(probeDuration-getProbePhase(now), 0)
}

func (c *limitController) recordRequest(now time.Time) {
	c.wasActive = true
	if now.Sub(c.lastSampleTime) > sampleTimeout {
		c.limitBytes = max(c.limitBytes, initialLimitBytes)
	}
}

// recordSync adds a sync that ended now. isActive says whether bulk I/O is under way.
func (c *limitController) recordSync(now time.Time, latency time.Duration, isActive bool) {
	c.lastSampleTime = now
	c.recordProbeSample(now, latency)
	c.interval.addSample(latency)
	if now.Sub(c.startTime) >= controlInterval {
		c.adjustLimit(now, c.interval.takeMean())
		c.startTime, c.wasActive, c.wasLimited = now, isActive, false
	}
}

func (c *limitController) recordProbeSample(now time.Time, latency time.Duration) {
	startPhase, endPhase := getProbePhase(now.Add(-latency)), getProbePhase(now)
	startedInProbe := startPhase >= probeDrainDuration && startPhase < probeDuration
	// A WAL that is slower than a probe rarely starts a sync in one.
	spansProbe := endPhase >= probeDuration && endPhase-latency < probeDrainDuration
	if startedInProbe || spansProbe && c.limitBytes == minLimitBytes {
		c.probe.addSample(latency)
	}
	if endPhase < probeDuration || c.probe.sum == 0 {
		return
	}
	if measured := c.probe.takeMean(); c.baseline == 0 || c.limitBytes == minLimitBytes || measured < c.baseline/2 {
		c.baseline = measured
	} else {
		// One outlier must not permit a long queue.
		c.baseline = (c.baseline + min(measured, 2*c.baseline)) / 2
	}
}

func (c *limitController) adjustLimit(now time.Time, latency time.Duration) {
	if latency < c.baseline/4 || c.baseline == 0 && !c.wasActive {
		c.baseline = latency
	}
	switch target := c.baseline + max(allowedQueueDelay, c.baseline/2); {
	case latency > target && c.wasActive:
		factor := min(max(float64(target)/float64(latency), 0.5), 0.85)
		c.limitBytes, c.lastAdjustTime = max(int64(float64(c.limitBytes)*factor), minLimitBytes), now
	case latency <= target && c.wasLimited:
		c.limitBytes, c.lastAdjustTime = min(c.limitBytes+limitStepBytes, maxLimitBytes), now
	}
}
