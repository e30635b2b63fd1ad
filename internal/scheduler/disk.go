package scheduler

import (
	"math"
	"time"

	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	// periodShare is the tick period as a part of the target. There are no ticks if the allowed wait is under minTickWaitShare of the target.
	periodShare, minTickWaitShare = 0.4, 0.6
	// maxPeriod applies to high targets. A longer period would gain little bulk I/O, and limit the bytes that commits carry.
	maxPeriod = 16 * time.Millisecond
	// drainAllowance is how long after a tick bulk requests should end. The commit's transaction is encoded and written meanwhile.
	drainAllowance = 1500 * time.Microsecond
	// A commit stops bulk I/O for basePausePeriods after its drain, and longer while Disk.pauseCredit lasts. That grows
	// by the elapsed time divided by pauseCreditDivisor, up to maxPauseCreditPeriods.
	basePausePeriods, pauseCreditDivisor, maxPauseCreditPeriods = 0.7, 32, 4
	// For stallTimeout after the device has stalled a request, a commit stops bulk I/O for maxPause.
	stallTimeout, maxPause = 250 * time.Millisecond, 100 * time.Millisecond
	// The disk counts as saturated for saturationTimeout after the bound or the rate limit has held a request back.
	saturationTimeout = 60 * time.Millisecond
	// The bound is boundShare of the target divided by Disk.saturatedDelay, in steps of boundStepBytes.
	boundShare, boundStepBytes, maxBoundStepCount = 0.18, 1 << 20, 8
	// defaultBoundBytes applies without small writes.
	defaultBoundBytes = 4 << 20
	// initialCommitRate is assumed until commits have carried bulk writes, in bytes per second.
	initialCommitRate = 300 << 20
	// The baseline rises by at most the elapsed time divided by baselineRiseDivisor.
	baselineRiseDivisor = 256
	// A small write is late above lateLatencyShare of the target, which leaves a margin because a busy client spends its whole part
	// waiting for the append tick. An interval whose p99 exceeds stalledTailShare would be late without ticks too.
	lateLatencyShare, stalledTailShare = 0.95, 2
	// An interval adds at most maxIntervalDebt to Disk.lateDebt. The low-latency mode starts above lowLatencyDebt.
	maxIntervalDebt, lowLatencyDebt, maxLateDebt = 8, 16, 48
)

// Disk is the Queue of a disk, whose time it divides between commits and bulk I/O.
//
// A commit passes the device's FIFO queue about six times, so it is fast only if that queue is empty, while bulk I/O
// needs a deep one. So no bulk request starts during a commit, and on a saturated disk commits start only at
// ticks. Those are multiples of the period on the wall clock, so nodes that share a disk commit together.
// A commit then waits only for the drain: the end of the requests that were in flight at its start.
// A request that would still run after the tick waits for that commit, which keeps the drain short on a slow device too.
//
// Ticks add a period to the p99. While over allowedLateShare of the recent small writes were late, the low-latency mode therefore drops the
// ticks, halves the bound and spaces oversized commits further. It ends only at multiples of startPeriod, so nodes resume their ticks together.
//
// Slow commits lower the bound to one request at most, and long pauses take only a small share of the time.
// So a busy host cannot starve bulk I/O. Only a throughput quota needs more, which is the job of the rateLimiter.
type Disk struct {
	*Queue
	period time.Duration

	// Queue.mutex guards the rest.
	isCommitting bool
	// These describe the last commit: the earliest arrival of its writes, its start, the end of its drain, and its end.
	arrivalTime, commitStartTime, drainEndTime, commitEndTime time.Time
	// tickTime is the start of the next commit, or zero if that needs no tick. Requests wait for it until holdEndTime.
	tickTime, holdEndTime time.Time
	// saturationTime is the last time that the bound or the rate limit held a request back.
	saturationTime time.Time
	// runningBytes is the cost of the permits without Request.IsCommit. hasRefilled says that one was granted since the last commit.
	runningBytes int64
	hasRefilled  bool
	// pauseCredit lets a rare slow commit stop bulk I/O for longer. On a shared disk, the requests
	// of a node that has resumed keep the other nodes' commits slow, and theirs its own.
	pauseCredit time.Duration
	// stallTime is the end of the last request that took far longer than usual. It tells a slow device from a slow sync.
	stallTime time.Time
	// commitRate is the bytes per second at which commits carry bulk writes.
	commitRate float64
	// bulkCommitTime is when the next commit may carry bulk writes.
	bulkCommitTime time.Time
	// baseline follows the shortest recent commit without its drain, and so estimates the duration of one on an empty queue.
	baseline, meanCommit time.Duration
	// saturatedDelay is the mean excess over the baseline of the commits on a saturated disk.
	saturatedDelay time.Duration
	// otherDelay is the part of a small write's latency that is neither a tick nor a commit, such as a round trip.
	otherDelay     time.Duration
	otherDelayTime time.Time
	writeCursor    histogram
	// lateDebt is the number of intervals without late writes that restore allowedLateShare.
	lateDebt          float64
	lowLatencyEndTime time.Time
	limiter           rateLimiter
}

