package scheduler

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const (
	mebibyte    = 1 << 20
	ms          = time.Millisecond
	quotaPeriod = 100 * ms
)

// timeSlot makes a run deterministic. Goroutines that wake at the same virtual time run in any
// order, so each one acts only at times whose nanoseconds are its own slot modulo slotCount.
type timeSlot int

// slotCount is prime. The slots from firstSmallSlot on go to the small writes in turn.
const slotCount, firstSmallSlot = 1021, 300

// sleep returns at the first time of the slot after duration. It must follow every other wait.
func (s timeSlot) sleep(duration time.Duration) {
	duration = max(duration, 0)
	time.Sleep(duration + (time.Duration(s)+slotCount-time.Duration(time.Now().Add(duration).UnixNano())%slotCount)%slotCount)
}

// modelDevice serves one FIFO queue at a fixed bandwidth. If it has a quota, a
// write that exceeds the budget of a quotaPeriod stops all writes until the next one.
type modelDevice struct {
	mibPerSecond, quotaMiBPerSecond float64
	quotaPhase                      time.Duration

	mutex                   sync.Mutex
	idleTime, periodEndTime time.Time
	periodMiB               float64
}

func (d *modelDevice) writeBytes(slot timeSlot, sizeBytes int64) {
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
	slot.sleep(time.Until(endTime))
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
			for random := rand.New(rand.NewPCG(3, 0)); m.stallBytes > 0 && ctx.Err() == nil; m.device.writeBytes(0, m.stallBytes) {
				timeSlot(0).sleep(time.Duration(random.ExpFloat64() * float64(m.stallDistance)))
			}
		})
		var smallCount atomic.Int64
		for node := range m.nodeCount {
			arrivalSlot := timeSlot(1 + node*(len(m.writers)+1))
			queue, storeSmall := m.newNode(startTime, rand.New(rand.NewPCG(2, uint64(node))))
			for index, request := range m.writers {
				slot := arrivalSlot + 1 + timeSlot(index)
				goroutines.Go(func() {
					// Nodes start one after another, on a device that is already busy.
					slot.sleep(time.Duration(node) * 3 * time.Second / time.Duration(m.nodeCount))
					for queue.Run(ctx, request, func() error { m.writeBulk(slot, request.CostBytes); return nil }) == nil {
						recordMeasurement(func() {
							sizeMiB := float64(request.CostBytes) / mebibyte
							result.nodeMiB[uint64(node)] += sizeMiB
							result.groupMiB[request.GroupID] += sizeMiB
							result.mibPerSecond += sizeMiB / halfDuration.Seconds()
						})
						if remaining := 730*ms - time.Since(startTime)%(730*ms); m.hasGaps && remaining < 250*ms {
							slot.sleep(remaining)
						}
					}
				})
			}
			goroutines.Go(func() {
				arrivalSlot.sleep(0)
				for random := rand.New(rand.NewPCG(1, uint64(node))); ctx.Err() == nil; arrivalSlot.sleep(time.Duration(random.Int64N(int64(10 * ms)))) {
					slot := firstSmallSlot + timeSlot(smallCount.Add(1)%(slotCount-firstSmallSlot))
					goroutines.Go(func() {
						latency := m.writeSmall(slot, queue, storeSmall, time.Since(startTime))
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

func (m model) writeBulk(slot timeSlot, sizeBytes int64) {
	slot.sleep(0)
	m.device.writeBytes(slot, sizeBytes)
	if m.resource.IsCommitPath {
		slot.sleep(m.getSyncDelay(0))
	}
}

// newNode returns a node's queue, and the function that makes a small write durable. On a disk, that is a group commit.
func (m model) newNode(startTime time.Time, random *rand.Rand) (queue *Queue, storeSmall func(timeSlot)) {
	syncLog := func(slot timeSlot) {
		delay := m.getSyncDelay(time.Since(startTime))
		if m.overlapsSyncs {
			delay = ms / 2
		}
		m.device.writeBytes(slot, 4<<10)
		slot.sleep(delay)
		if m.extraPassCount == 0 {
			return // A commit path calls syncLog concurrently, so it must not use random.
		}
		for range m.extraPassCount * (2 + random.IntN(10)/9) / 2 {
			slot.sleep(time.Duration(random.Int64N(int64(ms / 4))))
			m.device.writeBytes(slot, 16<<10)
		}
	}
	if m.resource.IsCommitPath {
		return New(m.target).NewQueue(m.resource), syncLog
	}
	disk, committer := New(m.target).NewDisk(), make(chan struct{}, 1)
	waiting := make(chan chan struct{}, 1000)
	return disk.Queue, func(slot timeSlot) {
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
			slot.sleep(0)
			disk.WaitForTick()
			slot.sleep(0)
			writeCount := len(waiting)
			disk.BeginCommit()
			syncLog(slot)
			disk.EndCommit()
			for range writeCount {
				close(<-waiting)
			}
		}
	}
}

func (m model) writeSmall(slot timeSlot, queue *Queue, storeSmall func(timeSlot), elapsed time.Duration) time.Duration {
	startTime := time.Now()
	slot.sleep(0)
	storeSmall(slot)
	if m.overlapsSyncs {
		slot.sleep(m.getSyncDelay(elapsed) - ms/2)
	}
	slot.sleep(m.getOtherDelay(elapsed))
	if m.isFollower {
		queue.Scheduler.RecordActivity(time.Now())
	} else if !m.hasOnlyImports {
		queue.Scheduler.RecordWrite(startTime, time.Now())
	}
	return time.Since(startTime)
}
