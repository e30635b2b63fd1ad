package pacing

import (
	"cmp"
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

func (s tcpSocket) readCounters() (socketCounters, error) {
	var info *unix.TCPInfo
	var err error
	controlErr := s.Control(func(fd uintptr) { info, err = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) })
	if err := cmp.Or(controlErr, err); err != nil {
		return socketCounters{}, err
	}
	return socketCounters{
		receivedBytes:     info.Bytes_received,
		acknowledgedBytes: info.Bytes_acked,
		hasBacklog:        info.Notsent_bytes > 0 || info.Lost > 0,
		minRoundTrip:      time.Duration(min(info.Min_rtt, info.Rtt)) * time.Microsecond,
		roundTrip:         time.Duration(info.Rcv_rtt) * time.Microsecond,
		segmentBytes:      int(info.Advmss),
	}, nil
}

func (s tcpSocket) setWindow(sizeBytes int) {
	_ = s.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP, sizeBytes) })
}

// maxSendBufferBytes holds 2 Gbit/s for 130 ms.
const maxSendBufferBytes = 32 << 20

// getSendBufferLimits returns the largest automatic send buffer, and the largest that SO_SNDBUF can set instead. They are 0 if unknown.
var getSendBufferLimits = sync.OnceValues(func() (automaticBytes, manualBytes int) {
	automaticLimits, _ := os.ReadFile("/proc/sys/net/ipv4/tcp_wmem")
	manualLimit, _ := os.ReadFile("/proc/sys/net/core/wmem_max")
	_, _ = fmt.Sscan(string(automaticLimits)+string(manualLimit), new(int), new(int), &automaticBytes, &manualBytes)
	return automaticBytes, min(2*manualBytes, maxSendBufferBytes) // The kernel doubles the value of SO_SNDBUF.
})

func (s tcpSocket) growSendBuffer() (isFinal bool) {
	automaticBytes, manualBytes := getSendBufferLimits()
	if manualBytes <= automaticBytes {
		return true
	}
	_ = s.Control(func(fd uintptr) { // A closed connection fails its writer.
		sizeBytes, _ := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_SNDBUF)
		isFinal = sizeBytes >= automaticBytes && unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_SNDBUF, manualBytes/2) == nil
	})
	return isFinal
}
