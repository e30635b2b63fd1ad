package memory

// The shares bound live memory, and the runtime's limit on garbage is soft. When the
// process gets little CPU time, the runtime turns its mark assists off, and a heap
// can grow by hundreds of MiB during one collection. Whoever is about to allocate a
// large buffer therefore waits for the collector while the heap is above a ceiling (I8).

import (
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"
)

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
