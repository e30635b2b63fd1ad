package scheduler

import (
	"time"

	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	// One commit stops bulk I/O for at most maxPausePeriods. A shared disk gets sharedPausePeriods,
	// because the requests of a node that has resumed keep the other nodes' commits slow, and theirs its own.
	maxPausePeriods, sharedPausePeriods = 1.6, 5.0
	// The disk counts as saturated for saturationTimeout after the bound or the rate limit has held a request back.
	saturationTimeout = 60 * time.Millisecond
)

// Disk is the Queue of a disk, whose time it divides between commits and bulk I/O.
//
// A commit passes the device's FIFO queue about six times, so it is fast only if that queue is empty, while bulk I/O
// needs a deep one. So no bulk request starts during a commit, and on a saturated disk commits start only at
// ticks. Those are multiples of the period on the wall clock, so nodes that share a disk commit together.
// A commit then waits only for the drain: the end of the requests that were in flight at its start.
type Disk struct {
	*Queue

	// Queue.mutex guards the rest.
	control      diskControl
	isCommitting bool
	// commitStartTime and tickTime are the start of the last commit, and the earliest start of the next.
	commitStartTime, tickTime time.Time
	// drainEndTime is the last end of a request that was granted before commitStartTime.
	drainEndTime time.Time
	// saturationTime is the last time that the bound or the rate limit held a request back.
	saturationTime time.Time
	// budgetTime is when the granted bytes will have been paid for at the rate limit.
	budgetTime time.Time
}

// NewDisk returns the resource "disk".
func (s *Scheduler) NewDisk() *Disk {
	d := &Disk{Queue: s.NewQueue(Resource{Name: "disk"})}
	d.disk, d.control = d, diskControl{scheduler: s, period: min(s.getShare(periodShare), maxPeriod), limitBytes: initialDiskBytes, throughput: initialBytesPerSecond}
	s.AddResource("disk", d.GetStats)
	return d
}

// WaitForTick returns when the next commit may start: at once, unless bulk I/O is saturating the disk. Then it is
// the first tick after the end of the last commit, so that a late node commits together with the others again.
func (d *Disk) WaitForTick() {
	d.mutex.Lock()
	delay := time.Until(d.tickTime)
	d.mutex.Unlock()
	time.Sleep(delay)
}

// getTickWaitLocked returns the longest wait for a tick.
func (d *Disk) getTickWaitLocked(now time.Time) time.Duration {
	if !d.isDividedLocked(now) || now.Sub(d.saturationTime) > saturationTimeout || d.control.getAllowedWait() < d.Scheduler.getShare(minTickWaitShare) {
		return 0
	}
	return d.control.period
}

// BeginCommit stops granting permits until EndCommit. After maxPausePeriods, it grants one at a time,
// so that bulk I/O continues beside a stalled sync, and beside a commit that waits for the space which it frees (I15).
func (d *Disk) BeginCommit() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	d.isCommitting, d.commitStartTime, d.drainEndTime = true, now, now
}

// EndCommit follows a commit's last sync. A second call does nothing.
// It fills the bound before it returns, so back-to-back commits cannot starve bulk I/O.
func (d *Disk) EndCommit() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.isCommitting {
		return
	}
	now := time.Now()
	tickWait := d.getTickWaitLocked(now)
	d.isCommitting, d.tickTime = false, now.Add(min(wakeup.GetDelay(0, d.control.period), tickWait))
	d.control.recordCommit(tickWait, now.Sub(d.commitStartTime), d.drainEndTime.Sub(d.commitStartTime))
	d.dispatchLocked(now)
}

// GetCommitBytes returns how many of backlogBytes of bulk writes one commit can hold without being late.
func (d *Disk) GetCommitBytes(backlogBytes int64) int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	// A write can wait for two commits.
	limitBytes := int64(d.control.throughput * d.control.getAllowedWait().Seconds() * periodShare)
	d.control.wasLimited = d.control.wasLimited || limitBytes < backlogBytes
	return min(limitBytes, backlogBytes)
}

// GetStats returns the disk's statistics.
func (d *Disk) GetStats() Stats {
	stats := d.Queue.GetStats()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	c := &d.control
	c.update(time.Now())
	stats.LimitBytes, stats.LimitedTime, stats.AddedDelay = int64(c.limitBytes), c.limitedTime, c.getAddedDelay()
	return stats
}

// isDividedLocked is false without small writes, and for syncs that take half of the time even on an empty queue.
func (d *Disk) isDividedLocked(now time.Time) bool {
	return d.Scheduler.hasSmallWrites(now) && !d.control.hasSlowSyncs()
}

// admitLocked returns the cost of request if it starts now. If not, pause is 0 or the time after which it may.
func (d *Disk) admitLocked(now time.Time, request Request) (heldBytes int64, pause time.Duration) {
	c := &d.control
	c.update(now)
	c.isBusy = true
	if !d.Scheduler.hasSmallWrites(now) {
		c.rateLimit = 0
	} else if pause = c.getProbePause(now); pause > 0 {
		return 0, pause
	}
	limitBytes := int64(c.limitBytes)
	if d.isCommitting && d.isDividedLocked(now) {
		periodCount := maxPausePeriods
		if c.isShared() {
			periodCount = sharedPausePeriods
		}
		if pause = time.Duration(periodCount*float64(c.period)) - now.Sub(d.commitStartTime); pause > 0 {
			return 0, pause
		}
		limitBytes = minDiskBytes
	}
	// A period's bytes are available from the end of its commit, so that they are written before the next one.
	if pause = d.budgetTime.Sub(now); c.rateLimit == 0 || d.budgetTime.Before(d.tickTime) {
		pause = 0
	}
	if pause <= 0 && (d.heldBytes == 0 || d.heldBytes+request.CostBytes <= limitBytes+4*tinyRequestBytes) {
		d.chargeLocked(now, request.CostBytes)
		return request.CostBytes, 0
	}
	if c.wasLimited = true; !request.IsCommit {
		d.saturationTime = now
	}
	return 0, pause
}

// chargeLocked is only for admitted requests. Those of ClassQuorum that pass a pause would run up a debt without a limit.
func (d *Disk) chargeLocked(now time.Time, costBytes int64) {
	if c := &d.control; c.rateLimit > 0 {
		d.budgetTime = now.Add(max(d.budgetTime.Sub(now), -c.period) + time.Duration(float64(costBytes)/c.rateLimit*float64(time.Second)))
	}
}

func (d *Disk) recordReleaseLocked(now time.Time, p *Permit) {
	c, costBytes := &d.control, float64(p.request.CostBytes)
	if c.completedBytes += costBytes; p.request.Class == ClassImport { // Requests of other classes may hit a cache.
		c.peakRate = max(c.peakRate, costBytes/max(now.Sub(p.startTime), 1).Seconds())
	}
	c.update(now)
	c.isBusy = d.heldBytes > p.heldBytes
	if !p.request.IsCommit && !p.startTime.After(d.commitStartTime) {
		d.drainEndTime = now
	}
}
