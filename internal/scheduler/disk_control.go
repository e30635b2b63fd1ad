package scheduler

import (
	"cmp"
	"math"
	"time"
)

const (
	// periodShare is the tick period as a part of the target. There are no ticks if the allowed wait is under minTickWaitShare of the target.
	periodShare, minTickWaitShare = 0.4, 0.6
	// maxPeriod applies to high targets. A longer period would gain little bulk I/O, and limit the bytes that commits carry.
	maxPeriod = 16 * time.Millisecond
	// The bound changes by boundStep per interval. Only late writes, or drains above longDrainShare of the target, take it below initialDiskBytes.
	minDiskBytes, initialDiskBytes, maxDiskBytes = 1 << 20, 2 << 20, 16 << 20
	boundStep, longDrainShare                    = 1.1, 0.2
	// initialBytesPerSecond is the assumed throughput of a disk that has never been saturated.
	initialBytesPerSecond = 300 << 20
	// A decrease sets the rate limit to decreaseFactor times the throughput.
	decreaseFactor = 0.92
	// Only long drains in consecutive intervals take it below floorFactor times the capacity. The capacity decays after a long
	// drain, and while the throughput is well below that floor. Other late writes raise it, because the floor did not help them.
	floorFactor, capacityDecay, capacityGrowth = 0.87, 0.98, 1.001
	// The rate limit grows by firstGrowth per interval. That step doubles in every growthDoublingCount intervals, because
	// a quota stalls the disk for as long as the last step was large, and a passing disturbance must be forgotten soon.
	firstGrowth, growthDoublingCount = 0.003, 10
	// passCount is how often a commit passes the device's queue: for the data, the inode and the flush of two syncs.
	passCount = 6
	// The baseline is the shortest commit in the last one to two periods of baselineWindow.
	baselineWindow = 2 * probePeriod
)

// diskControl sets a Disk's bound on the bytes in flight, and its rate limit.
//
// There is a rate limit only while bulk I/O makes writes late, as on a slow disk or under a throughput quota. It
// follows the measured throughput, so a slow phase of the device costs a tenth of what it delivers then, and a quota is
// found in one step. It takes two late intervals in a row to start, because a single one is mostly a stall that no limit prevents.
type diskControl struct {
	scheduler  *Scheduler
	period     time.Duration
	limitBytes float64
	// otherDelay is the part of a small write's latency that is neither a tick nor a commit, such as a round trip.
	otherDelay  time.Duration
	writeCursor histogram
	// All rates are in bytes per second. throughput covers the busyTime of the last intervals in which requests were held
	// back, and capacity follows it slowly. peakRate is that of the fastest recent request. rateLimit is 0 for none.
	throughput, capacity, peakRate, rateLimit float64
	// lateCount counts consecutive late intervals, and timelyCount the others since the last decrease.
	lateCount, timelyCount int
	// shortestCommits holds the minimum of the previous and of the current window.
	shortestCommits                               [2]time.Duration
	windowStartTime                               time.Time
	lastDelay, meanCommit, meanDrain, limitedTime time.Duration
	// isBusy says that a request has been waiting or running since updateTime.
	isBusy     bool
	updateTime time.Time

	// These fields describe the current interval.
	startTime      time.Time
	busyTime       time.Duration
	completedBytes float64
	// wasLate says that bulk I/O may have made a write late, and hadLongDrain that this node's did.
	wasLimited, wasLate, hadLongDrain bool
}

// getBaseline estimates the duration of a commit on an empty queue.
func (c *diskControl) getBaseline() time.Duration {
	return min(c.shortestCommits[0], c.shortestCommits[1])
}

func (c *diskControl) hasSlowSyncs() bool { return c.getBaseline() > c.period/2 }

// isShared reports whether this node gets under half of what the disk can do.
func (c *diskControl) isShared() bool { return c.capacity > 0 && 2*c.throughput < c.peakRate }

// getProbePause returns the rest of a probe, which lets a commit find an empty queue. There is none while commits are fast anyway.
func (c *diskControl) getProbePause(now time.Time) time.Duration {
	if c.shortestCommits[1] < c.period/4 {
		return 0
	}
	return probeDuration - getProbePhase(now)
}

func (c *diskControl) getAddedDelay() time.Duration { return max(c.meanCommit-c.getBaseline(), 0) }

// getAllowedWait returns how long a write may take from its arrival at the disk to the end of its commit.
func (c *diskControl) getAllowedWait() time.Duration {
	return max(c.scheduler.target-c.otherDelay, c.scheduler.target/2, c.otherDelay/2, 4*c.getBaseline())
}

