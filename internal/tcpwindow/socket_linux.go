package tcpwindow

import (
	"time"

	"golang.org/x/sys/unix"
)

func readCounters(fd uintptr) (receivedBytes uint64, minRoundTrip time.Duration, err error) {
	info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0, 0, err
	}
	return info.Bytes_received, time.Duration(min(info.Min_rtt, info.Rtt)) * time.Microsecond, nil
}

func setWindow(fd uintptr, sizeBytes int) error {
	return unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP, sizeBytes)
}
