package dial_test

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/dial"
	"github.com/milvale/sidelog/internal/peer/pacing"
	"github.com/milvale/sidelog/internal/testing/slow"
)

// silentIP accepts connections and never answers. The others send one byte, and keep the connection open.
const silentIP, firstIP, secondIP = "127.0.0.21", "127.0.0.22", "127.0.0.23"

// startServers returns a HOST:PORT for the servers at the three IP addresses.
func startServers(t *testing.T) string {
	port := "0"
	for _, ip := range []string{silentIP, firstIP, secondIP} {
		listener, err := net.Listen("tcp", net.JoinHostPort(ip, port))
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		_, port, _ = net.SplitHostPort(listener.Addr().String())
		if ip == silentIP {
			continue
		}
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				_, _ = conn.Write([]byte{1})
				context.AfterFunc(t.Context(), func() { _ = conn.Close() })
			}
		}()
	}
	return net.JoinHostPort("node.test", port)
}

func newDialer(ips ...string) *dial.Dialer {
	return &dial.Dialer{LookupHost: func(context.Context, string) ([]string, error) { return ips, nil }}
}

func readGreeting(ctx context.Context, conn net.Conn) (net.Conn, error) {
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	_, err := conn.Read(make([]byte, 1))
	return conn, err
}

func requireDial(t *testing.T, dialer *dial.Dialer, address string, handshake dial.Handshake, expectedIP string) net.Conn {
	t.Helper()
	conn, err := dialer.Dial(t.Context(), address, handshake)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	require.Contains(t, conn.RemoteAddr().String(), expectedIP)
	return conn
}

func TestSilentIPAddressIsTriedLast(t *testing.T) {
	address, dialer := startServers(t), newDialer(silentIP, firstIP)
	requireDial(t, dialer, address, readGreeting, firstIP)
	requireDial(t, dialer, address, nil, firstIP)

	dialer = newDialer(silentIP, firstIP)
	require.NoError(t, requireDial(t, dialer, address, nil, silentIP).Close())
	requireDial(t, dialer, address, nil, firstIP)
}

func TestErrorNamesEveryFailedAttempt(t *testing.T) {
	_, err := newDialer(firstIP, secondIP).Dial(t.Context(), startServers(t), func(_ context.Context, conn net.Conn) (net.Conn, error) {
		return nil, errors.New(conn.RemoteAddr().String())
	})
	require.ErrorContains(t, err, firstIP)
	require.ErrorContains(t, err, secondIP)
	_, err = newDialer().Dial(t.Context(), "node.test:1", nil)
	require.ErrorContains(t, err, "no IP address")
}

func TestRecheckClosesOnlyIfAnotherIPAddressExists(t *testing.T) {
	address := startServers(t)
	recheckAndRead := func(conn net.Conn, timeout time.Duration) error {
		require.NoError(t, conn.SetDeadline(time.Now().Add(timeout)))
		dial.Recheck(conn.RemoteAddr(), func(context.Context) bool { return true })
		_, err := io.ReadAll(conn)
		return err
	}
	conn := requireDial(t, newDialer(firstIP), address, readGreeting, firstIP)
	require.ErrorIs(t, recheckAndRead(conn, 100*time.Millisecond), os.ErrDeadlineExceeded)

	dialer := newDialer(firstIP, secondIP)
	conn = requireDial(t, dialer, address, nil, firstIP)
	require.True(t, dial.HasUntriedIP(conn.RemoteAddr()))
	require.ErrorIs(t, recheckAndRead(conn, time.Minute), net.ErrClosed)
	require.False(t, dial.HasUntriedIP(requireDial(t, dialer, address, nil, secondIP).RemoteAddr()))
}

// Pacing needs the socket and both IP addresses of a connection.
func TestNamedConnectionSupportsWindowLimits(t *testing.T) {
	conn := requireDial(t, newDialer(firstIP), startServers(t), nil, firstIP)
	require.Implements(t, (*syscall.Conn)(nil), conn)
	require.True(t, pacing.IsWithinHost(conn))
}

// A resolver may return another subset of a name's IP addresses each time.
func TestRecheckClosesAnUnlistedIPAddressOnlyIfItsNodeIsWrong(t *testing.T) {
	address := startServers(t)
	for _, isWrongNode := range []bool{false, true} {
		ips, timeout, expected := []string{firstIP}, 100*time.Millisecond, os.ErrDeadlineExceeded
		if isWrongNode {
			timeout, expected = time.Minute, net.ErrClosed
		}
		conn := requireDial(t, newDialer(ips...), address, readGreeting, firstIP)
		ips[0] = secondIP
		require.NoError(t, conn.SetDeadline(time.Now().Add(timeout)))
		dial.Recheck(conn.RemoteAddr(), func(context.Context) bool { return isWrongNode })
		_, err := io.ReadAll(conn)
		require.ErrorIs(t, err, expected)
	}
}

func TestRepeatedRechecksTellAMovedNameFromARotatingOne(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	const maxLookupCount = 8
	for name, laterIPs := range map[string][]string{"moved": {secondIP}, "rotating": {secondIP, silentIP}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dialer := newDialer(firstIP)
			conn := requireDial(t, dialer, startServers(t), readGreeting, firstIP)
			var lookupCount atomic.Int64
			dialer.LookupHost = func(context.Context, string) ([]string, error) {
				return []string{laterIPs[int(lookupCount.Add(1))%len(laterIPs)]}, nil
			}
			isClosed := func() bool { return conn.SetDeadline(time.Time{}) != nil }
			require.Eventually(t, func() bool {
				dial.Recheck(conn.RemoteAddr(), func(context.Context) bool { return false })
				return isClosed() || lookupCount.Load() >= maxLookupCount
			}, time.Minute, 10*time.Millisecond)
			require.Equal(t, name == "moved", isClosed())
		})
	}
}
