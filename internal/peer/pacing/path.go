package pacing

import (
	"net"
	"sync"
	"time"
)

// minRoundTripWindow is half of the period over which the minimum round trip is kept.
// A short one adopts the standing queue of a saturated link, and the delay then creeps up.
const minRoundTripWindow = 2 * time.Minute

// windowedMinimum is the lowest sample of the current and of the previous window.
type windowedMinimum struct {
	minimums  [2]time.Duration
	windowEnd time.Time
}

func (m *windowedMinimum) add(sample, window time.Duration) {
	if now := time.Now(); now.After(m.windowEnd) {
		previous := m.minimums[0]
		if now.Sub(m.windowEnd) > window {
			previous = sample
		}
		m.minimums, m.windowEnd = [2]time.Duration{sample, previous}, now.Add(window)
	}
	m.minimums[0] = min(m.minimums[0], sample)
}

func (m *windowedMinimum) get() time.Duration { return min(m.minimums[0], m.minimums[1]) }

// Path tracks the minimum round trip to one host.
type Path struct {
	mutex        sync.Mutex
	minRoundTrip windowedMinimum
}

// RecordRoundTrip returns the part of roundTrip above the minimum.
func (p *Path) RecordRoundTrip(roundTrip time.Duration) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.minRoundTrip.add(roundTrip, minRoundTripWindow)
	return roundTrip - p.minRoundTrip.get()
}

// maxPathCount limits the hosts in a pathTable (I8).
const maxPathCount = 4096

// A client's connection whose minimum round trip exceeds its host's by maxHandshakeDelay keeps its own: the client may be a distant one behind a NAT.
const maxHandshakeDelay = 4 * time.Millisecond

// pathTable lets the connections of a host share a Path. One that was opened under load
// has seen no empty queue, and its window would keep the queue that it takes for distance.
type pathTable struct {
	mutex sync.Mutex
	paths map[string]*Path
}

func (t *pathTable) get(remote net.Addr) *Path {
	host, _, _ := net.SplitHostPort(remote.String())
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.paths[host] == nil {
		if t.paths == nil || len(t.paths) == maxPathCount {
			t.paths = map[string]*Path{}
		}
		t.paths[host] = &Path{}
	}
	return t.paths[host]
}
