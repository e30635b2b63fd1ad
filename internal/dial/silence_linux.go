package dial

import (
	"cmp"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// measureSilence returns the time since the last received segment, and the number of consecutive retransmissions or probes.
func measureSilence(socket syscall.Conn) (silence time.Duration, unansweredCount int, err error) {
	rawConn, err := socket.SyscallConn()
	if err != nil {
		return 0, 0, err
	}
	var info *unix.TCPInfo
	controlErr := rawConn.Control(func(fd uintptr) { info, err = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) })
	if err := cmp.Or(controlErr, err); err != nil {
		return 0, 0, err
	}
	return time.Duration(min(info.Last_ack_recv, info.Last_data_recv)) * time.Millisecond, int(max(info.Retransmits, info.Probes)), nil
}
