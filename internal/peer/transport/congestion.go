package transport

// Pings share a slow link with the transfers that saturate it. The peer is then suspected as
// quickly as ever, but its session stays while bytes move, so that the transfers can finish.

import (
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/milvale/sidelog/internal/peer/pacing"
	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	// latePingTime is the silence from which traffic is measured. By then, the bytes that were in flight when a peer failed have arrived.
	latePingTime = 3 * pingInterval
	// minMovedBytes in one tick is more than heartbeats take, and less than a full TCP segment.
	minMovedBytes = 1000
	// A link counts as congested for congestionTicks after it has moved minMovedBytes while pings were late.
	congestionTicks = int32(CongestedTimeout / pingInterval)
	// CongestedTimeout is how long a connection on a congested link may be silent. It covers several of TCP's retransmission timeouts.
	CongestedTimeout = time.Minute
	// maxInactiveTicks is how long all connections of a peer on a congested link may be silent together. The peer has then failed or is cut off.
	maxInactiveTicks = int32(4 * time.Second / pingInterval)
)

// congestionMonitor measures the Raft and bulk connections of one peer, in both directions.
type congestionMonitor struct {
	remainingTicks atomic.Int32
	// inactiveTicks counts the consecutive ticks without a ping or a moved byte, up to maxInactiveTicks.
	inactiveTicks atomic.Int32

	mu sync.Mutex
	// samples holds each connection's traffic at the last tick, or nil if that tick did not measure it.
	samples map[net.Conn]*pacing.Traffic
}

func (m *congestionMonitor) addConn(conn net.Conn) (remove func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.samples == nil {
		m.samples = map[net.Conn]*pacing.Traffic{}
	}
	m.samples[conn] = nil
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		delete(m.samples, conn)
	}
}

// handleTick samples the connections if arePingsLate. hasPing means that a ping or a reply has arrived since the last tick.
func (m *congestionMonitor) handleTick(arePingsLate, hasPing bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	movedBytes := uint64(0)
	for conn, previous := range m.samples {
		if arePingsLate {
			m.samples[conn] = new(pacing.ReadTraffic(conn))
			movedBytes += countMovedBytes(previous, m.samples[conn])
		} else if previous != nil {
			m.samples[conn] = nil
		}
	}
	if hasPing || movedBytes > 0 {
		m.inactiveTicks.Store(0)
	} else if m.inactiveTicks.Load() < maxInactiveTicks {
		m.inactiveTicks.Add(1)
	}
	if movedBytes >= minMovedBytes {
		m.remainingTicks.Store(congestionTicks)
	} else if m.remainingTicks.Load() > 0 {
		m.remainingTicks.Add(-1)
	}
}

// countMovedBytes counts sent bytes only if the link limits them, because the kernel of a paused peer acknowledges bytes too.
func countMovedBytes(previous, current *pacing.Traffic) uint64 {
	if previous == nil || *current == (pacing.Traffic{}) {
		return 0
	}
	movedBytes := current.ReceivedBytes - previous.ReceivedBytes
	if previous.HasBacklog && current.HasBacklog {
		movedBytes += current.AcknowledgedBytes - previous.AcknowledgedBytes
	}
	return movedBytes
}

// isWithinCongestionTimeout reports whether a session stays after silentTime without a ping.
func (m *congestionMonitor) isWithinCongestionTimeout(silentTime time.Duration) bool {
	return m.isCongested() && silentTime <= CongestedTimeout && m.inactiveTicks.Load() < maxInactiveTicks
}

func (m *congestionMonitor) isCongested() bool { return m.remainingTicks.Load() > 0 }

// servedConn is the connection of Handler.ServeBulk.
type servedConn struct {
	net.Conn
	*congestionMonitor
}

func (c servedConn) SetClass(class scheduler.Class) { SetClass(c.Conn, class) }

// IsCongested reports whether the link of a connection from OpenBulk or Handler.ServeBulk is congested.
func IsCongested(conn net.Conn) bool {
	monitor, ok := conn.(interface{ isCongested() bool })
	return ok && monitor.isCongested()
}

// pingReader reads an accepted liveness connection. It fails at inboundSessionTimeout after startTime, unless the link is congested.
type pingReader struct {
	conn       net.Conn
	congestion *congestionMonitor
	startTime  time.Time
}

func (r pingReader) Read(buffer []byte) (int, error) {
	for {
		count, err := r.conn.Read(buffer)
		if count > 0 || !errors.Is(err, os.ErrDeadlineExceeded) || !r.congestion.isWithinCongestionTimeout(time.Since(r.startTime)) {
			return count, err
		}
		if err := r.conn.SetDeadline(time.Now().Add(inboundSessionTimeout)); err != nil {
			return 0, err
		}
	}
}

// extendWriteDeadline keeps the writes of frames to conn from timing out while its peer acknowledges them. It returns when ctx ends.
func extendWriteDeadline(ctx context.Context, conn net.Conn) {
	for previousBytes := uint64(0); wakeup.Sleep(ctx, frameTimeout/2); {
		acknowledgedBytes := pacing.ReadTraffic(conn).AcknowledgedBytes
		if acknowledgedBytes >= previousBytes+frameStepBytes {
			previousBytes = acknowledgedBytes
			_ = conn.SetWriteDeadline(time.Now().Add(frameTimeout + pingInterval)) // The writer notices a closed connection.
		}
	}
}
