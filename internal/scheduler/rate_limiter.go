package scheduler

import "time"

const (
	// An interval is late if writes were late for more than lateTimeShare of it.
	lateTimeShare = 0.05
	// The lateScore at which a limit starts, resumes during the first trial, and is abandoned. A later trial ends at its first late interval.
	startScore, resumeScore, stopScore = 8, 3, 5
	// A timely interval subtracts 1 from lateScore, or limitedTimelyScore under a limit.
	limitedTimelyScore = 0.1
	// Limits and trials start at multiples of startPeriod on the wall clock, so nodes that share a quota measure it together.
	startPeriod = 2 * time.Second
	// A trial lifts the limit for trialDuration. The time between two starts is multiplied by holdFactor, up to maxHoldTime.
	trialDuration, firstHoldTime, holdFactor, maxHoldTime = 4 * time.Second, 2 * time.Second, 5, 50 * time.Second
	// After capacityLifetime the capacity is measured anew, because the quota may have risen.
	capacityLifetime = 5 * time.Minute
	// The limit is capacityShare of the capacity. That quota cannot explain a late interval above maxTrialShare of it.
	capacityShare, maxTrialShare = 0.88, 3
	// A throughput below minLimitBytesPerSecond is usually the offered load of a node on a busy host, and no quota.
	// A limit below that load would leave the classes of low weight almost nothing.
	minLimitBytesPerSecond = 32 << 20
	// Idle times below maxGapTime count as busy.
	maxGapTime = 200 * time.Millisecond
	// maxBurstTime is for how long an unused budget accumulates.
	maxBurstTime = 8 * time.Millisecond
)

// rateLimiter keeps bulk I/O below a throughput quota, which stalls commits too once it is spent.
//
// A stall does not show its cause: a quota, a slow phase of the device and a host that withholds CPU time look alike.
// But only a quota stalls the disk in nearly every interval, stops doing so just below the measured throughput, and
// starts again in a trial without the limit. So a limit starts after a long series of late intervals, is never lowered, and ends if
// either of the other two signs is missing. A wrong limit thus costs little, and not for long.
type rateLimiter struct {
	// All rates are in bytes per second. limit is 0 for none. throughput covers the last intervals, and capacity is the suspected quota, or 0.
	limit, throughput, capacity float64
	// budgetTime is when the granted bytes will have been paid for at the limit.
	budgetTime time.Time
	// lateScore counts late intervals up and timely ones down.
	lateScore float64
	// meanLateShare describes the intervals before the limit. Later ones with under two thirds of it are timely: their lateness has other causes.
	meanLateShare float64
	// The next trial, or the current one if limit is 0, starts at trialTime. That is holdTime after the start of the last one.
	trialTime time.Time
	holdTime  time.Duration
	// expiryTime is the end of capacityLifetime.
	expiryTime time.Time
	// limitedTime is the total time with isBusy and wasLimited.
	limitedTime time.Duration
	// isBusy says that a request has been waiting or running since updateTime.
	isBusy     bool
	updateTime time.Time

	// These fields describe the current interval. wasLimited says that a request was held back.
	startTime          time.Time
	busyTime, lateTime time.Duration
	completedBytes     float64
	wasLimited         bool
}

func (l *rateLimiter) charge(now time.Time, costBytes int64) {
	if l.limit > 0 {
		l.budgetTime = now.Add(max(l.budgetTime.Sub(now), -maxBurstTime) + time.Duration(float64(costBytes)/l.limit*float64(time.Second)))
	}
}

// update ends the current interval if that is due. A quota lets a short burst pass at the device's full rate,
// so the throughput covers whole intervals of busy time, and the gaps between the bursts of a source that another node's quota stalls.
func (l *rateLimiter) update(now time.Time, isBusy bool) {
	if elapsed := now.Sub(l.updateTime); l.isBusy || elapsed < maxGapTime {
		l.busyTime += elapsed
		if l.isBusy && l.wasLimited {
			l.limitedTime += elapsed
		}
	}
	if l.updateTime, l.isBusy = now, isBusy; l.busyTime < controlInterval {
		return
	}
	l.throughput += (l.completedBytes/l.busyTime.Seconds() - l.throughput) / 6
	lateShare, minLateShare := min(l.lateTime.Seconds()/l.busyTime.Seconds(), 1), lateTimeShare
	if l.capacity == 0 {
		l.meanLateShare += (lateShare - l.meanLateShare) / 8
	} else {
		minLateShare = max(minLateShare, l.meanLateShare*2/3)
	}
	switch {
	case lateShare > minLateShare && (l.capacity == 0 || l.throughput < maxTrialShare*l.capacity):
		l.lateScore = min(l.lateScore+1, 2*startScore)
	case l.limit == 0:
		l.lateScore = max(l.lateScore-1, 0)
	default:
		l.lateScore = max(l.lateScore-limitedTimelyScore, 0)
	}
	l.adjustLimit(now)
	l.startTime, l.busyTime, l.lateTime, l.completedBytes, l.wasLimited = now, 0, 0, 0, false
}

func (l *rateLimiter) adjustLimit(now time.Time) {
	switch isLimited := l.limit > 0; {
	case l.capacity == 0 && l.lateScore >= startScore && now.Truncate(startPeriod).After(l.startTime):
		l.startLimit(now, l.throughput, firstHoldTime)
		l.expiryTime = l.trialTime.Add(capacityLifetime)
	case l.capacity == 0:
	case isLimited && l.lateScore >= stopScore, !isLimited && now.Sub(l.trialTime) > trialDuration, now.After(l.expiryTime):
		l.limit, l.capacity = 0, 0
	case isLimited && now.After(l.trialTime):
		l.limit, l.lateScore, l.trialTime = 0, 0, now
	case !isLimited && (l.lateScore >= resumeScore || l.lateScore > 0 && l.holdTime > firstHoldTime):
		l.startLimit(l.trialTime, l.capacity, min(holdFactor*l.holdTime, maxHoldTime))
	}
}

func (l *rateLimiter) startLimit(startTime time.Time, capacity float64, holdTime time.Duration) {
	l.capacity, l.limit, l.lateScore = max(capacity, 1), max(capacityShare*capacity, minLimitBytesPerSecond), 0
	l.trialTime, l.holdTime = startTime.Truncate(startPeriod).Add(holdTime), holdTime
}
