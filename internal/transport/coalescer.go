package transport

import (
	"sync/atomic"
	"time"
)

const (
	// maxBatchesPerSecond is the node's rate of writes to Raft connections above which they are spaced.
	maxBatchesPerSecond = 3000
	// minSendInterval is the shortest wait that the runtime's timers keep approximately.
	minSendInterval = 400 * time.Microsecond
	maxSendInterval = 4 * time.Millisecond
	// maxIntervalRoundTrips keeps the wait in proportion to the network's own latency.
	maxIntervalRoundTrips = 2
)

// coalescer sets the least time between two batches of frames to one peer. A packet
// costs more CPU than the few messages in it, and a node's messages are spread
// over many peers, so load alone hardly fills packets. Below maxBatchesPerSecond,
// or on a network with round trips below 0.2 ms, no frame waits.
type coalescer struct {
	batchCount    atomic.Int64
	intervalNanos atomic.Int64
}

// recordBatch returns the time until the next batch may go to a peer with minRoundTrip.
func (c *coalescer) recordBatch(minRoundTrip time.Duration) time.Duration {
	c.batchCount.Add(1)
	interval := min(time.Duration(c.intervalNanos.Load()), maxIntervalRoundTrips*minRoundTrip)
	if interval < minSendInterval {
		return 0
	}
	return interval
}

// adjustInterval is called after every period.
func (c *coalescer) adjustInterval(period time.Duration) {
	interval := time.Duration(c.intervalNanos.Load())
	if float64(c.batchCount.Swap(0)) > maxBatchesPerSecond*period.Seconds() {
		interval = min(max(interval*5/4, minSendInterval), maxSendInterval)
	} else {
		interval = interval * 4 / 5
	}
	c.intervalNanos.Store(int64(interval))
}