// recordCommit records a commit that took duration, of which drain passed before the earlier bulk requests had ended.
// Its first write had waited for at most tickWait, or for the previous commit.
func (c *diskControl) recordCommit(tickWait, duration, drain time.Duration) {
	c.shortestCommits[1] = min(c.shortestCommits[1], duration)
	c.meanCommit += (duration - c.meanCommit) / 16
	c.meanDrain += (drain - c.meanDrain) / 16
	// Beside slow syncs bulk I/O continues, and on a shared disk other nodes may have resumed theirs. Each pass then waits as long.
	delay := drain
	if c.hasSlowSyncs() || c.isShared() {
		delay = max(drain, min(passCount*drain, duration-c.getBaseline()))
	}
	if max(tickWait, c.lastDelay)+duration > c.getAllowedWait() && 2*delay > duration {
		c.wasLate, c.hadLongDrain = true, c.hadLongDrain || 2*drain > duration || c.hasSlowSyncs()
	}
	c.lastDelay = delay
}

// update ends the current interval if that is due.
func (c *diskControl) update(now time.Time) {
	if c.isBusy {
		c.busyTime += now.Sub(c.updateTime)
	}
	if c.updateTime = now; now.Sub(c.startTime) < controlInterval {
		return
	}
	if now.Sub(c.windowStartTime) > baselineWindow {
		c.shortestCommits, c.windowStartTime = [2]time.Duration{c.shortestCommits[1], c.meanCommit}, now
	}
	// The fastest writes have arrived just before a commit.
	writes := c.scheduler.writes.all.readSince(&c.writeCursor)
	c.otherDelay += (max(writes.getQuantile(0.05)-c.meanCommit, 0) - c.otherDelay) / 8
	if c.startTime = now; c.busyTime < controlInterval*3/4 {
		return // A quota lets a short burst pass at the device's full rate, so the interval continues.
	}
	if c.wasLimited {
		c.throughput = (c.throughput + c.completedBytes/c.busyTime.Seconds()) / 2
		c.peakRate, c.limitedTime = 0.99*c.peakRate, c.limitedTime+c.busyTime
		if c.lateCount++; !c.wasLate {
			c.lateCount = 0
		}
		c.adjustBound()
		c.adjustRateLimit()
	}
	c.busyTime, c.completedBytes, c.wasLimited, c.wasLate, c.hadLongDrain = 0, 0, false, false, false
}

// adjustBound deepens the queue while commits do not notice it, as on a fast disk or one that serves requests in parallel.
func (c *diskControl) adjustBound() {
	switch longDrain := c.scheduler.getShare(longDrainShare); {
	case c.lateCount >= 2 || c.meanDrain > longDrain:
		c.limitBytes = max(c.limitBytes/boundStep, minDiskBytes)
	case c.getAddedDelay() < c.scheduler.getShare(negligibleShare) && c.rateLimit == 0 && !c.isShared():
		c.limitBytes = min(c.limitBytes*boundStep, maxDiskBytes)
	case c.limitBytes >= initialDiskBytes || 2*c.meanDrain < longDrain && !c.wasLate:
		c.limitBytes = max(c.limitBytes/boundStep, initialDiskBytes)
	}
}

func (c *diskControl) adjustRateLimit() {
	if c.capacity += max(c.throughput-c.capacity, 0) / 8; c.hadLongDrain || c.throughput < decreaseFactor*floorFactor*c.capacity {
		c.capacity *= capacityDecay
	} else if c.wasLate {
		c.capacity *= capacityGrowth
	}
	minRate := floorFactor * c.capacity
	if c.hadLongDrain && c.lateCount >= 2 {
		minRate = 0
	}
	switch {
	case c.rateLimit == 0 && c.lateCount < 2:
		return
	case c.wasLate:
		c.rateLimit, c.timelyCount = decreaseFactor*min(c.throughput, cmp.Or(c.rateLimit/decreaseFactor, c.throughput)), 0
	default:
		c.timelyCount = min(c.timelyCount+1, 8*growthDoublingCount)
		c.rateLimit *= 1 + firstGrowth*math.Exp2(float64(c.timelyCount)/growthDoublingCount)
	}
	if c.rateLimit = max(c.rateLimit, minRate, minBytesPerSecond); c.rateLimit > 2*c.capacity && !c.wasLate {
		c.rateLimit = 0
	}
}
