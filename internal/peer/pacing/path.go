package pacing

import (
	"net"
	"sync"
	"time"
)

// minRoundTripWindow is half of the period over which the minimum round trip is kept.
// A short one adopts the standing queue of a saturated link, and the delay then creeps up.
const minRoundTripWindow = 2 * time.Minute

// Path tracks the minimum round trip to one host.
type Path struct {
	mutex sync.Mutex
	// minRoundTrips holds the minimum of the current and of the previous minRoundTripWindow.
	minRoundTrips [2]time.Duration
	windowEnd     time.Time
}

// RecordRoundTrip returns the part of roundTrip above the minimum.
func (p *Path) RecordRoundTrip(roundTrip time.Duration) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now := time.Now(); now.After(p.windowEnd) {
		previous := p.minRoundTrips[0]
		if now.Sub(p.windowEnd) > minRoundTripWindow {
			previous = roundTrip
		}
		p.minRoundTrips, p.windowEnd = [2]time.Duration{roundTrip, previous}, now.Add(minRoundTripWindow)
	}
	p.minRoundTrips[0] = min(p.minRoundTrips[0], roundTrip)
	return roundTrip - min(p.minRoundTrips[0], p.minRoundTrips[1])
}

// maxPathCount limits the hosts in a pathTable (I8).
const maxPathCount = 4096

// A connection whose minimum round trip exceeds its host's by maxHandshakeDelay keeps its own: it may lead to a distant client behind a NAT.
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
