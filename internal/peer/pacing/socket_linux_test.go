package pacing

import (
	"bytes"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/milvale/sidelog/internal/scheduler"
)

// remoteConn is a loopback connection that claims to lead to another host.
type remoteConn struct{ *net.TCPConn }

func (remoteConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)} }

func TestPacedConnectionSetsItsWindowAndDeliversAllBytes(t *testing.T) {
	t.Parallel()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	client, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	server, err := listener.AcceptTCP()
	require.NoError(t, err)
	defer server.Close()
	link := NewClientLink()
	require.Same(t, server, link.PaceReads(server), "a connection within one host is not paced")

	sent := bytes.Repeat([]byte("payload"), 1<<20)
	go func() {
		_, _ = client.Write(sent) // A failure shows as missing bytes.
		client.Close()
	}()
	received, err := io.ReadAll(link.PaceReads(remoteConn{server}))
	require.NoError(t, err)
	require.True(t, bytes.Equal(sent, received))
	require.Eventually(t, func() bool {
		windowBytes := 0
		_ = getSocket(server).(tcpSocket).Control(func(fd uintptr) {
			windowBytes, _ = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP)
		})
		return windowBytes >= PacketBytes && windowBytes < 2*PacketBytes
	}, time.Minute, tickInterval, "the idle connection's window")
	require.GreaterOrEqual(t, link.getReceiveStats().Classes[scheduler.ClassImport].GrantedBytes, int64(len(sent)/2))
}
