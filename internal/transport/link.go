package transport

// This file connects the transport to the node's pacing.Link, whose signal is the round trip of pings.

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/milvale/sidelog/internal/peer/pacing"
	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/wakeup"
)

// minRoundTripWindow is half of the period over which the minimum round trip is kept.
// A short one adopts the standing queue of a saturated link, and the delay then creeps up.
const minRoundTripWindow = 2 * time.Minute

// pathDelay tracks the minimum round trip to one peer.
type pathDelay struct {
	mu sync.Mutex
	// minRoundTrips holds the minimum of the current and of the previous minRoundTripWindow.
	minRoundTrips [2]time.Duration
	windowEnd     time.Time
}

// recordRoundTrip returns the part of roundTrip above the minimum.
func (p *pathDelay) recordRoundTrip(roundTrip time.Duration) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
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

func (p *pathDelay) getMinRoundTrip() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return min(p.minRoundTrips[0], p.minRoundTrips[1])
}

// recordPingDelay omits a degraded peer's pings, whose delay is not this node's link's.
func (p *peer) recordPingDelay(sendTime time.Time) {
	if delay := p.path.recordRoundTrip(time.Since(sendTime)); !decodeHealth(p.health.Load()).Degraded {
		p.transport.link.RecordDelay(sendTime, delay)
	}
}

// requestPings pings two peers. Each iteration of a map starts at a random entry.
func (t *Transport) requestPings() {
	pingCount := 0
	for _, p := range *t.peers.Load() {
		if s := p.session.Load(); s != nil {
			wakeup.Notify(s.pingDue)
			if pingCount++; pingCount == 2 {
				return
			}
		}
	}
}

// GetLink returns the link that the peers' bulk connections share with those of clients.
func (t *Transport) GetLink() *pacing.Link { return t.link }

// IsSaturated reports whether the network limits this node's bulk traffic, so that another transfer would add only delay.
func (t *Transport) IsSaturated() bool { return t.link.IsSaturated() }

// WaitToSend waits until sizeBytes of bulk data may go to store in frames. They share the
// bound of the bulk connections, so they build no queue ahead of the frames of small writes.
func (t *Transport) WaitToSend(ctx context.Context, store uint64, class scheduler.Class, sizeBytes int) error {
	if s := t.getOrCreatePeer(store).session.Load(); s != nil {
		return t.link.NewFlow(s.conn).WaitToSend(ctx, class, sizeBytes)
	}
	return nil
}

// SetClass sets the class of this end of a connection from OpenBulk or Handler.ServeBulk.
func SetClass(conn net.Conn, class scheduler.Class) {
	if bulk, isBulk := conn.(*BulkConn); isBulk {
		conn = bulk.Conn
	}
	pacing.SetClass(conn, class)
}