// NewDisk returns the resource "disk".
func (s *Scheduler) NewDisk() *Disk {
	d := &Disk{
		Queue: s.NewQueue(Resource{Name: "disk"}), period: min(s.getShare(periodShare), maxPeriod),
		saturatedDelay: s.getShare(boundShare / 2), commitRate: initialCommitRate,
	}
	d.disk = d
	s.AddResource("disk", d.GetStats)
	return d
}

// WaitForTick returns when a commit of the caller's pending writes may start: at once, unless bulk I/O is saturating the disk.
func (d *Disk) WaitForTick() {
	d.mutex.Lock()
	now := time.Now()
	if d.arrivalTime = now; now.Sub(d.commitEndTime) < drainAllowance {
		d.arrivalTime = d.commitStartTime
	}
	d.tickTime = d.computeTickLocked(now)
	d.holdEndTime = d.tickTime.Add(drainAllowance)
	delay := d.tickTime.Sub(now)
	d.mutex.Unlock()
	time.Sleep(delay)
}

// BeginCommit stops granting permits until EndCommit. It resumes after a pause of at most maxPause, so that
// bulk I/O continues beside a stalled sync, and beside a commit that waits for the space which it frees (I15).
func (d *Disk) BeginCommit() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	d.pauseCredit = min(d.pauseCredit+min(now.Sub(d.commitStartTime), controlInterval)/pauseCreditDivisor, maxPauseCreditPeriods*d.period)
	if d.arrivalTime.Before(d.commitStartTime) || d.arrivalTime.IsZero() { // The caller did not wait for a tick.
		d.arrivalTime = now
	}
	d.isCommitting, d.commitStartTime, d.drainEndTime = true, now, now
}

// EndCommit follows a commit's last sync. A second call does nothing.
// It grants a waiting request before it returns, so back-to-back commits cannot starve bulk I/O.
func (d *Disk) EndCommit() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.isCommitting {
		return
	}
	now := time.Now()
	d.recordCommitLocked(now)
	d.isCommitting, d.hasRefilled, d.commitEndTime = false, d.hadLongDrainLocked(), now
	// If further writes are pending, WaitForTick follows and extends the hold.
	d.tickTime, d.holdEndTime = d.computeTickLocked(now), now.Add(drainAllowance)
	d.dispatchLocked(now)
}

// GetCommitBytes returns how many of backlogBytes of bulk writes one commit can hold without being late.
func (d *Disk) GetCommitBytes(backlogBytes int64) int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	limitBytes := int64(d.commitRate * d.getCommitTimeLocked().Seconds())
	d.limiter.wasLimited = d.limiter.wasLimited || limitBytes < backlogBytes
	return min(limitBytes, backlogBytes)
}

// GetStats returns the disk's statistics.
func (d *Disk) GetStats() Stats {
	stats := d.Queue.GetStats()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	d.limiter.update(now, d.limiter.isBusy)
	stats.LimitBytes, stats.LimitedTime, stats.AddedDelay = d.getBoundLocked(now), d.limiter.limitedTime, max(d.meanCommit-d.baseline, 0)
	return stats
}

func (d *Disk) getBasePause() time.Duration {
	return time.Duration(basePausePeriods * float64(d.period))
}

// hadLongDrainLocked reports whether the last commit waited a period for bulk I/O. The next one then follows before any request.
func (d *Disk) hadLongDrainLocked() bool { return d.drainEndTime.Sub(d.commitStartTime) > d.period }

