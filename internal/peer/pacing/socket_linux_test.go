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
	require.Same(t, server, link.NewFlow(server).PaceReads(server), "a connection within one host is not paced")

	sent := bytes.Repeat([]byte("payload"), 1<<20)
	go func() {
		_, _ = client.Write(sent) // A failure shows as missing bytes.
		client.Close()
	}()
	received, err := io.ReadAll(link.NewFlow(remoteConn{server}).PaceReads(server))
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

func TestSendBufferGrowsOnlyFromItsAutomaticLimit(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer conn.Close()
	flow := NewClientLink().NewFlow(remoteConn{conn.(*net.TCPConn)})
	// getSizes sets the buffer as the kernel would, and returns its size before and after MarkSending.
	getSizes := func(initialBytes int) (sizes [2]int) {
		require.NoError(t, conn.(*net.TCPConn).SetWriteBuffer(initialBytes/2))
		for index := range sizes {
			require.NoError(t, getSocket(conn).(tcpSocket).Control(func(fd uintptr) {
				sizes[index], _ = unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_SNDBUF)
			}))
			flow.MarkSending()
		}
		return sizes
	}
	flow.needsSendBuffer.Store(true)
	require.Equal(t, [2]int{64 << 10, 64 << 10}, getSizes(64<<10))
	automaticBytes, manualBytes := getSendBufferLimits()
	sizes := getSizes(automaticBytes)
	require.Equal(t, max(sizes[0], manualBytes), sizes[1])
	require.False(t, flow.needsSendBuffer.Load())
}
