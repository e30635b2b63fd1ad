package pacing

import (
	"context"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/wakeup"
)

// maxControlBytes is the size below which a write is a control message, which does not wait behind other streams.
const maxControlBytes = 1 << 10

// Flow is one connection's part of a Link. A nil Flow paces nothing.
type Flow struct {
	link        *Link
	class       atomic.Uint32
	isReceiving atomic.Bool
	isPeer      bool
	// maxBytesPerSecond limits reads while the share is below the smallest window. It is 0 otherwise.
	maxBytesPerSecond atomic.Int64
	// window is guarded by link.mutex, and nil if the connection has no TCP socket.
	window *window
}

// NewFlow returns a Flow of scheduler.ClassImport, or nil if conn is within this host.
func (l *Link) NewFlow(conn net.Conn) *Flow {
	if IsWithinHost(conn) {
		return nil
	}
	flow := &Flow{link: l, window: newWindow(conn)}
	if flow.window != nil {
		flow.window.path = l.getPath(conn.RemoteAddr())
		flow.window.measureRate(time.Now())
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

// MarkReceiving limits the connection's receive window. Readers of bulk data call it before every read.
func (f *Flow) MarkReceiving() {
	if f != nil && f.window != nil && !f.isReceiving.Swap(true) {
		f.link.addReceiver(f)
	}
}

// WaitToSend waits until sizeBytes may be written to the connection.
func (f *Flow) WaitToSend(ctx context.Context, class scheduler.Class, sizeBytes int) error {
	for f != nil && sizeBytes > 0 {
		pieceBytes, err := f.link.waitForPiece(ctx, class, sizeBytes)
		if err != nil {
			return err
		}
		sizeBytes -= pieceBytes
	}
	return nil
}

// PaceConn returns conn with paced reads and writes, or conn itself if it is within this host.
// A write that waits fails when ctx ends.
func (l *Link) PaceConn(ctx context.Context, conn net.Conn) net.Conn {
	if flow := l.NewFlow(conn); flow != nil {
		flow.isPeer = true
		return &pacedConn{receivingConn{conn, flow}, ctx}
	}
	return conn
}

// PaceReads is PaceConn for a client, whose writes the nodes' windows limit.
func (l *Link) PaceReads(conn net.Conn) net.Conn {
	if flow := l.NewFlow(conn); flow != nil {
		return &receivingConn{conn, flow}
	}
	return conn
}

// SetClass sets the class of the later reads and writes of a connection from PaceConn.
func SetClass(conn net.Conn, class scheduler.Class) {
	if paced, isPaced := conn.(*pacedConn); isPaced {
		paced.flow.class.Store(uint32(class))
	}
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

// Read slows down for a share below the smallest window. The socket's buffer then fills, which closes the window.
func (c *pacedConn) Read(buffer []byte) (int, error) {
	bytesPerSecond := c.flow.maxBytesPerSecond.Load()
	if bytesPerSecond == 0 || len(buffer) < maxControlBytes {
		return c.receivingConn.Read(buffer)
	}
	startTime := time.Now()
	readBytes, err := c.receivingConn.Read(buffer[:min(len(buffer), PacketBytes)])
	wakeup.Sleep(c.ctx, min(time.Duration(readBytes)*time.Second/time.Duration(bytesPerSecond), idleTimeout/2)-time.Since(startTime))
	return readBytes, err
}

func (c *pacedConn) Write(data []byte) (writtenBytes int, err error) {
	if len(data) < maxControlBytes {
		return c.Conn.Write(data)
	}
	for writtenBytes < len(data) && err == nil {
		var pieceBytes int
		if pieceBytes, err = c.flow.link.waitForPiece(c.ctx, c.flow.getClass(), len(data)-writtenBytes); err == nil {
			pieceBytes, err = c.Conn.Write(data[writtenBytes : writtenBytes+pieceBytes])
			writtenBytes += pieceBytes
		}
	}
	return writtenBytes, err
}
