package scheduler

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

var chunkRequest = Request{Class: ClassImport, CostBytes: mebibyte}

// runWithDisk starts at a tick, on a node that has small writes.
func runWithDisk(t *testing.T, test func(t *testing.T, disk *Disk)) {
	synctest.Test(t, func(t *testing.T) {
		disk := New(0).NewDisk()
		disk.Scheduler.RecordActivity(time.Now())
		test(t, disk)
	})
}

// measureTickWait commits for 1 ms, and returns how long the next commit has to wait.
func measureTickWait(disk *Disk) time.Duration {
	disk.BeginCommit()
	time.Sleep(ms)
	disk.EndCommit()
	endTime := time.Now()
	disk.WaitForTick()
	return time.Since(endTime)
}

func TestCommitsWaitForATickOnlyWhileTheBoundHoldsBulkRequestsBack(t *testing.T) {
	runWithDisk(t, func(t *testing.T, disk *Disk) {
		require.Zero(t, measureTickWait(disk), "on an idle disk")
		permits := []*Permit{disk.Submit(chunkRequest), disk.Submit(chunkRequest)}
		require.Zero(t, measureTickWait(disk), "beside requests within the bound")
		inline := disk.Submit(Request{CostBytes: mebibyte, IsCommit: true})
		require.Zero(t, measureTickWait(disk), "beside the log's own request")
		inline.Release()

		permits = append(permits, disk.Submit(chunkRequest))
		require.Equal(t, 4*ms, measureTickWait(disk), "from 4 ms to the tick at 8 ms")
		require.Equal(t, 7*ms, measureTickWait(disk))
		for _, permit := range permits {
			permit.Release()
		}
		time.Sleep(saturationTimeout)
		require.Zero(t, measureTickWait(disk), "after the bulk requests")
	})
}

func TestBulkRequestsStartBetweenCommits(t *testing.T) {
	runWithDisk(t, func(t *testing.T, disk *Disk) {
		disk.BeginCommit()
		first, second := disk.Submit(chunkRequest), disk.Submit(chunkRequest)
		require.False(t, isGranted(first))
		quorum := disk.Submit(Request{Class: ClassQuorum, CostBytes: mebibyte})
		require.True(t, isGranted(quorum), "small writes wait for this request")
		quorum.Release()
		disk.EndCommit()
		disk.BeginCommit()
		require.True(t, isGranted(first) && isGranted(second))
	})
}

func TestStalledCommitStopsBulkRequestsBriefly(t *testing.T) {
	runWithDisk(t, func(t *testing.T, disk *Disk) {
		startTime := time.Now()
		disk.BeginCommit()
		for range 100 {
			require.NoError(t, disk.Run(t.Context(), chunkRequest, func() error { time.Sleep(ms); return nil }))
		}
		require.Equal(t, 108725*time.Microsecond, time.Since(startTime))
	})
}

// A commit of a node that shares its disk can be slow because of the others. It gets a longer pause, but only if that is rare.
func TestRareSlowCommitStopsBulkRequestsLonger(t *testing.T) {
	runWithDisk(t, func(t *testing.T, disk *Disk) {
		measurePause := func() time.Duration {
			startTime := time.Now()
			disk.BeginCommit()
			defer disk.EndCommit()
			require.NoError(t, disk.Run(t.Context(), chunkRequest, func() error { return nil }))
			defer time.Sleep(ms)
			return time.Since(startTime)
		}
		for range 1500 {
			measureTickWait(disk)
		}
		require.Equal(t, 37600*time.Microsecond, measurePause())
		require.Less(t, measurePause(), 7*ms)
	})
}

func TestCommitsStopBulkRequestsLongerWhileTheDeviceStalls(t *testing.T) {
	runWithDisk(t, func(t *testing.T, disk *Disk) {
		measurePause := func() time.Duration {
			startTime := time.Now()
			disk.BeginCommit()
			defer disk.EndCommit()
			require.NoError(t, disk.Run(t.Context(), chunkRequest, func() error { return nil }))
			return time.Since(startTime)
		}
		require.NoError(t, disk.Run(t.Context(), chunkRequest, func() error { time.Sleep(12 * ms); return nil }))
		require.Equal(t, maxPause, measurePause())
		time.Sleep(stallTimeout)
		require.Less(t, measurePause(), 10*ms)
	})
}

func TestCommitThatHasJustMissedItsTickStartsAtOnce(t *testing.T) {
	for duration, expectedWait := range map[time.Duration]time.Duration{7 * ms: ms, 9 * ms: 0, 13 * ms: 3 * ms} {
		runWithDisk(t, func(t *testing.T, disk *Disk) {
			for range 3 {
				disk.Submit(chunkRequest)
			}
			disk.BeginCommit()
			time.Sleep(duration)
			disk.EndCommit()
			endTime := time.Now()
			disk.WaitForTick()
			require.Equal(t, expectedWait, time.Since(endTime), "after a commit of %v", duration)
		})
	}
}

