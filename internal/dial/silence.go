package dial

import (
	"crypto/tls"
	"net"
	"syscall"
	"time"
)

const (
	keepAliveInterval = time.Second
	keepAliveCount    = 5
	// minUnansweredCount makes the timeout grow with the retransmission timeout of a slow link.
	minUnansweredCount = 3
)

type tcpSocket interface {
	net.Conn
	syscall.Conn
	SetKeepAliveConfig(net.KeepAliveConfig) error
	SetLinger(seconds int) error
}

// SetSilenceTimeout closes conn, a result of Dial, once the remote kernel has answered no retransmission or probe for timeout,
// which must exceed 5 s. Unlike TCP_USER_TIMEOUT, it keeps a connection whose receiver answers with a zero window.
func SetSilenceTimeout(conn net.Conn, timeout time.Duration) {
	if secured, ok := conn.(*tls.Conn); ok {
		conn = secured.NetConn()
	}
	socket, ok := conn.(tcpSocket)
	if !ok {
		return
	}
	// A kernel without these options keeps its defaults.
	_ = socket.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: timeout - keepAliveCount*keepAliveInterval, Interval: keepAliveInterval, Count: keepAliveCount})
	checkSilence(socket, timeout)
}

// checkSilence covers a socket with pending bytes, which sends no keepalives. It repeats until the socket is closed.
func checkSilence(socket tcpSocket, timeout time.Duration) {
	silence, unansweredCount, err := measureSilence(socket)
	if err != nil {
		return
	}
	if silence < timeout || unansweredCount < minUnansweredCount {
		time.AfterFunc(max(timeout-silence, keepAliveInterval/4), func() { checkSilence(socket, timeout) })
		return
	}
	// A linger time of 0 keeps the kernel from delivering the pending bytes later. Both calls fail only on a closed socket.
	_ = socket.SetLinger(0)
	_ = socket.Close()
}
