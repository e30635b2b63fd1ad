package scheduler

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const (
	mebibyte    = 1 << 20
	ms          = time.Millisecond
	quotaPeriod = 100 * ms
)

// modelDevice serves one FIFO queue at a fixed bandwidth. If it has a quota, a
// write that exceeds the budget of a quotaPeriod stops all writes until the next one.
type modelDevice struct {
	mibPerSecond, quotaMiBPerSecond float64
	quotaPhase                      time.Duration

	mutex                   sync.Mutex
	idleTime, periodEndTime time.Time
	periodMiB               float64
}

func (d *modelDevice) writeBytes(sizeBytes int64) {
	d.mutex.Lock()
	now, sizeMiB := time.Now(), float64(sizeBytes)/mebibyte
	if now.After(d.periodEndTime) {
		d.periodEndTime, d.periodMiB = now.Add(-d.quotaPhase).Truncate(quotaPeriod).Add(d.quotaPhase+quotaPeriod), 0
	}
	if d.periodMiB += sizeMiB; d.quotaMiBPerSecond > 0 && d.periodMiB > d.quotaMiBPerSecond*quotaPeriod.Seconds() {
		d.idleTime, d.periodEndTime, d.periodMiB = d.periodEndTime, d.periodEndTime.Add(quotaPeriod), sizeMiB
	}
	d.idleTime = now.Add(max(d.idleTime.Sub(now), 0) + time.Duration(sizeMiB/d.mibPerSecond*float64(time.Second)))
	endTime := d.idleTime
	d.mutex.Unlock()
	time.Sleep(time.Until(endTime))
}

// model runs nodes with unlimited bulk traffic and open-loop small writes on one device, under virtual time.
type model struct {
	device *modelDevice
	// resource is that of a commit path, or zero for a Disk.
	resource  Resource
	nodeCount int
	target    time.Duration
	// writers holds the request that each bulk writer of a node repeats.
	writers []Request
	// getSyncDelay returns the device's latency without queueing, at a time since the start.
	getSyncDelay func(elapsed time.Duration) time.Duration
	// stallBytes, if set, is what another program writes at once, at random times with a mean distance of stallDistance.
	stallBytes    int64
	stallDistance time.Duration
	// hasGaps says that no bulk request arrives in the last 250 ms of every 730 ms.
	hasGaps bool
	// extraPassCount is the number of round trips to the device, beyond the first, that a commit takes. A tenth take half as many more.
	extraPassCount int
	// overlapsSyncs says that no write waits for the sync delay of an earlier commit.
	overlapsSyncs bool
	// getOtherDelay returns the part of a small write's latency that is outside the device.
	getOtherDelay func(elapsed time.Duration) time.Duration
	// isFollower says that the nodes lead no group, and hasOnlyImports that no sync has a small write.
	isFollower, hasOnlyImports bool
}

// modelResult covers the second half of a run.
type modelResult struct {
	mibPerSecond      float64
	nodeMiB, groupMiB map[uint64]float64
	p99               time.Duration
}

func newDiskModel(nodeCount int, mibPerSecond float64) model {
	return model{
		device: &modelDevice{mibPerSecond: mibPerSecond}, nodeCount: nodeCount, stallDistance: 700 * ms,
		writers:       slices.Repeat([]Request{{Class: ClassImport, CostBytes: mebibyte}}, 18),
		getSyncDelay:  func(time.Duration) time.Duration { return ms / 2 },
		getOtherDelay: func(time.Duration) time.Duration { return 0 },
	}
}

