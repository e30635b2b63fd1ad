package tcpwindow

import (
	"bytes"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestLimitedConnectionSetsItsWindowAndDeliversAllBytes(t *testing.T) {
	client, server := dialLoopback(t)
	socket, err := server.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	limiter := &Limiter{socket: socket}
	limiter.Adjust()
	require.NoError(t, socket.Control(func(fd uintptr) {
		windowBytes, err := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP)
		require.NoError(t, err)
		require.Equal(t, minWindowBytes, windowBytes)
	}))

	sent := bytes.Repeat([]byte("payload"), 1<<20)
	go func() {
		_, _ = client.Write(sent) // A failure shows as missing bytes.
		client.Close()
	}()
	received, err := io.ReadAll(limitedConn{server, limiter})
	require.NoError(t, err)
	require.True(t, bytes.Equal(sent, received))
}
