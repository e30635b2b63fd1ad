package sidestore

import (
	"math"
	"time"
)

const (
	// A WAL sync is stalled for the part of its latency above twice the mean plus
	// stallThreshold. One sync counts for at most maxStallTime.
	stallThreshold = 10 * time.Millisecond
	maxStallTime   = 50 * time.Millisecond
	// allowedStallDivisor tolerates stalls for 2% of the time. With more, small
	// writes miss their latency bound, so a limit loses no usable bandwidth.
	allowedStallDivisor = 50
	// startStallTime beyond that allowance starts the limit. Each further maxStallTime lowers it.
	startStallTime = 4 * maxStallTime

	// minStartRate keeps a lightly loaded node, whose own rate says nothing about a quota, from limiting itself to that rate.
	minStartRate = 48 << 20
	// searchGrowthPerSecond applies until the limit is first lowered.
	searchGrowthPerSecond = 1.1
	// A lowered limit is quotaMargin below the rate that stalled, and is back at
	// that rate after quotaRecoverySeconds at the limit.
	quotaMargin          = 0.15
	quotaRecoverySeconds = 25
	// maxQuotaFactor is how far the limit may move before the stalls count as unrelated to it.
	maxQuotaFactor = 2
	// quotaRetryDelay is for how long stalls are ignored after a limit did not end them.
	quotaRetryDelay = time.Minute
	// rateBurstTime is the unused part of the limit that can be saved up.
	rateBurstTime = 5 * time.Millisecond
)

// quotaLimiter keeps bulk I/O below a volume's throughput quota. Such a volume
// is fast until a period's budget is spent, and then stops all I/O until the next
// period. No queue builds up before that, so limitController has no signal.
//
// The limiter is off until stalls repeat. It then paces bulk I/O, and follows a
// cubic curve that stays just below the last rate that stalled for long.
type quotaLimiter struct {
	// startRate is in bytes per second, like all rates here. It is 0 while the limiter is off.
	startRate float64
	// stallRate is the last limit that had to be lowered, or 0.
	stallRate float64
	// pacedSeconds is the time that the bytes since then took at the limit. Idle time does not raise the limit.
	pacedSeconds float64
	// pacedEndTime is when the bytes granted so far are within the limit.
	pacedEndTime time.Time
	retryTime    time.Time

	// meanSyncLatency is a moving average by count, so a stall hardly changes it.
	meanSyncLatency time.Duration
	// An episode lasts for as long as its stallTime exceeds the allowance.
	episodeStartTime time.Time
	episodeBytes     int64
	stallTime        time.Duration
}

func (q *quotaLimiter) getRate() float64 {
	if q.stallRate == 0 {
		return q.startRate * math.Pow(searchGrowthPerSecond, q.pacedSeconds)
	}
	phase := q.pacedSeconds/quotaRecoverySeconds - 1
	return q.stallRate * (1 + quotaMargin*phase*phase*phase)
}

// recordGrant returns for how long bulk I/O must pause after costBytes.
func (q *quotaLimiter) recordGrant(now time.Time, costBytes int64) time.Duration {
	q.episodeBytes += costBytes
	rate := q.getRate()
	if rate == 0 || rate > maxQuotaFactor*max(q.startRate, q.stallRate) {
		q.startRate, q.stallRate, q.pacedSeconds = 0, 0, 0
		return 0
	}
	seconds := float64(costBytes) / rate
	q.pacedSeconds += seconds
	if earliest := now.Add(-rateBurstTime); q.pacedEndTime.Before(earliest) {
		q.pacedEndTime = earliest
	}
	q.pacedEndTime = q.pacedEndTime.Add(time.Duration(seconds * float64(time.Second)))
	return q.pacedEndTime.Sub(now)
}

// recordSync takes a WAL sync that ended now.
func (q *quotaLimiter) recordSync(now time.Time, latency time.Duration) {
	stallTime := min(latency-2*q.meanSyncLatency-stallThreshold, maxStallTime)
	q.meanSyncLatency += (latency - q.meanSyncLatency) / 16
	if stallTime <= 0 || now.Before(q.retryTime) {
		return
	}
	if q.getExcessStallTime(now) <= 0 {
		q.episodeStartTime, q.episodeBytes, q.stallTime = now, 0, 0
	}
	q.stallTime += stallTime
	isPacing := now.Add(-latency).Sub(q.pacedEndTime) < maxStallTime
	switch excess := q.getExcessStallTime(now); {
	case q.startRate == 0 && excess >= startStallTime:
		// Without a few chunks between the stalls, bulk I/O is not their cause.
		if q.episodeBytes >= initialLimitBytes {
			q.startRate = max((1-quotaMargin)*float64(q.episodeBytes)/now.Sub(q.episodeStartTime).Seconds(), minStartRate)
		}
		q.stallTime = 0
	case q.startRate != 0 && excess >= maxStallTime && isPacing:
		q.stallRate, q.pacedSeconds, q.stallTime = q.getRate(), 0, 0
		if q.stallRate < q.startRate/maxQuotaFactor {
			q.startRate, q.stallRate, q.retryTime = 0, 0, now.Add(quotaRetryDelay)
		}
	}
}

func (q *quotaLimiter) getExcessStallTime(now time.Time) time.Duration {
	return q.stallTime - now.Sub(q.episodeStartTime)/allowedStallDivisor
}
