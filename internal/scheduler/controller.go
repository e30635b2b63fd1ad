package scheduler

import (
	"sync"
	"time"
)

const (
	controlInterval = 100 * time.Millisecond
	// allowedLateShare is the share of small writes above the target at which a bound is steady.
	allowedLateShare = 0.005
	// baselineFactor times the baseline's tail is the lowest target.
	baselineFactor = 1.25
	// A resource is not the cause of late writes while bulk traffic adds less than negligibleShare of the target to its mean delay.
	negligibleShare = 0.125
	// The changes of a bound in one controlInterval.
	slowGrowth, fastGrowth, maxDecrease = 0.02, 0.12, 0.3
)

// Resource describes a disk, a link or another FIFO queue that small writes share with bulk traffic.
type Resource struct {
	// Name labels the metrics. A resource replaces an earlier one of the same name there.
	Name string
	// The bound stays between MinBytes and MaxBytes. It starts at InitialBytes, which should
	// keep the resource busy, and is lower than that only while there are small writes.
	MinBytes, InitialBytes, MaxBytes int64
	// IsCommitPath says that the resource is held from proposal to commit. Its delay
	// is then the writes' whole latency. A group without a quorum keeps its
	// permits, so one group gets no further permit while it holds half of the bound.
	IsCommitPath bool
}

// Controller sets the bound on one resource's bulk bytes in flight.
//
// It integrates the share of late small writes: the bound grows while that is
// below allowedLateShare, and falls in proportion above it. A tail also has causes
// that no bound removes, such as another resource or a paused host, and brief
// probes miss the rare ones. They do measure a mean, so the bound falls only
// while bulk traffic raises this resource's own mean delay.
type Controller struct {
	scheduler *Scheduler
	resource  Resource
	delays    *signal

	mutex                    sync.Mutex
	limitBytes               float64
	baseline                 baseline
	writeCursor, delayCursor histogram
	// meanDelay is a moving average over the last few intervals.
	meanDelay   time.Duration
	limitedTime time.Duration
	// probeEndTime is when probes stop, unless the bound falls again.
	probeEndTime time.Time

	intervalStartTime   time.Time
	wasUsed, wasLimited bool
}

// NewController returns a Controller for a resource that enforces the bound itself. Others use NewQueue.
func (s *Scheduler) NewController(resource Resource) *Controller {
	c := &Controller{scheduler: s, resource: resource, delays: &s.writes, limitBytes: float64(resource.InitialBytes)}
	if !resource.IsCommitPath {
		c.delays = &signal{}
	}
	s.addResource(resource.Name, c.GetStats)
	return c
}

// RecordDelay records the time that a small write, or a message that waits like one,
// spent in this resource, as leader or follower. Callers omit the samples of degraded peers.
func (c *Controller) RecordDelay(startTime, endTime time.Time) {
	c.delays.record(startTime, endTime)
	if c.mutex.TryLock() {
		c.updateLocked(endTime)
		c.mutex.Unlock()
	}
}

// RecordUse records that bulk traffic started, or with isLimited that the bound held some back.
func (c *Controller) RecordUse(now time.Time, isLimited bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.wasUsed, c.wasLimited = true, c.wasLimited || isLimited
	c.baseline.hadTraffic = c.baseline.hadTraffic || getProbePhase(now) < probeDuration && !c.isProbingLocked(now)
}

// GetLimit returns the bound. If pause is positive, no bulk traffic may start for that long.
func (c *Controller) GetLimit(now time.Time) (limitBytes int64, pause time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.updateLocked(now)
	if c.isProbingLocked(now) {
		pause = max(probeDuration-getProbePhase(now), 0)
	}
	return int64(c.limitBytes), pause
}

// GetStats returns the controller's part of the statistics.
func (c *Controller) GetStats() Stats {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.updateLocked(time.Now())
	return Stats{
		Name: c.resource.Name, LimitBytes: int64(c.limitBytes), LimitedTime: c.limitedTime,
		Target: c.getTargetLocked(), AddedDelay: c.getAddedDelayLocked(),
	}
}

func (c *Controller) isProbingLocked(now time.Time) bool {
	return now.Before(c.probeEndTime) && c.scheduler.hasSmallWrites(now)
}

func (c *Controller) getTargetLocked() time.Duration {
	return max(c.scheduler.target, time.Duration(baselineFactor*float64(c.baseline.tail)))
}

func (c *Controller) getAddedDelayLocked() time.Duration { return max(c.meanDelay-c.baseline.mean, 0) }

// updateLocked ends the current interval if that is due.
func (c *Controller) updateLocked(now time.Time) {
	elapsed := now.Sub(c.intervalStartTime)
	if elapsed < controlInterval {
		return
	}
	c.baseline.update(now, &c.scheduler.writes, c.delays)
	writes, delays := c.scheduler.writes.all.readSince(&c.writeCursor), c.delays.all.readSince(&c.delayCursor)
	c.meanDelay = (c.meanDelay + delays.getRootMeanSquare()) / 2
	switch change := c.computeChangeLocked(&writes, &delays); {
	case change < 0 && c.wasUsed:
		c.limitBytes, c.probeEndTime = c.limitBytes*(1+change), now.Add(probeCount*probePeriod)
	case change > 0 && c.wasLimited:
		c.limitBytes *= 1 + change
	}
	minBytes := c.resource.InitialBytes
	if c.scheduler.hasSmallWrites(now) {
		minBytes = c.resource.MinBytes
	}
	c.limitBytes = min(max(c.limitBytes, float64(minBytes)), float64(c.resource.MaxBytes))
	if c.wasLimited {
		c.limitedTime += min(elapsed, 2*controlInterval)
	}
	c.intervalStartTime, c.wasUsed, c.wasLimited = now, false, false
}

// computeChangeLocked returns the relative change of the bound after an interval with these samples.
func (c *Controller) computeChangeLocked(writes, delays *histogram) float64 {
	target := c.getTargetLocked()
	if headroom := 1 - float64(c.getAddedDelayLocked())/(negligibleShare*float64(target)); headroom > 0 {
		return max(fastGrowth*headroom, slowGrowth)
	}
	// A follower does not see the whole latency, but a write is late if its delay here is.
	lateShare := max(writes.getShareAbove(target), delays.getShareAbove(target))
	return max(slowGrowth*(1-lateShare/allowedLateShare), -maxDecrease)
}
