package scheduler

import "time"

const (
	// A commit stops bulk I/O until passCount times its drain has passed after that drain, and for at least minPauseShare of the target.
	passCount, minPauseShare = 3, 0.28
	// Commits that take slowSyncShare of the target on an empty queue stop nothing, since that would
	// idle the disk. From probedSyncShare on, probes verify the baseline before it gets there.
	probedSyncShare, slowSyncShare = 0.12, 0.2
	// The bound stays between minBoundBytes and maxBoundBytes. defaultBoundBytes applies without small writes.
	minBoundBytes, initialBoundBytes, defaultBoundBytes, maxBoundBytes = 512 << 10, 2 << 20, 4 << 20, 16 << 20
	// The bound grows by boundGrowth bytes per second, and falls by boundDecrease of itself after a
	// commit whose first write has waited for slowWaitShare of the allowed time.
	boundGrowth, boundDecrease, slowWaitShare = 2 << 20, 0.4, 0.55
	// initialCommitRate is assumed until commits have carried bulk writes, in bytes per second.
	initialCommitRate = 300 << 20
	// baselineRiseTime is the time constant of the baseline's rise, which takes over a probePeriod from probedSyncShare to slowSyncShare.
	baselineRiseTime = 6 * time.Second
	// A commit that starts within maxCommitGap of the previous one has writes that arrived during that one.
	maxCommitGap = 1500 * time.Microsecond
)

// Disk is the Queue of a disk, on which commits and bulk I/O take turns.
//
// A commit passes the device's FIFO queue about six times, so it is fast only if that queue stays empty, while bulk I/O
// needs a deep one. So no bulk request starts during a commit, and its end refills the queue up to the bound. The next
// commit waits only for the drain: the end of the requests that were in flight at its start. On a shared disk
// it also meets one refill of each other node. The bound thus sets both the throughput and the wait of a write.
//
// The bound always admits one request. If writes stay late even so, the rateLimiter takes over.
type Disk struct {
	*Queue

	// Queue.mutex guards the rest.
	isCommitting bool
	// These describe the last commit: the earliest arrival of its writes, its start, the end of its drain, and its end.
	arrivalTime, commitStartTime, drainEndTime, commitEndTime time.Time
	// runningBytes is the cost of the permits without Request.IsCommit, and boundBytes its limit beside small writes.
	runningBytes int64
	boundBytes   float64
	// isBoundReached says that the bound has held a request back since the last commit.
	isBoundReached bool
	// commitRate is the bytes per second at which commits carry bulk writes.
	commitRate float64
	// bulkCommitTime is when the next commit may carry bulk writes.
	bulkCommitTime time.Time
	// baseline follows the shortest recent commit, and so estimates the duration of one on an empty queue.
	baseline time.Duration
	// meanCommit is a moving average of the commits' durations, and addedDelay one of the part that bulk I/O causes.
	meanCommit, addedDelay time.Duration
	// otherDelay is the part of a small write's latency that is not spent on the disk, such as a round trip.
	otherDelay     time.Duration
	otherDelayTime time.Time
	writeCursor    histogram
	limiter        rateLimiter
}

// NewDisk returns the resource "disk".
func (s *Scheduler) NewDisk() *Disk {
	d := &Disk{Queue: s.NewQueue(Resource{Name: "disk"}), boundBytes: initialBoundBytes, commitRate: initialCommitRate}
	d.disk = d
	s.AddResource("disk", d.GetStats)
	return d
}

// BeginCommit stops granting permits until EndCommit. It resumes earlier if the queue does not explain the commit's
// duration, so bulk I/O continues beside a stalled sync, and beside a commit that waits for the space which it frees (I15).
func (d *Disk) BeginCommit() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	if d.arrivalTime = now; now.Sub(d.commitEndTime) < maxCommitGap {
		d.arrivalTime = d.commitStartTime
	}
	d.isCommitting, d.commitStartTime, d.drainEndTime = true, now, now
}

// EndCommit follows a commit's last sync. A second call does nothing.
// It grants the waiting requests before it returns, so back-to-back commits cannot starve bulk I/O.
func (d *Disk) EndCommit() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.isCommitting {
		return
	}
	now := time.Now()
	d.recordCommitLocked(now)
	d.isCommitting, d.isBoundReached, d.commitEndTime = false, false, now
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
	stats.LimitBytes, stats.LimitedTime, stats.AddedDelay = d.getBoundLocked(now), d.limiter.limitedTime, d.addedDelay
	return stats
}

// getAllowedWaitLocked returns how long a write may take from its arrival at the disk to the end of its commit.
func (d *Disk) getAllowedWaitLocked() time.Duration {
	return max(d.Scheduler.target-d.otherDelay, d.Scheduler.target/2, d.otherDelay/2, 4*d.baseline)
}

// getCommitTimeLocked returns how long a commit may spend on bulk writes. A small write can wait for two commits.
func (d *Disk) getCommitTimeLocked() time.Duration { return d.getAllowedWaitLocked() / 5 }

