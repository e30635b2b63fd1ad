package sidestore

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/faultfs"
)

type testRequest struct {
	class     ioClass
	advantage time.Duration
}

// getGrantOrder queues requests behind a held slot and returns them in the order of their grants.
func getGrantOrder(t *testing.T, requests []testRequest) (granted []testRequest) {
	synctest.Test(t, func(t *testing.T) {
		s := newScheduler()
		first, err := s.acquireSlot(t.Context(), classSync, initialLimitBytes, 0)
		require.NoError(t, err)
		var waiters sync.WaitGroup
		for _, request := range requests {
			waiters.Go(func() {
				if slot, err := s.acquireSlot(t.Context(), request.class, initialLimitBytes, request.advantage); err == nil {
					granted = append(granted, request)
					slot.release()
				}
			})
		}
		synctest.Wait()
		first.release()
		waiters.Wait()
	})
	return granted
}

func TestSchedulerServesOlderUploadsFirst(t *testing.T) {
	granted := getGrantOrder(t, []testRequest{{classImport, 1}, {classImport, 3}, {classImport, 2}})
	require.Equal(t, []testRequest{{classImport, 3}, {classImport, 2}, {classImport, 1}}, granted)
}

func TestSchedulerSharesByWeight(t *testing.T) {
	requests := slices.Repeat([]testRequest{{class: classVerify}, {class: classBackground}, {class: classImport}, {class: classUrgent}}, 100)
	grantCounts := map[ioClass]int{}
	for _, request := range getGrantOrder(t, requests)[:77] {
		grantCounts[request.class]++
	}
	require.Equal(t, map[ioClass]int{classUrgent: 64, classImport: 8, classBackground: 4, classVerify: 1}, grantCounts)
}

// modelDisk serves one FIFO queue at a fixed bandwidth, under virtual time.
type modelDisk struct {
	bytesPerSecond int64
	mu             sync.Mutex
	idleTime       time.Time
}

func (d *modelDisk) writeBytes(sizeBytes int64) {
	d.mu.Lock()
	if now := time.Now(); d.idleTime.Before(now) {
		d.idleTime = now
	}
	d.idleTime = d.idleTime.Add(time.Duration(sizeBytes * int64(time.Second) / d.bytesPerSecond))
	endTime := d.idleTime
	d.mu.Unlock()
	time.Sleep(time.Until(endTime))
}

type diskScenario struct {
	name                string
	nodeCount, diskMiBs int
	// getSyncDelay returns the WAL latency without queueing, at a time since the start.
	getSyncDelay   func(elapsed time.Duration, random *rand.Rand) time.Duration
	minUtilization float64
	maxSyncP99     time.Duration
}

// run returns the disk's utilization, the smallest node's share of an equal
// split and the WAL sync p99 over the second half of 30 virtual seconds.
func (scenario diskScenario) run(t *testing.T) (utilization, fairness float64, syncP99 time.Duration) {
	const halfDuration = 15 * time.Second
	disk := &modelDisk{bytesPerSecond: int64(scenario.diskMiBs) << 20}
	startTime := time.Now()
	ctx, cancel := context.WithTimeout(t.Context(), 2*halfDuration)
	defer cancel()
	var mu sync.Mutex
	var latencies []time.Duration
	chunkCounts := make([]int, scenario.nodeCount)
	recordMeasurement := func(record func()) {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(startTime) > halfDuration {
			record()
		}
	}
	var goroutines sync.WaitGroup
	for node := range scenario.nodeCount {
		s := newScheduler()
		for range maxLimitBytes/ChunkBytes + 1 {
			goroutines.Go(func() {
				// Nodes start one after another, on a disk that is already busy.
				time.Sleep(time.Duration(node) * 3 * time.Second / time.Duration(scenario.nodeCount))
				for slot, err := s.acquireSlot(ctx, classImport, ChunkBytes, 0); err == nil; slot, err = s.acquireSlot(ctx, classImport, ChunkBytes, 0) {
					disk.writeBytes(ChunkBytes)
					slot.release()
					recordMeasurement(func() { chunkCounts[node]++ })
				}
			})
		}
		goroutines.Go(func() {
			random := rand.New(rand.NewPCG(1, uint64(node)))
			for ctx.Err() == nil {
				time.Sleep(time.Duration(random.Int64N(int64(20 * time.Millisecond))))
				syncTime := time.Now()
				disk.writeBytes(blockBytes)
				time.Sleep(scenario.getSyncDelay(time.Since(startTime), random))
				s.recordWALSync(time.Since(syncTime))
				recordMeasurement(func() { latencies = append(latencies, time.Since(syncTime)) })
			}
		})
	}
	goroutines.Wait()
	totalCount := 0
	for _, count := range chunkCounts {
		totalCount += count
	}
	slices.Sort(latencies)
	return float64(totalCount) / float64(scenario.diskMiBs) / halfDuration.Seconds(),
		float64(slices.Min(chunkCounts)*scenario.nodeCount) / float64(totalCount), latencies[len(latencies)*99/100]
}