func TestRequestThatWouldDelayTheNextCommitWaitsForIt(t *testing.T) {
	runWithDisk(t, func(t *testing.T, disk *Disk) {
		var writers sync.WaitGroup
		ctx, cancel := context.WithCancel(t.Context())
		for range 20 {
			writers.Go(func() {
				for disk.Run(ctx, chunkRequest, func() error { time.Sleep(5 * ms); return nil }) == nil {
				}
			})
		}
		for index := range 100 {
			measureTickWait(disk)
			if index >= 10 {
				require.Zero(t, disk.GetStats().InFlightBytes, "a second request would end 3 ms after tick %d", index)
			}
		}
		cancel()
		writers.Wait()
	})
}

func TestCommitsCarryNoBulkWritesAfterAnOversizedOne(t *testing.T) {
	runWithDisk(t, func(t *testing.T, disk *Disk) {
		measureDelay := func(costBytes int64) time.Duration {
			request := Request{Class: ClassAppend, CostBytes: costBytes, IsCommit: true}
			require.NoError(t, disk.Run(t.Context(), request, func() error {
				disk.BeginCommit()
				time.Sleep(time.Duration(costBytes) * time.Second / initialCommitRate)
				disk.EndCommit()
				return nil
			}))
			endTime := time.Now()
			require.NoError(t, disk.Run(t.Context(), request, func() error { return nil }))
			return time.Since(endTime)
		}
		require.Zero(t, measureDelay(disk.GetCommitBytes(4*mebibyte)*9/10))
		require.InDelta(t, 13*ms, measureDelay(4*mebibyte), float64(ms))
	})
}

// Degradation detection tells a saturated disk from a slow node by these statistics.
func TestSaturatedDiskReportsItsDrainAndLimitedTime(t *testing.T) {
	runWithDisk(t, func(t *testing.T, disk *Disk) {
		for startTime := time.Now(); time.Since(startTime) < 6*probePeriod; disk.GetStats() {
			measureTickWait(disk)
		}
		require.Less(t, disk.GetStats().AddedDelay, ms/100)
		for range 100 {
			running, waiting := disk.Submit(Request{CostBytes: defaultBoundBytes}), disk.Submit(Request{CostBytes: defaultBoundBytes})
			disk.BeginCommit()
			time.Sleep(4 * ms)
			running.Release()
			waiting.Release()
			time.Sleep(ms)
			disk.EndCommit()
		}
		require.InEpsilon(t, 4*ms, disk.GetStats().AddedDelay, 0.01)
		require.InDelta(t, 400*ms, disk.GetStats().LimitedTime, float64(controlInterval))
	})
}

func TestQuorumRequestsLeaveNoDebt(t *testing.T) {
	runWithDisk(t, func(t *testing.T, disk *Disk) {
		disk.limiter.limit = 20 * mebibyte
		for range 90 {
			require.NoError(t, disk.Run(t.Context(), Request{Class: ClassQuorum, CostBytes: mebibyte}, func() error { time.Sleep(ms); return nil }))
		}
		startTime := time.Now()
		require.NoError(t, disk.Run(t.Context(), chunkRequest, func() error { return nil }))
		require.LessOrEqual(t, time.Since(startTime), 50*ms)
	})
}

func TestHighTargetKeepsThePeriodShort(t *testing.T) {
	require.Equal(t, maxPeriod, New(time.Second).NewDisk().period)
}

// runIntervals keeps the disk saturated, and reports whether commits still wait for ticks. In each control interval, slowCount of 100 writes have latency.
func runIntervals(disk *Disk, intervalCount, slowCount int, latency time.Duration) (hasTicks bool) {
	for range intervalCount {
		time.Sleep(controlInterval)
		running, waiting := disk.Submit(Request{CostBytes: 16 * mebibyte}), disk.Submit(chunkRequest)
		disk.Scheduler.RecordActivity(time.Now())
		for index := range 100 {
			startTime := time.Now()
			if index < slowCount {
				startTime = startTime.Add(-latency)
			}
			disk.Scheduler.writes.record(startTime, time.Now())
		}
		hasTicks = measureTickWait(disk) > 0
		waiting.Release()
		running.Release()
	}
	return hasTicks
}

func TestLateWritesSuspendTheTicksUntilTheirShareIsAllowedAgain(t *testing.T) {
	runWithDisk(t, func(t *testing.T, disk *Disk) {
		require.True(t, runIntervals(disk, 2, 50, 26*ms))
		boundBytes := disk.GetStats().LimitBytes
		require.False(t, runIntervals(disk, 1, 50, 26*ms))
		require.Less(t, disk.GetStats().LimitBytes, boundBytes)
		require.False(t, runIntervals(disk, 600, 50, 26*ms))
		require.False(t, runIntervals(disk, 30, 0, 0))
		require.True(t, runIntervals(disk, 22, 0, 0), "a minute of late writes counts no more than a second")
	})
}

func TestTicksDependOnTheShareOfLateWrites(t *testing.T) {
	for name, test := range map[string]struct {
		slowCount        int
		latency          time.Duration
		expectedHasTicks bool
	}{
		"0.6% late":        {3, 26 * ms, true},
		"1.4% late":        {7, 26 * ms, false},
		"slow, but timely": {50, 17 * ms, true},
		"stalls":           {50, 100 * ms, true},
	} {
		runWithDisk(t, func(t *testing.T, disk *Disk) {
			for range 10 {
				runIntervals(disk, 4, 0, 0)
				runIntervals(disk, 1, test.slowCount, test.latency)
			}
			require.Equal(t, test.expectedHasTicks, measureTickWait(disk) > 0, name)
		})
	}
}
