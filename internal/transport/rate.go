package transport

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// targetDelay is the queueing delay above which the rate falls.
	targetDelay = 2 * time.Millisecond
	// maxJitter limits the delay that one ping can attribute to other causes than bulk data.
	maxJitter = 20 * time.Millisecond
	// burstTime is the sending time that a limit can save up. It covers the lateness of timers.
	burstTime = 2 * time.Millisecond

	// congestionLinger exceeds the time between two decreases on a saturated link.
	congestionLinger = 3 * time.Second

	initialBytesPerSecond = 96 << 20
	// The rate grows by minGrowth per probeInterval after congestion. From fastGrowthSteps
	// increases in a row it grows by maxGrowth, to find a much higher capacity soon.
	minGrowth       = 0.015
	maxGrowth       = 0.06
	fastGrowthSteps = 25
)

// rateController is a rate limit that keeps a queueing delay near targetDelay.
type rateController struct {
	limiter           *rate.Limiter
	minBytesPerSecond float64

	mu            sync.Mutex
	lastWriteTime time.Time
	// The interval is the time since the last call to adjustRate.
	intervalStart time.Time
	intervalBytes int
	// sentBytesPerSecond is a moving average over the last few intervals.
	sentBytesPerSecond float64
	lastDelay          time.Duration
	// holdEndTime is when pings can first show the effect of the last decrease.
	holdEndTime time.Time
	growthSteps int
	// congestionTime is when a limit that was in use last had to fall.
	congestionTime time.Time
}

func newRateController(minBytesPerSecond float64) *rateController {
	return &rateController{
		limiter:           rate.NewLimiter(initialBytesPerSecond, pacedWriteBytes),
		minBytesPerSecond: minBytesPerSecond,
	}
}

// waitForBytes waits until sizeBytes, at most pacedWriteBytes, may be sent.
func (c *rateController) waitForBytes(ctx context.Context, sizeBytes int) error {
	if err := c.limiter.WaitN(ctx, sizeBytes); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lastWriteTime = time.Now()
	if c.lastWriteTime.Sub(c.intervalStart) > probeLinger {
		c.intervalStart, c.intervalBytes = c.lastWriteTime, 0
	}
	c.intervalBytes += sizeBytes
	return nil
}

func (c *rateController) hasWrittenWithin(period time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Since(c.lastWriteTime) < period
}

func (c *rateController) isCongested() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Since(c.congestionTime) < congestionLinger
}

func (c *rateController) isAtMinimum() bool { return float64(c.limiter.Limit()) <= c.minBytesPerSecond }

// adjustRate is called every probeInterval with the current queueing delay.
func (c *rateController) adjustRate(delay time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	elapsed := now.Sub(c.intervalStart)
	if elapsed < probeInterval/2 {
		return
	}
	c.sentBytesPerSecond = (c.sentBytesPerSecond + float64(c.intervalBytes)/elapsed.Seconds()) / 2
	limit := float64(c.limiter.Limit())
	switch {
	case c.intervalBytes == 0:
		// An idle sender learns nothing about the link.
	case delay <= targetDelay && c.sentBytesPerSecond > 0.7*limit:
		c.growthSteps++
		growth := minGrowth
		if c.growthSteps >= fastGrowthSteps {
			growth = maxGrowth
		}
		limit *= 1 + growth
	case delay > targetDelay && delay >= c.lastDelay && now.After(c.holdEndTime):
		if c.sentBytesPerSecond > limit/2 {
			c.congestionTime = now
		}
		// The queue is not draining. The decrease is large enough to drain it in about 100 ms,
		// and starts from near the actual rate, because a limit that is not reached has no effect.
		decrease := min(0.05+delay.Seconds()/0.1, 0.5)
		limit = max(min(limit, 1.25*c.sentBytesPerSecond)*(1-decrease), limit/2, c.minBytesPerSecond)
		c.growthSteps, c.holdEndTime = 0, now.Add(2*probeInterval+min(delay, probeLinger))
	}
	c.intervalStart, c.intervalBytes, c.lastDelay = now, 0, delay
	c.limiter.SetLimit(rate.Limit(limit))
	c.limiter.SetBurst(max(pacedWriteBytes, int(limit*burstTime.Seconds())))
}
