package pacing

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/milvale/sidelog/internal/scheduler"
)

// maxControlBytes is the size below which a write is a control message, which does not wait behind other streams.
const maxControlBytes = 1 << 10

// longRoundTrip is the round trip from which Linux's automatic send buffer of 4 MiB carries less than 200 MB/s.
const longRoundTrip = 16 * time.Millisecond

// Flow is one connection's part of a Link. A nil Flow paces nothing.
type Flow struct {
	link        *Link
	class       atomic.Uint32
	isReceiving atomic.Bool
	// needsSendBuffer is set on a long path until growSendBuffer has succeeded.
	needsSendBuffer atomic.Bool
	// window is guarded by link.mutex, and nil if the connection has no TCP socket.
	window *window
}

// NewFlow returns a Flow of scheduler.ClassImport, or nil if conn is within this host.
func (l *Link) NewFlow(conn net.Conn) *Flow { return l.newFlow(conn, false) }

func (l *Link) newFlow(conn net.Conn, isPeer bool) *Flow {
	if IsWithinHost(conn) {
		return nil
	}
	flow := &Flow{link: l}
	if socket := getSocket(conn); socket != nil {
		flow.window = &window{socket: socket, path: l.paths.get(conn.RemoteAddr()), isPeer: isPeer}
		flow.window.measureRate(time.Now())
		flow.needsSendBuffer.Store(flow.window.counters.minRoundTrip >= longRoundTrip)
	}
	flow.class.Store(uint32(scheduler.ClassImport))
	return flow
}

// IsWithinHost reports whether both ends of conn are on this host, so that it has no link to congest.
func IsWithinHost(conn net.Conn) bool {
	local, isLocalTCP := conn.LocalAddr().(*net.TCPAddr)
	remote, isRemoteTCP := conn.RemoteAddr().(interface{ AddrPort() netip.AddrPort }) // Package dial wraps the *net.TCPAddr.
	return isLocalTCP && isRemoteTCP && (remote.AddrPort().Addr().IsLoopback() || local.IP.Equal(remote.AddrPort().Addr().AsSlice()))
}

func (f *Flow) getClass() scheduler.Class { return scheduler.Class(f.class.Load()) }

// GetMinRoundTrip returns 0 for a connection that is not paced.
func (f *Flow) GetMinRoundTrip() time.Duration {
	if f == nil || f.window == nil {
		return 0
	}
	f.link.mutex.Lock()
	defer f.link.mutex.Unlock()
	return f.window.counters.minRoundTrip
}

// MarkReceiving limits the connection's receive window. Readers of bulk data call it before every read.
func (f *Flow) MarkReceiving() {
	if f != nil && f.window != nil && !f.isReceiving.Swap(true) {
		f.link.addReceiver(f)
	}
}

// MarkSending lets the connection fill a long path. Writers of bulk data call it before every write.
func (f *Flow) MarkSending() {
	if f != nil && f.needsSendBuffer.Load() && f.window.socket.growSendBuffer() {
		f.needsSendBuffer.Store(false)
	}
}

// WaitToSend is Link.WaitToSend for a response to a client. One below PacketBytes does not wait, like a small write.
func (f *Flow) WaitToSend(ctx context.Context, sizeBytes int) error {
	if f == nil || sizeBytes < PacketBytes {
		return nil
	}
	f.MarkSending()
	return f.link.WaitToSend(ctx, scheduler.ClassRead, sizeBytes)
}

// PaceConn returns a connection to a peer with paced reads and writes, or conn itself if it is within this host.
// A write that waits fails when ctx ends.
func (l *Link) PaceConn(ctx context.Context, conn net.Conn) net.Conn {
	if flow := l.newFlow(conn, true); flow != nil {
		return &pacedConn{receivingConn{conn, flow}, ctx}
	}
	return conn
}

// PaceReads is Link.PaceConn for a client, whose writes the nodes' windows limit. conn must be the connection of f.
func (f *Flow) PaceReads(conn net.Conn) net.Conn {
	if f == nil {
		return conn
	}
	return &receivingConn{conn, f}
}

type receivingConn struct {
	net.Conn
	flow *Flow
}

func (c *receivingConn) Read(buffer []byte) (int, error) {
	if len(buffer) >= maxControlBytes {
		c.flow.MarkReceiving()
	}
	return c.Conn.Read(buffer)
}

type pacedConn struct {
	receivingConn
	ctx context.Context
}

// SetClass sets the class of later reads and writes.
func (c *pacedConn) SetClass(class scheduler.Class) { c.flow.class.Store(uint32(class)) }

func (c *pacedConn) Write(data []byte) (writtenBytes int, err error) {
	if len(data) < maxControlBytes {
		return c.Conn.Write(data)
	}
	c.flow.MarkSending()
	for piece := range slices.Chunk(data, c.flow.link.getPieceBytes()) {
		if err := c.flow.link.waitToSend(c.ctx, c.flow.getClass(), len(piece), c.flow.window != nil); err != nil {
			return writtenBytes, err
		}
		pieceBytes, err := c.Conn.Write(piece)
		if writtenBytes += pieceBytes; err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}
