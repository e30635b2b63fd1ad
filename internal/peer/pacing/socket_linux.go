package pacing

import (
	"cmp"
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
