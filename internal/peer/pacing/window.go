package pacing

import (
	"crypto/tls"
	"net"
	"syscall"
	"time"
)

// socket is the kernel's side of a TCP connection.
type socket interface {
	readCounters() (socketCounters, error)
	// setWindow leaves the window to the kernel if it fails. A closed connection fails its reader.
	setWindow(sizeBytes int)
}

type socketCounters struct {
	receivedBytes uint64
	minRoundTrip  time.Duration
	segmentBytes  int
}

type tcpSocket struct{ syscall.RawConn }

// window is a connection's receive window: the bytes that its path holds at its rate, plus those that it may queue.
type window struct {
	socket socket
	path   *Path
	// counters were read at sampleTime.
	counters                 socketCounters
	sampleTime, lastDataTime time.Time
	bytesPerSecond           float64
}

func newWindow(conn net.Conn) *window {
	if secured, isTLS := conn.(*tls.Conn); isTLS {
		conn = secured.NetConn()
	}
	if tcpConn, isTCP := conn.(syscall.Conn); isTCP {
		if rawConn, err := tcpConn.SyscallConn(); err == nil {
			return &window{socket: tcpSocket{rawConn}}
		}
	}
	return nil
}

// measureRate returns false if the connection is idle or closed.
func (w *window) measureRate(now time.Time) (isActive bool) {
	elapsed := now.Sub(w.sampleTime)
	if elapsed < 2*w.counters.minRoundTrip {
		return true
	}
	counters, err := w.socket.readCounters()
	if err != nil {
		return false
	}
	w.path.RecordRoundTrip(counters.minRoundTrip)
	counters.minRoundTrip = w.path.GetMinRoundTrip()
	sample := float64(counters.receivedBytes-w.counters.receivedBytes) / elapsed.Seconds()
	if sample > 0 {
		w.lastDataTime = now
	}
	// The rate follows a rise at once, and outlasts the gap between two chunks.
	w.bytesPerSecond = max(xPeak*sample, w.bytesPerSecond+(sample-w.bytesPerSecond)*elapsed.Seconds()/(elapsed+idleTimeout/2).Seconds())
	w.counters, w.sampleTime = counters, now
	return now.Sub(w.lastDataTime) < idleTimeout+4*counters.minRoundTrip
}

// setQueuedBytes adds half of the path's bytes, so that the rate can grow quickly on a long path.
// A window below two segments would wait for delayed acknowledgements.
func (w *window) setQueuedBytes(queuedBytes float64) float64 {
	sizeBytes := queuedBytes + 1.5*w.bytesPerSecond*w.counters.minRoundTrip.Seconds()
	w.socket.setWindow(max(int(xSegs)*w.counters.segmentBytes+4096, int(min(sizeBytes, 1<<30))))
	return sizeBytes
}

// reset leaves a window with which the next transfer can start.
func (w *window) reset() {
	w.setQueuedBytes(PacketBytes)
	w.bytesPerSecond = 0
}
