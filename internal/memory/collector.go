package memory

import (
	"context"
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/time/rate"

	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	// gcPercent collects a small heap a quarter as often as Go's default does.
	gcPercent = 400
	// idleRSSBytes is the size up to which a node grows however little it allocates.
	idleRSSBytes = 448 << 20
	// collectionInterval is the time between collections that a busy node aims for.
	collectionInterval = 8 * time.Second
	// minExternalBytes is assumed for the memory outside the Go runtime.
	minExternalBytes = 64 << 20
	minMarginBytes   = 32 << 20
	limitStepBytes   = 16 << 20
	// runtimeOverheadBytes estimates stacks, runtime metadata and fragmentation.
	runtimeOverheadBytes = 64 << 20
	// A node that allocates more than busyBytes per collectionInterval is sampled more often.
	idleInterval, busyInterval = 500 * time.Millisecond, 100 * time.Millisecond
	busyBytes                  = 128 << 20
	warningInterval            = 10 * time.Minute
)

// usage is a sample of the process's memory.
type usage struct {
	liveBytes int64
	// scannedBytes is the part of the heap that holds pointers.
	scannedBytes int64
	// externalBytes is the resident memory that the runtime's limit does not
	// cover: the binary, payload chunks, and Pebble's buffers in a cgo build.
	externalBytes int64
	// recentBytes is about what was allocated in the last collectionInterval.
	recentBytes int64
	// limitBytes is the runtime's present soft limit, or 0.
	limitBytes int64
}

// TuneCollector sets the runtime's soft memory limit until ctx ends, so that a
// busy node uses its budget to collect rarely and an idle node stays small.
// It also keeps budget.IsFull and WaitForCollector current.
// GOGC or GOMEMLIMIT in the environment disables the tuning.
func TuneCollector(ctx context.Context, budget Budget, countReplicas func() int, logger *slog.Logger) {
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	defer debug.SetGCPercent(debug.SetGCPercent(gcPercent))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(idleRSSBytes - minExternalBytes))
	defer heapCeiling.limitBytes.Store(0)
	var sampler usageSampler
	warnings, rechecks := rate.Sometimes{Interval: warningInterval}, rate.Sometimes{Interval: collectionInterval}
	limitBytes := int64(0)
	for interval := idleInterval; wakeup.Sleep(ctx, interval); {
		replicaCount, current := countReplicas(), sampler.sampleUsage(interval)
		if interval = idleInterval; current.recentBytes > busyBytes {
			interval = busyInterval
		}
		budgetBytes := budget.GetLimitBytes(replicaCount)
		// Beyond these bounds, externalBytes is payload chunks in transit or a sanitizer's shadow memory.
		heapCeiling.limitBytes.Store(max(getAllowedBytes(budgetBytes, current)+budgetBytes/32, budgetBytes/2))
		if budget.isFull.Store(current.liveBytes+min(current.externalBytes, budgetBytes/8) > budgetBytes/4*3); budget.IsFull() {
			// Only a collection shows that memory has become free, and an idle node runs none.
			rechecks.Do(func() { go runtime.GC() })
		}
		current.limitBytes = limitBytes
		nextBytes := chooseRuntimeLimit(budgetBytes, current)
		if nextBytes+current.externalBytes > budgetBytes {
			warnings.Do(func() {
				logger.Warn("the node needs more than its memory budget; raise --memory or add nodes", "budget_bytes", budgetBytes,
					"live_heap_bytes", current.liveBytes, "external_bytes", current.externalBytes, "replicas", replicaCount)
			})
		}
		// SetMemoryLimit stops the world, so it is called only for a change, and a rise must be worth it.
		if nextBytes < limitBytes || nextBytes > limitBytes+limitStepBytes {
			limitBytes = nextBytes
			debug.SetMemoryLimit(limitBytes)
		}
	}
}