// hasSlowSyncsLocked reports whether commits take half of the time even on an empty queue. The time is then not divided.
func (d *Disk) hasSlowSyncsLocked() bool { return d.baseline > d.period/2 }

// getAllowedWaitLocked returns how long a write may take from its arrival at the disk to the end of its commit.
func (d *Disk) getAllowedWaitLocked() time.Duration {
	return max(d.Scheduler.target-d.otherDelay, d.Scheduler.target/2, d.otherDelay/2, 4*d.baseline)
}

// getCommitTimeLocked returns how long a commit may spend on bulk writes. A small write can wait for two commits.
func (d *Disk) getCommitTimeLocked() time.Duration { return d.getAllowedWaitLocked() / 5 }

func (d *Disk) isSaturatedLocked(now time.Time) bool {
	return now.Sub(d.saturationTime) <= saturationTimeout
}

// isLowLatencyLocked is false without time for ticks, because late writes then have another cause than bulk I/O.
func (d *Disk) isLowLatencyLocked(now time.Time) bool {
	return now.Before(d.lowLatencyEndTime) && d.hasTimeForTicksLocked()
}

// hasTimeForTicksLocked reports whether the syncs and the round trips leave enough of the target for a tick.
func (d *Disk) hasTimeForTicksLocked() bool {
	return !d.hasSlowSyncsLocked() && d.getAllowedWaitLocked() >= d.Scheduler.getShare(minTickWaitShare)
}

// getBoundLocked returns the limit of runningBytes. Nodes that share a disk see the same delay, and so get equal bounds.
func (d *Disk) getBoundLocked(now time.Time) int64 {
	if !d.Scheduler.hasSmallWrites(now) {
		return defaultBoundBytes
	}
	stepCount := float64(d.Scheduler.getShare(boundShare)) / float64(d.saturatedDelay+1)
	if d.isLowLatencyLocked(now) {
		stepCount /= 2
	}
	return int64(min(max(math.Round(stepCount), 1), maxBoundStepCount)) * boundStepBytes
}

// computeTickLocked returns the next tick, or zero if commits need none. One that has just missed its tick starts at
// once, unless slow commits are the rule. Otherwise it waits, and thus commits together with the other nodes again.
func (d *Disk) computeTickLocked(now time.Time) time.Time {
	if !d.Scheduler.hasSmallWrites(now) || !d.isSaturatedLocked(now) || !d.hasTimeForTicksLocked() || d.isLowLatencyLocked(now) {
		return time.Time{}
	}
	if missedTime := d.commitStartTime.Truncate(d.period).Add(d.period); d.hadLongDrainLocked() ||
		d.meanCommit < d.getBasePause() && d.commitEndTime.After(missedTime) && now.Sub(missedTime) < d.period/2 {
		return now
	}
	return now.Add(wakeup.GetDelay(0, d.period))
}

func (d *Disk) recordCommitLocked(now time.Time) {
	duration, drain := now.Sub(d.commitStartTime), d.drainEndTime.Sub(d.commitStartTime)
	d.baseline = min(duration-drain, d.baseline+min(now.Sub(d.commitEndTime), controlInterval)/baselineRiseDivisor)
	if d.meanCommit += (duration - d.meanCommit) / 16; d.isSaturatedLocked(now) {
		d.saturatedDelay += (duration - d.baseline - d.saturatedDelay) / 16
	}
	if now.Sub(d.otherDelayTime) >= controlInterval {
		// The fastest writes have arrived just before a commit.
		writes := d.Scheduler.writes.all.readSince(&d.writeCursor)
		d.otherDelay, d.otherDelayTime = d.otherDelay+(max(writes.getQuantile(0.05)-d.meanCommit, 0)-d.otherDelay)/8, now
		d.recordLateWritesLocked(now, &writes)
	}
	d.pauseCredit = max(d.pauseCredit-max(duration-drain-d.getBasePause(), 0), 0)
	d.limiter.lateTime += max(now.Sub(d.arrivalTime)-d.getAllowedWaitLocked(), 0)
}

