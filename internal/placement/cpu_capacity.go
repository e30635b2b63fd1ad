package placement

import (
	"math"
	"runtime"
	"slices"
	"time"

	"github.com/prometheus/procfs"
)

const (
	capacitySampleInterval = 1500 * time.Millisecond
	capacityTimeConstant   = 20 * time.Second
	// A process that uses less than minSampledCores takes no sample, so an idle node pays nothing.
	minSampledCores = 0.05
	// minCapacityWeight is the weight of about 7 s of samples.
	minCapacityWeight = 0.3
	// stealDampingCores is added to the busy cores, so that a few ticks of steal time mean little on a quiet machine.
	stealDampingCores = 0.5
)

// cpuSample is one measurement. Its times are totals.
type cpuSample struct {
	time                                      time.Time
	processSeconds, busySeconds, stealSeconds float64
	probeDuration                             time.Duration
}

// capacityMeter measures api.NodeStatus.cpu_capacity. The CPU time per record is no substitute:
// it falls with the batch size, and so depends on which groups the node leads.
type capacityMeter struct {
	last cpuSample
	// weightedSpeed/weight is the moving average of one core's probes per second, without the stolen time.
	weightedSpeed, weight float64
}

// measureCapacity takes a sample if one is due. It returns 0 before minCapacityWeight.
func (m *capacityMeter) measureCapacity(now time.Time, processSeconds float64) uint64 {
	if elapsed := now.Sub(m.last.time); elapsed >= capacitySampleInterval {
		sample := cpuSample{time: now, processSeconds: processSeconds}
		if processSeconds-m.last.processSeconds >= minSampledCores*elapsed.Seconds() {
			sample.busySeconds, sample.stealSeconds = readMachineTimes()
			sample.probeDuration = timeProbe()
		}
		m.addSample(sample)
	}
	return uint64(m.getSpeed() * float64(runtime.GOMAXPROCS(0)))
}

func (m *capacityMeter) addSample(sample cpuSample) {
	if m.last.probeDuration > 0 && sample.probeDuration > 0 {
		elapsedSeconds := sample.time.Sub(m.last.time).Seconds()
		busySeconds := max(0, sample.busySeconds-m.last.busySeconds) + stealDampingCores*elapsedSeconds
		speed := busySeconds / (busySeconds + max(0, sample.stealSeconds-m.last.stealSeconds)) / sample.probeDuration.Seconds()
		sampleWeight := 1 - math.Exp(-elapsedSeconds/capacityTimeConstant.Seconds())
		m.weightedSpeed += sampleWeight * (speed - m.weightedSpeed)
		m.weight += sampleWeight * (1 - m.weight)
	}
	m.last = sample
}

func (m *capacityMeter) getSpeed() float64 {
	if m.weight < minCapacityWeight {
		return 0
	}
	return m.weightedSpeed / m.weight
}

// readMachineTimes returns 0 on a system without /proc.
func readMachineTimes() (busySeconds, stealSeconds float64) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0
	}
	stat, _ := fs.Stat()
	total := stat.CPUTotal
	return total.User + total.Nice + total.System + total.IRQ + total.SoftIRQ, total.Steal
}

// timeProbe times a sort, which needs no special instructions. The shortest of three runs has warm caches and no preemption.
func timeProbe() time.Duration {
	shortest := time.Duration(math.MaxInt64)
	var values [1024]uint32
	state := uint32(1)
	for range 3 {
		for index := range values {
			state = state*1664525 + 1013904223
			values[index] = state
		}
		startTime := time.Now()
		slices.Sort(values[:])
		shortest = min(shortest, time.Since(startTime))
	}
	return shortest
}