// chooseRuntimeLimit returns the soft limit for the Go runtime. It exceeds the
// budget only if the live heap does, because the collector would otherwise run continuously.
func chooseRuntimeLimit(budgetBytes int64, current usage) int64 {
	// A collection costs in proportion to the heap with pointers, so the headroom follows that.
	headroomBytes := max(current.liveBytes/2, 2*min(current.scannedBytes, current.liveBytes), current.recentBytes)
	preferredBytes := max(idleRSSBytes-current.externalBytes, current.liveBytes+headroomBytes+runtimeOverheadBytes)
	// A lower limit may lie below the heap with its garbage. The collection then starts with no room
	// left, so every allocation has to mark and to return pages. Only the budget is worth that stall.
	if current.recentBytes > max(busyBytes, current.liveBytes/2) {
		preferredBytes = max(preferredBytes, current.limitBytes)
	}
	requiredBytes := current.liveBytes + current.liveBytes/8 + runtimeOverheadBytes
	return max(min(preferredBytes, getAllowedBytes(budgetBytes, current)), requiredBytes) / limitStepBytes * limitStepBytes
}

// getAllowedBytes returns the runtime's part of the budget. The margin covers the growth of externalBytes until the next sample.
func getAllowedBytes(budgetBytes int64, current usage) int64 {
	return budgetBytes - budgetBytes/8 - minMarginBytes - current.externalBytes
}

type usageSampler struct {
	allocatedBytes, recentBytes int64
}

// sampleUsage takes the time since the previous call.
func (s *usageSampler) sampleUsage(interval time.Duration) usage {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}, {Name: "/gc/heap/allocs:bytes"},
	}
	metrics.Read(samples)
	getBytes := func(index int) int64 { return int64(samples[index].Value.Uint64()) }
	// The estimate follows a rising rate at once and decays gradually, so that a burst finds room.
	sampleCount := int64(collectionInterval / interval)
	s.recentBytes = max((getBytes(2)-s.allocatedBytes)*sampleCount, s.recentBytes-4*s.recentBytes/sampleCount)
	s.allocatedBytes = getBytes(2)
	externalBytes := getResidentBytes() - getRuntimeBytes()
	return usage{liveBytes: getBytes(0), scannedBytes: getBytes(1), recentBytes: s.recentBytes, externalBytes: max(externalBytes, minExternalBytes)}
}

// getResidentBytes returns 0 on a system without /proc.
func getResidentBytes() int64 {
	process, err := procfs.Self()
	if err != nil {
		return 0
	}
	status, err := process.Stat()
	if err != nil {
		return 0
	}
	return int64(status.ResidentMemory())
}

// The shares bound live memory, and the runtime's limit on garbage is soft. When the
// process gets little CPU time, the runtime turns its mark assists off, and a heap
// can grow by hundreds of MiB during one collection. Whoever is about to allocate a
// large buffer therefore waits for the collector while the heap is above a ceiling (I8).

// heapCheckInterval is how long a heap size below the ceiling is trusted.
const heapCheckInterval = time.Millisecond

// heapCeiling is global because the heap is.
var heapCeiling = ceiling{startTime: time.Now()}

type ceiling struct {
	// limitBytes is 0 unless TuneCollector runs.
	limitBytes atomic.Int64
	startTime  time.Time
	// nextCheck is a time.Duration since startTime.
	nextCheck atomic.Int64

	// mutex is held during a check and its collection.
	mutex sync.Mutex
	// raisedBytes replaces limitBytes while the live heap alone is above that, so that collections are not continuous.
	raisedBytes int64
}

// WaitForCollector returns at once unless garbage is about to exceed the budget. Then it returns after a collection.
func WaitForCollector() {
	c := &heapCeiling
	if !c.isCheckDue() {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isCheckDue() {
		return
	}
	if runtimeBytes := getRuntimeBytes(); runtimeBytes <= c.limitBytes.Load() {
		c.raisedBytes = min(c.raisedBytes, c.limitBytes.Load()+limitStepBytes)
	} else if runtimeBytes > c.raisedBytes {
		debug.FreeOSMemory()
		c.raisedBytes = getRuntimeBytes() / 4 * 5
	}
	c.nextCheck.Store(int64(time.Since(c.startTime) + heapCheckInterval))
}

func (c *ceiling) isCheckDue() bool {
	return c.limitBytes.Load() > 0 && int64(time.Since(c.startTime)) >= c.nextCheck.Load()
}

// getRuntimeBytes returns the memory that the runtime's limit applies to.
func getRuntimeBytes() int64 {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64() - samples[1].Value.Uint64())
}