func (m model) run(t *testing.T) modelResult {
	const halfDuration = 20 * time.Second
	result := modelResult{nodeMiB: map[uint64]float64{}, groupMiB: map[uint64]float64{}}
	var latencies []time.Duration
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), 2*halfDuration)
		defer cancel()
		var mutex sync.Mutex
		recordMeasurement := func(record func()) {
			mutex.Lock()
			defer mutex.Unlock()
			if time.Since(startTime) > halfDuration {
				record()
			}
		}
		var goroutines sync.WaitGroup
		goroutines.Go(func() {
			for random := rand.New(rand.NewPCG(3, 0)); m.stallBytes > 0 && ctx.Err() == nil; m.device.writeBytes(m.stallBytes) {
				time.Sleep(time.Duration(random.ExpFloat64() * float64(m.stallDistance)))
			}
		})
		for node := range m.nodeCount {
			queue, storeSmall := m.newNode(startTime, rand.New(rand.NewPCG(2, uint64(node))))
			for _, request := range m.writers {
				goroutines.Go(func() {
					// Nodes start one after another, on a device that is already busy.
					time.Sleep(time.Duration(node) * 3 * time.Second / time.Duration(m.nodeCount))
					for queue.Run(ctx, request, func() error { m.writeBulk(request.CostBytes); return nil }) == nil {
						recordMeasurement(func() {
							sizeMiB := float64(request.CostBytes) / mebibyte
							result.nodeMiB[uint64(node)] += sizeMiB
							result.groupMiB[request.GroupID] += sizeMiB
							result.mibPerSecond += sizeMiB / halfDuration.Seconds()
						})
						if remaining := 730*ms - time.Since(startTime)%(730*ms); m.hasGaps && remaining < 250*ms {
							time.Sleep(remaining)
						}
					}
				})
			}
			goroutines.Go(func() {
				for random := rand.New(rand.NewPCG(1, uint64(node))); ctx.Err() == nil; time.Sleep(time.Duration(random.Int64N(int64(10 * ms)))) {
					goroutines.Go(func() {
						latency := m.writeSmall(queue, storeSmall, time.Since(startTime))
						recordMeasurement(func() { latencies = append(latencies, latency) })
					})
				}
			})
		}
		goroutines.Wait()
	})
	slices.Sort(latencies)
	result.p99 = latencies[len(latencies)*99/100]
	t.Logf("%.0f MiB/s, p99 %v", result.mibPerSecond, result.p99)
	return result
}

func (m model) writeBulk(sizeBytes int64) {
	m.device.writeBytes(sizeBytes)
	if m.resource.IsCommitPath {
		time.Sleep(m.getSyncDelay(0))
	}
}

// newNode returns a node's queue, and the function that makes a small write durable. On a disk, that is a group commit.
func (m model) newNode(startTime time.Time, random *rand.Rand) (queue *Queue, storeSmall func()) {
	syncLog := func() {
		delay := m.getSyncDelay(time.Since(startTime))
		if m.overlapsSyncs {
			delay = ms / 2
		}
		m.device.writeBytes(4 << 10)
		time.Sleep(delay)
		if m.extraPassCount == 0 {
			return // A commit path calls syncLog concurrently, so it must not use random.
		}
		for range m.extraPassCount * (2 + random.IntN(10)/9) / 2 {
			time.Sleep(time.Duration(random.Int64N(int64(ms / 4))))
			m.device.writeBytes(16 << 10)
		}
	}
	if m.resource.IsCommitPath {
		return New(m.target).NewQueue(m.resource), syncLog
	}
	disk, committer := New(m.target).NewDisk(), make(chan struct{}, 1)
	waiting := make(chan chan struct{}, 1000)
	return disk.Queue, func() {
		durable := make(chan struct{})
		waiting <- durable
		select {
		case <-durable:
			return
		case committer <- struct{}{}:
			defer func() { <-committer }()
		}
		select {
		case <-durable:
		default:
			writeCount := len(waiting)
			disk.BeginCommit()
			syncLog()
			disk.EndCommit()
			for range writeCount {
				close(<-waiting)
			}
		}
	}
}

func (m model) writeSmall(queue *Queue, storeSmall func(), elapsed time.Duration) time.Duration {
	startTime := time.Now()
	storeSmall()
	if m.overlapsSyncs {
		time.Sleep(m.getSyncDelay(elapsed) - ms/2)
	}
	time.Sleep(m.getOtherDelay(elapsed))
	if m.isFollower {
		queue.Scheduler.RecordActivity(time.Now())
	} else if !m.hasOnlyImports {
		queue.Scheduler.RecordWrite(startTime, time.Now())
	}
	return time.Since(startTime)
}
