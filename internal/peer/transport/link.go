package transport

// This file connects the transport to the node's pacing.Link, whose signal is the round trip of pings.

import (
	"context"
	"net"
	"time"

	"github.com/milvale/sidelog/internal/peer/pacing"
	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/wakeup"
)

// recordPingDelay omits a degraded peer's pings, whose delay is not this node's link's.
func (p *peer) recordPingDelay(sendTime time.Time) {
	if delay := p.path.RecordRoundTrip(time.Since(sendTime)); !decodeHealth(p.health.Load()).Degraded {
		p.transport.link.RecordDelay(sendTime, delay)
	}
}

// minPacedBytesPerSecond is the bulk rate below which the link gets no extra pings.
// They take about 30 KB/s, and pacing never lowers a rate that far.
const minPacedBytesPerSecond = 512 << 10

// requestPings pings two peers. Each iteration of a map starts at a random entry.
func (t *Transport) requestPings() {
	if t.link.GetRate() < minPacedBytesPerSecond {
		return
	}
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
	if s := t.getOrCreatePeer(store).session.Load(); s != nil && !pacing.IsWithinHost(s.conn) {
		return t.link.WaitToSend(ctx, class, sizeBytes)
	}
	return nil
}

// SetClass sets the class of this end of a connection from OpenBulk or Handler.ServeBulk.
func SetClass(conn net.Conn, class scheduler.Class) {
	if paced, isPaced := conn.(interface{ SetClass(scheduler.Class) }); isPaced {
		paced.SetClass(class)
	}
}

// SetClass sets the class of later reads and writes.
func (c *BulkConn) SetClass(class scheduler.Class) { SetClass(c.Conn, class) }

// GetBulkRate returns the recent bytes per second of bulk traffic in the busier direction.
func (t *Transport) GetBulkRate() uint64 { return t.link.GetRate() }
