// Package tcpwindow bounds the queue that a bulk TCP connection builds in the network.
//
// The receiver limits its window to what the connection has recently delivered
// in a little more than one minimal round trip. While the path has room, the
// round trip is shorter than that and the window grows. Once a queue forms, the
// rate stops rising and the window stays. Connections that share a bottleneck
// converge to the same delay, whoever sends them, and need no signal but their own.
package tcpwindow

import (
	"crypto/tls"
	"github.com/milvale/sidelog/internal/peer/pacing"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"
)

const (
	// targetDelay is the queueing delay that a window allows, beside half of the minimal round trip.
	targetDelay = 2 * time.Millisecond
	// minWindowBytes holds one packet of any MTU.
	minWindowBytes = 64 << 10
	maxWindowBytes = 1 << 30
	// minInterval is the shortest period over which a rate is measured.
	minInterval = 10 * time.Millisecond
)

// Limiter limits the receive window of one connection. A nil Limiter does nothing.
type Limiter struct {
	socket syscall.RawConn
	flow   *pacing.Flow

	mutex sync.Mutex
	// sampleTime and receivedBytes are from the last adjustment.
	sampleTime, nextTime time.Time
	receivedBytes        uint64
	bytesPerSecond       float64
}

// NewLimiter returns nil unless conn is a TCP or TLS connection to another host.
func NewLimiter(conn net.Conn) *Limiter {
	if secured, isTLS := conn.(*tls.Conn); isTLS {
		conn = secured.NetConn()
	}
	tcpConn, isTCP := conn.(syscall.Conn)
	if !isTCP || IsWithinHost(conn) {
		return nil
	}
	socket, err := tcpConn.SyscallConn()
	if err != nil {
		return nil
	}
	return &Limiter{socket: socket, flow: pacing.Wrap(conn)}
}

// IsWithinHost reports whether both ends of conn are on this host, so that it has no link to congest.
func IsWithinHost(conn net.Conn) bool {
	local, isLocalTCP := conn.LocalAddr().(*net.TCPAddr)
	remote, isRemoteTCP := conn.RemoteAddr().(interface{ AddrPort() netip.AddrPort }) // Package dial wraps the *net.TCPAddr.
	return isLocalTCP && isRemoteTCP && (remote.AddrPort().Addr().IsLoopback() || local.IP.Equal(remote.AddrPort().Addr().AsSlice()))
}

// Adjust updates the window if that is due. Readers of bulk data call it before every read.
func (l *Limiter) Adjust() {
	if l == nil || !l.mutex.TryLock() {
		return
	}
	defer l.mutex.Unlock()
	if pacing.IsEnabled {
		l.flow.Adjust()
		return
	}
	now := time.Now()
	if now.Before(l.nextTime) {
		return
	}
	// An error leaves the window to the kernel. A closed connection fails the caller's read.
	_ = l.socket.Control(func(fd uintptr) {
		if receivedBytes, minRoundTrip, err := readCounters(fd); err == nil {
			_ = setWindow(fd, l.computeWindowBytes(now, receivedBytes, minRoundTrip))
		}
	})
}

func (l *Limiter) computeWindowBytes(now time.Time, receivedBytes uint64, minRoundTrip time.Duration) int {
	interval, elapsed := max(minInterval, 2*minRoundTrip), now.Sub(l.sampleTime)
	// The average follows a rise at once, and falls by half per interval.
	sample := float64(receivedBytes-l.receivedBytes) / elapsed.Seconds()
	l.bytesPerSecond = max(sample, sample+(l.bytesPerSecond-sample)*interval.Seconds()/(interval+elapsed).Seconds())
	l.sampleTime, l.nextTime, l.receivedBytes = now, now.Add(interval), receivedBytes
	windowBytes := l.bytesPerSecond * (minRoundTrip*3/2 + targetDelay).Seconds()
	return max(minWindowBytes, int(min(windowBytes, maxWindowBytes)))
}

// Limit returns conn with reads that adjust a Limiter, or conn itself if it needs none.
func Limit(conn net.Conn) net.Conn {
	if limiter := NewLimiter(conn); limiter != nil {
		return limitedConn{conn, limiter}
	}
	return conn
}

type limitedConn struct {
	net.Conn
	limiter *Limiter
}

func (c limitedConn) Read(buffer []byte) (int, error) {
	c.limiter.Adjust()
	return c.Conn.Read(buffer)
}
