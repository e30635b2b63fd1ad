package sidestore

import (
	"context"
	"math"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const quotaPeriod = 100 * time.Millisecond

// quotaDisk is a fast disk with a budget for each quotaPeriod. A write that exceeds it stops all writes until the next period.
type quotaDisk struct {
	modelDisk
	quotaBytesPerSecond float64
	periodEndTime       time.Time
	periodBytes         int64
}

func (d *quotaDisk) writeBytes(sizeBytes int64) {
	d.mu.Lock()
	if now := time.Now(); now.After(d.periodEndTime) {
		d.periodEndTime, d.periodBytes = now.Add(quotaPeriod), 0
	}
	if d.periodBytes += sizeBytes; float64(d.periodBytes) > d.quotaBytesPerSecond*quotaPeriod.Seconds() {
		d.idleTime, d.periodEndTime, d.periodBytes = d.periodEndTime, d.periodEndTime.Add(quotaPeriod), sizeBytes
	}
	d.mu.Unlock()
	d.modelDisk.writeBytes(sizeBytes)
}

// runQuotaLoad returns the MiB/s of bulk writes and the share of the time in WAL stalls, over
// two virtual minutes after a warm-up. Every unrelatedStallPeriod, if nonzero, one WAL sync stalls.
func runQuotaLoad(t *testing.T, quotaMiBs float64, unrelatedStallPeriod time.Duration) (mibPerSecond, stallShare float64) {
	const warmUp, duration = 15 * time.Second, 2 * time.Minute
	disk := &quotaDisk{modelDisk: modelDisk{bytesPerSecond: 500 << 20}, quotaBytesPerSecond: quotaMiBs * ChunkBytes}
	s, startTime := newScheduler(), time.Now().Add(warmUp)
	ctx, cancel := context.WithTimeout(t.Context(), warmUp+duration)
	defer cancel()
	var goroutines sync.WaitGroup
	goroutines.Go(func() {
		for slot, err := s.acquireSlot(ctx, classImport, ChunkBytes, 0); err == nil; slot, err = s.acquireSlot(ctx, classImport, ChunkBytes, 0) {
			disk.writeBytes(ChunkBytes)
			slot.release()
			if time.Now().After(startTime) {
				mibPerSecond += 1 / duration.Seconds()
			}
		}
	})
	for lastStallTime := time.Now(); ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		syncTime := time.Now()
		disk.writeBytes(8 * blockBytes)
		if unrelatedStallPeriod > 0 && time.Since(lastStallTime) > unrelatedStallPeriod {
			time.Sleep(quotaPeriod)
			lastStallTime = time.Now()
		}
		latency := time.Since(syncTime)
		s.recordWALSync(latency)
		if latency > 20*time.Millisecond && syncTime.After(startTime) {
			stallShare += latency.Seconds() / duration.Seconds()
		}
	}
	goroutines.Wait()
	t.Logf("%.0f MiB/s, %.2f%% of the time in stalls", mibPerSecond, 100*stallShare)
	return mibPerSecond, stallShare
}

func TestBulkWritesStayBelowAVolumeQuota(t *testing.T) {
	for _, quotaMiBs := range []float64{60, 125, 250} {
		synctest.Test(t, func(t *testing.T) {
			mibPerSecond, stallShare := runQuotaLoad(t, quotaMiBs, 0)
			require.Greater(t, mibPerSecond, 0.7*quotaMiBs)
			require.Less(t, stallShare, 0.02)
		})
	}
}

func TestUnrelatedStallsDoNotThrottleBulkWrites(t *testing.T) {
	for _, stallPeriod := range []time.Duration{time.Second, 4 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			mibPerSecond, _ := runQuotaLoad(t, 10000, stallPeriod)
			require.Greater(t, mibPerSecond, 0.7*500)
		})
	}
}

func TestStallsUnderLightLoadLeaveRoomForAnImport(t *testing.T) {
	var limiter quotaLimiter
	now, lowestRate := time.Now(), math.Inf(1)
	for step := range 3000 {
		now = now.Add(100 * time.Millisecond)
		limiter.recordGrant(now, ChunkBytes/2)
		limiter.recordSync(now, time.Millisecond)
		if step%4 == 0 {
			limiter.recordSync(now, quotaPeriod)
		}
		if rate := limiter.getRate(); rate > 0 {
			lowestRate = min(lowestRate, rate)
		}
	}
	require.Less(t, lowestRate, float64(minStartRate))
	require.Greater(t, lowestRate, float64(16<<20))
}
