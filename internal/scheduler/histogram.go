package scheduler

import (
	"math"
	"sync/atomic"
	"time"
)

// The buckets cover 0.25 ms to 4 s in steps of 4%.
const (
	firstBucketLatency = 250 * time.Microsecond
	bucketsPerDoubling = 16
	bucketCount        = 14 * bucketsPerDoubling
)

func getBucket(latency time.Duration) int {
	ratio := float64(max(latency, firstBucketLatency)) / float64(firstBucketLatency)
	return min(int(math.Log2(ratio)*bucketsPerDoubling), bucketCount-1)
}

func getBucketLatency(bucket int) time.Duration {
	return time.Duration(float64(firstBucketLatency) * math.Exp2((float64(bucket)+0.5)/bucketsPerDoubling))
}

// signal counts latencies without a lock. probed counts those that started while bulk traffic paused for a probe.
type signal struct{ all, probed counters }

func (s *signal) record(startTime, endTime time.Time) {
	bucket := getBucket(endTime.Sub(startTime))
	s.all[bucket].Add(1)
	// Queues drain in the probe's first quarter, and the samples end in its last.
	if phase := getProbePhase(startTime); phase >= probeDuration/4 && phase < probeDuration*3/4 {
		s.probed[bucket].Add(1)
	}
}

// counters only grow, and may wrap around, so that any number of readers can take differences.
type counters [bucketCount]atomic.Uint32

// readSince returns the samples that cursor lacks, and adds them to it.
func (c *counters) readSince(cursor *histogram) (samples histogram) {
	for bucket := range c {
		count := c[bucket].Load()
		samples.counts[bucket], cursor.counts[bucket] = count-cursor.counts[bucket], count
		samples.totalCount += float64(samples.counts[bucket])
	}
	return samples
}

// histogram holds the samples of one period. Its statistics are 0 if it is empty.
type histogram struct {
	counts     [bucketCount]uint32
	totalCount float64
}

func (h *histogram) getShareAbove(latency time.Duration) (share float64) {
	for _, count := range h.counts[getBucket(latency)+1:] {
		share += float64(count) / max(h.totalCount, 1)
	}
	return share
}

func (h *histogram) getP99() time.Duration { return h.getQuantile(0.99) }

func (h *histogram) getQuantile(quantile float64) time.Duration {
	count := 0.0
	for bucket := bucketCount - 1; bucket >= 0; bucket-- {
		if count += float64(h.counts[bucket]); count > h.totalCount*(1-quantile) {
			return getBucketLatency(bucket)
		}
	}
	return 0
}

// getRootMeanSquare returns a mean in which short stalls weigh more than in the arithmetic one.
func (h *histogram) getRootMeanSquare() time.Duration {
	sum := 0.0
	for bucket, count := range h.counts {
		if count > 0 {
			latency := float64(getBucketLatency(bucket))
			sum += float64(count) * latency * latency
		}
	}
	return time.Duration(math.Sqrt(sum / max(h.totalCount, 1)))
}
