package pacing

import (
	"crypto/tls"
	"net"
	"syscall"
	"time"
)

// floorBytesPerSecond sets the smallest window of a long path, up to PacketBytes. Without it, a few
// milliseconds of delay in busy hosts shrink the windows to one segment, which leaves a long link almost idle.
const floorBytesPerSecond = 4 << 20

// socket is the kernel's side of a TCP connection.
type socket interface {
	readCounters() (socketCounters, error)
	// setWindow leaves the window to the kernel if it fails. A closed connection fails its reader.
	setWindow(sizeBytes int)
	// growSendBuffer raises the limit on the bytes in flight as far as the kernel permits. It returns false and changes nothing until the
	// kernel has grown the buffer to its own limit: on a slow link, a large buffer would hide a write's progress.
	growSendBuffer() bool
}

type socketCounters struct {
	receivedBytes, acknowledgedBytes uint64
	hasBacklog                       bool
	// roundTrip is that of the latest data, or 0 before the first. A sender's pauses can only raise it.
	minRoundTrip, roundTrip time.Duration
	segmentBytes            int
}

type tcpSocket struct{ syscall.RawConn }

// window is a connection's receive window: the bytes that its path holds at its rate, plus those that it may queue.
type window struct {
	socket   socket
	path     *Path
	counters socketCounters
	// sampleBytes have been received since sampleTime.
	sampleBytes              int64
	sampleTime, lastDataTime time.Time
	bytesPerSecond           float64
	// hadQueue ends the connection's slow start.
	hadQueue bool
	// isPeer says that all connections from the remote host have the same path.
	isPeer bool
}

// getSocket returns nil unless conn is a TCP or TLS connection.
func getSocket(conn net.Conn) socket {
	if secured, isTLS := conn.(*tls.Conn); isTLS {
		conn = secured.NetConn()
	}
	if tcpConn, isTCP := conn.(syscall.Conn); isTCP {
		if rawConn, err := tcpConn.SyscallConn(); err == nil {
			return tcpSocket{rawConn}
		}
	}
	return nil
}

// measureRate returns the bytes since its last call, and false if the connection is idle or closed.
func (w *window) measureRate(now time.Time) (receivedBytes int64, isActive bool) {
	counters, err := w.socket.readCounters()
	if err != nil {
		return 0, false
	}
	if delay := w.path.RecordRoundTrip(counters.minRoundTrip); delay < maxHandshakeDelay || w.isPeer {
		counters.minRoundTrip -= delay
	}
	if receivedBytes = int64(counters.receivedBytes - w.counters.receivedBytes); receivedBytes > 0 {
		w.lastDataTime = now
	}
	w.counters, w.sampleBytes = counters, w.sampleBytes+receivedBytes
	// The kernel measures round trips in milliseconds.
	hasQueue := counters.roundTrip > counters.minRoundTrip*9/8+time.Millisecond
	w.hadQueue = w.hadQueue || hasQueue
	if elapsed := now.Sub(w.sampleTime); elapsed >= 2*counters.minRoundTrip {
		// The average outlasts the gap between two chunks. Without a queue on the path, a lower rate is the sender's choice.
		if change := (float64(w.sampleBytes) - w.bytesPerSecond*elapsed.Seconds()) / (elapsed + idleTimeout/2).Seconds(); change > 0 || hasQueue {
			w.bytesPerSecond += change
		}
		w.sampleBytes, w.sampleTime = 0, now
	}
	return receivedBytes, now.Sub(w.lastDataTime) < idleTimeout+4*counters.minRoundTrip
}

// setSize adds half of a short path's round trip for the hosts' own delays. On a long path that would be a queue outside the bound.
// A sender waits for a timer if a window has no room for a whole segment.
func (w *window) setSize(queuedBytes float64, jitter time.Duration) {
	roundTrip := w.counters.minRoundTrip + min(w.counters.minRoundTrip/2, time.Millisecond) + jitter
	sizeBytes := queuedBytes + w.bytesPerSecond*roundTrip.Seconds()
	floorBytes := min(PacketBytes, int(floorBytesPerSecond*w.counters.minRoundTrip.Seconds()))
	w.socket.setWindow(max(w.counters.segmentBytes+4<<10, floorBytes, int(min(sizeBytes, 1<<30))))
}
