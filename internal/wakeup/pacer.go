package wakeup

import (
	"sync"
	"time"
)

const (
	// probeWindow is the length of each of the two probes that start a cycle of cycleWindowCount windows.
	probeWindow      = 64 * time.Millisecond
	cycleWindowCount = 16
	// minUnpacedCount is what 3,000 writes a second leave in Pacer.unpacedCount. Fewer would hardly share a tick.
	minUnpacedCount = 384
)

// Pacer decides whether writes may wait for a tick. Waiting saves CPU time, but lowers the throughput
// of callers that send a write only when an earlier one is answered. Their rate shows that: about once
// a second, one window is never paced and the next one always is. The other windows are paced unless the
// first had an eighth more writes than the second. Windows follow the wall clock, so clients and nodes
// probe together. Nothing is paced at a low rate, or before the first probe. The zero value is ready.
type Pacer struct {
	mutex sync.Mutex
	cycle int64
	// unpacedCount and pacedCount are the writes in the probes. Each cycle halves them.
	unpacedCount, pacedCount uint64
}

// AddWrites counts writes that have just arrived, and reports whether writes may wait now.
func (p *Pacer) AddWrites(count int) (isPaced bool) {
	window := time.Now().UnixNano() / int64(probeWindow)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// If the clock was set back, the shift is large and clears the counts.
	shift := uint64(window/cycleWindowCount - p.cycle)
	p.cycle, p.unpacedCount, p.pacedCount = window/cycleWindowCount, p.unpacedCount>>shift, p.pacedCount>>shift
	switch window % cycleWindowCount {
	case 0:
		p.unpacedCount += uint64(count)
		return false
	case 1:
		p.pacedCount += uint64(count)
		return p.unpacedCount >= minUnpacedCount
	default:
		return p.unpacedCount >= minUnpacedCount && 8*p.unpacedCount < 9*p.pacedCount
	}
}