// recordLateWritesLocked takes an interval's small writes. It sums their late share, because a few commits cause the p99, and most intervals have none of those.
func (d *Disk) recordLateWritesLocked(now time.Time, writes *histogram) {
	debt := min(writes.getShareAbove(d.Scheduler.getShare(lateLatencyShare))/allowedLateShare-1, maxIntervalDebt)
	if writes.getP99() > d.Scheduler.getShare(stalledTailShare) {
		debt = -maxLateDebt // If stalls are frequent, as on an overloaded host, less bulk I/O gains nothing.
	}
	if d.lateDebt = min(max(d.lateDebt+debt, 0), maxLateDebt); d.lateDebt > lowLatencyDebt {
		d.lowLatencyEndTime = now.Add(wakeup.GetDelay(0, startPeriod))
	}
}

// getPauseLocked returns for how long commits keep request from starting. The result may be negative.
func (d *Disk) getPauseLocked(now time.Time, request Request) time.Duration {
	switch {
	case request.IsCommit && now.Before(d.bulkCommitTime):
		return d.bulkCommitTime.Sub(now)
	case d.hasSlowSyncsLocked():
		// Other nodes' requests may be what makes the syncs slow. All nodes pause in a probe, so a commit then finds an empty queue.
		return probeDuration - getProbePhase(now)
	case d.isCommitting && now.Sub(d.stallTime) < stallTimeout:
		return maxPause - now.Sub(d.drainEndTime)
	case d.isCommitting:
		return d.getBasePause() + d.pauseCredit - now.Sub(d.drainEndTime)
	case d.hasRefilled && !d.tickTime.IsZero() && !request.IsCommit &&
		d.classes[request.Class].meanDuration > d.tickTime.Sub(now)+drainAllowance:
		return d.holdEndTime.Sub(now)
	default:
		return 0
	}
}

// admitLocked returns the cost of request if it starts now. If not, pause is 0 or the time after which it may.
func (d *Disk) admitLocked(now time.Time, request Request) (heldBytes int64, pause time.Duration) {
	if d.limiter.update(now, true); !d.Scheduler.hasSmallWrites(now) {
		d.limiter.limit = 0
	} else if pause = d.getPauseLocked(now, request); pause > 0 {
		return 0, pause
	}
	// A period's bytes are available from the end of its commit, so that they are written before the next one.
	if pause = d.limiter.budgetTime.Sub(now); d.limiter.limit == 0 || d.limiter.budgetTime.Before(d.tickTime) {
		pause = 0
	}
	runningBytes := d.runningBytes
	if !request.IsCommit {
		runningBytes += request.CostBytes
	}
	if pause <= 0 && (d.runningBytes == 0 || runningBytes <= d.getBoundLocked(now)+4*tinyRequestBytes) {
		// Requests of ClassQuorum that pass a pause are not charged, because they would run up a debt without a limit.
		d.limiter.charge(now, request.CostBytes)
		return request.CostBytes, 0
	}
	// Maintenance and a commit's own bytes need no ticks: one refill after each commit carries them.
	if d.limiter.wasLimited = true; !request.IsCommit && request.Class != ClassMaintenance {
		d.saturationTime = now
	}
	return 0, pause
}

func (d *Disk) recordGrantLocked(p *Permit) {
	if !p.request.IsCommit {
		d.runningBytes, d.hasRefilled = d.runningBytes+p.request.CostBytes, true
	}
}

func (d *Disk) recordReleaseLocked(now time.Time, p *Permit) {
	costBytes := float64(p.request.CostBytes)
	d.limiter.completedBytes += costBytes
	d.limiter.update(now, d.heldBytes > p.heldBytes)
	if !p.request.IsCommit {
		if d.runningBytes -= p.request.CostBytes; !p.startTime.After(d.commitStartTime) {
			d.drainEndTime = now
		}
		if now.Sub(p.startTime) > max(2*d.classes[p.request.Class].meanDuration, d.getBasePause()) {
			d.stallTime = now
		}
	} else if duration := d.commitEndTime.Sub(d.commitStartTime); duration > 0 && !d.commitStartTime.Before(p.startTime) {
		d.commitRate += (costBytes/max(duration-d.baseline, duration/2, 1).Seconds() - d.commitRate) / 8
		bulkTime := time.Duration(costBytes / d.commitRate * float64(time.Second))
		// An entry is never split. After one that took too long, commits carry only small writes for a while.
		gap := min(3*(bulkTime-d.getCommitTimeLocked()), bulkTime)
		if d.isLowLatencyLocked(now) {
			gap *= 2
		}
		d.bulkCommitTime = now.Add(gap)
	}
}