func TestControllerOnASharedDisk(t *testing.T) {
	const ms = time.Millisecond
	getFastDelay := func(time.Duration, *rand.Rand) time.Duration { return ms / 2 }
	getSlowDelay := func(elapsed time.Duration, random *rand.Rand) time.Duration {
		if elapsed < 5*time.Second {
			return ms / 2
		}
		return 20*ms + time.Duration(random.Int64N(int64(40*ms)))
	}
	getTransientDelay := func(elapsed time.Duration, _ *rand.Rand) time.Duration {
		if elapsed > 4*time.Second && elapsed < 6*time.Second {
			return 30 * ms
		}
		return ms / 2
	}
	for _, scenario := range []diskScenario{
		{"one node", 1, 1000, getFastDelay, 0.9, 10 * ms},
		{"3 nodes", 3, 1000, getFastDelay, 0.9, 10 * ms},
		{"12 nodes", 12, 1000, getFastDelay, 0.8, 12 * ms},
		{"slow disk", 1, 250, getFastDelay, 0.8, 12 * ms},
		{"inherently slow WAL", 1, 1000, getSlowDelay, 0.8, 80 * ms},
		{"after a disturbance", 3, 1000, getTransientDelay, 0.9, 12 * ms},
	} {
		t.Run(scenario.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				utilization, fairness, syncP99 := scenario.run(t)
				t.Logf("utilization %.2f, fairness %.2f, sync p99 %v", utilization, fairness, syncP99)
				require.GreaterOrEqual(t, utilization, scenario.minUtilization)
				require.GreaterOrEqual(t, fairness, 0.5)
				require.LessOrEqual(t, syncP99, scenario.maxSyncP99)
			})
		})
	}
}

// This test fails if Pebble renames its write categories.
func TestPebbleFeedsAndObeysTheScheduler(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {

		db, err := pebble.Open("/node/db", &pebble.Options{FS: f.MainStoreFS(), FormatMajorVersion: pebble.FormatValueSeparation})
		require.NoError(t, err)
		f.setRules(makeRule(faultfs.OperationSync, faultfs.Rule{PathPattern: "*.log", Delay: 7 * time.Millisecond}))
		require.NoError(t, db.Set([]byte("key"), generateData(1, mebibyte), pebble.Sync))
		require.Equal(t, 7*time.Millisecond, f.scheduler.controller.baseline)
		f.setRules()

		slot, err := f.scheduler.acquireSlot(t.Context(), classImport, maxLimitBytes, 0)
		require.NoError(t, err)
		var isFlushed atomic.Bool
		go func() { isFlushed.Store(db.Flush() == nil) }()
		synctest.Wait()
		require.False(t, isFlushed.Load())
		slot.release()
		synctest.Wait()
		require.True(t, isFlushed.Load())
		require.NoError(t, db.Close())
	})
}
