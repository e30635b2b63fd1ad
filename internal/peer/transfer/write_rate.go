package transfer

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// rateInterval is the time over which a rate is measured, and peakLifetime how long the highest one is kept.
	rateInterval = 2 * time.Second
	peakLifetime = 30 * time.Second
)

// writeRate measures the payload bytes that all transfers of this node write.
type writeRate struct {
	totalBytes atomic.Int64

	mu                          sync.Mutex
	intervalStartTime, peakTime time.Time
	intervalBytes               int64
	peakBytesPerSecond          float64
}

func (r *writeRate) recordWrite(sizeBytes int64) {
	r.totalBytes.Add(sizeBytes)
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	if elapsed := now.Sub(r.intervalStartTime); elapsed >= rateInterval {
		if rate := float64(r.intervalBytes) / elapsed.Seconds(); rate > r.peakBytesPerSecond || now.Sub(r.peakTime) > peakLifetime {
			r.peakBytesPerSecond, r.peakTime = rate, now
		}
		r.intervalStartTime, r.intervalBytes = now, 0
	}
	r.intervalBytes += sizeBytes
}

func (r *writeRate) getPeakBytesPerSecond() float64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.peakBytesPerSecond
}