func (d *Disk) getBoundLocked(now time.Time) int64 {
	if !d.Scheduler.hasSmallWrites(now) {
		return defaultBoundBytes
	}
	return int64(d.boundBytes)
}

func (d *Disk) recordCommitLocked(now time.Time) {
	duration, drain := now.Sub(d.commitStartTime), d.drainEndTime.Sub(d.commitStartTime)
	elapsed := min(now.Sub(d.commitEndTime), controlInterval)
	if d.commitEndTime.IsZero() {
		d.baseline = duration
	}
	d.baseline = min(duration, d.baseline+(d.baseline+time.Millisecond)*elapsed/baselineRiseTime)
	d.meanCommit += (duration - d.meanCommit) / 16
	d.addedDelay += (max(duration-d.baseline, drain) - d.addedDelay) / 16
	if now.Sub(d.otherDelayTime) >= controlInterval {
		// The fastest writes have arrived just before a commit.
		writes := d.Scheduler.writes.all.readSince(&d.writeCursor)
		d.otherDelay, d.otherDelayTime = d.otherDelay+(max(writes.getQuantile(0.05)-d.meanCommit, 0)-d.otherDelay)/8, now
	}
	wait, allowedWait := now.Sub(d.arrivalTime), d.getAllowedWaitLocked()
	d.limiter.lateTime += max(wait-allowedWait, 0)
	if d.isBoundReached {
		excess := min(max(float64(wait-d.baseline)/float64(allowedWait-d.baseline)-slowWaitShare, 0), 1)
		// A node answers only for its own drain. A low bound falls slowly, so that stalls do not idle the disk and nodes get equal shares.
		decrease := min(boundDecrease*excess*float64(drain)/float64(duration+1), d.boundBytes/maxBoundBytes/2)
		d.boundBytes = min(max(d.boundBytes*(1-decrease)+boundGrowth*elapsed.Seconds()*(1-excess)*initialBoundBytes/max(d.boundBytes, 1<<20), minBoundBytes), maxBoundBytes)
	}
}

// getPauseLocked returns for how long commits keep request from starting. The result may be negative.
func (d *Disk) getPauseLocked(now time.Time, request Request) time.Duration {
	switch {
	case request.IsCommit && now.Before(d.bulkCommitTime):
		return d.bulkCommitTime.Sub(now)
	case d.baseline > d.Scheduler.getShare(probedSyncShare) && getProbePhase(now) < probeDuration:
		// Other nodes' requests may be what makes the syncs slow. All nodes pause in a probe, so a commit then finds an empty queue.
		return probeDuration - getProbePhase(now)
	case d.isCommitting && d.baseline <= d.Scheduler.getShare(slowSyncShare):
		return max(d.Scheduler.getShare(minPauseShare), min(passCount*d.drainEndTime.Sub(d.commitStartTime), controlInterval)) - now.Sub(d.drainEndTime)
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
	runningBytes := d.runningBytes
	if !request.IsCommit {
		runningBytes += request.CostBytes
	}
	switch pause = d.limiter.budgetTime.Sub(now); {
	case d.limiter.limit > 0 && pause > 0:
	case (d.runningBytes > 0 || d.hasPartialPermit) && runningBytes > d.getBoundLocked(now)+4*tinyRequestBytes:
		d.isBoundReached, pause = true, 0
	default:
		// Requests of ClassQuorum that pass a pause are not charged, because they would run up a debt without a limit.
		d.limiter.charge(now, request.CostBytes)
		if runningBytes > d.getBoundLocked(now)+4*tinyRequestBytes {
			return d.getBoundLocked(now), 0
		}
		return request.CostBytes, 0
	}
	d.limiter.wasLimited = true
	return 0, pause
}

func (d *Disk) recordGrantLocked(p *Permit) {
	if !p.request.IsCommit {
		d.runningBytes += p.request.CostBytes
	}
}

func (d *Disk) recordReleaseLocked(now time.Time, p *Permit) {
	costBytes := float64(p.request.CostBytes)
	d.limiter.completedBytes += costBytes
	d.limiter.update(now, d.heldBytes > p.heldBytes)
	if !p.request.IsCommit {
		// A later request that was slow shows that the device has stalled, and not only the sync.
		isSlow := d.isCommitting && now.Sub(p.startTime) > max(2*d.classes[p.request.Class].meanDuration, d.Scheduler.getShare(minPauseShare/2))
		if d.runningBytes -= p.request.CostBytes; isSlow || !p.startTime.After(d.commitStartTime) {
			d.drainEndTime = now
		}
	} else if duration := d.commitEndTime.Sub(d.commitStartTime); duration > 0 && !d.commitStartTime.Before(p.startTime) {
		d.commitRate += (costBytes/max(duration-d.baseline, duration/2, 1).Seconds() - d.commitRate) / 8
		bulkTime := time.Duration(costBytes / d.commitRate * float64(time.Second))
		// An entry is never split. After one that took too long, commits carry only small writes for a while.
		d.bulkCommitTime = now.Add(min(3*(bulkTime-d.getCommitTimeLocked()), bulkTime))
	}
}
