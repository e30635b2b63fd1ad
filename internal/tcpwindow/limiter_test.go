package tcpwindow

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// simulateLink runs connections through one FIFO link for 5 s. It returns the
// last round trip and the link's last utilization.
func simulateLink(connectionCount int, bytesPerSecond float64, minRoundTrip time.Duration) (time.Duration, float64) {
	limiters := make([]Limiter, connectionCount)
	receivedBytes := make([]uint64, connectionCount)
	windowBytes := make([]float64, connectionCount)
	interval := max(minInterval, 2*minRoundTrip)
	now, roundTripSeconds, totalBytes := time.Unix(0, 0), 0.0, 0.0
	for range 5 * time.Second / interval {
		totalBytes = 0
		for i := range limiters {
			windowBytes[i] = float64(limiters[i].computeWindowBytes(now, receivedBytes[i], minRoundTrip))
			totalBytes += windowBytes[i]
		}
		roundTripSeconds = max(minRoundTrip.Seconds(), totalBytes/bytesPerSecond)
		for i := range limiters {
			receivedBytes[i] += uint64(windowBytes[i] / roundTripSeconds * interval.Seconds())
		}
		now = now.Add(interval)
	}
	return time.Duration(roundTripSeconds * 1e9), totalBytes / roundTripSeconds / bytesPerSecond
}

func TestWindowsFillALinkAndBoundItsQueue(t *testing.T) {
	for _, minRoundTrip := range []time.Duration{100 * time.Microsecond, 2 * time.Millisecond, 50 * time.Millisecond} {
		for _, bytesPerSecond := range []float64{300e6, 3e9} {
			for _, connectionCount := range []int{1, 8} {
				roundTrip, utilization := simulateLink(connectionCount, bytesPerSecond, minRoundTrip)
				require.InDelta(t, 1, utilization, 0.01, "%d connections, %g B/s, %v", connectionCount, bytesPerSecond, minRoundTrip)
				require.InEpsilon(t, minRoundTrip*3/2+targetDelay, roundTrip, 0.01)
			}
		}
	}
}

func TestIdleConnectionReturnsToTheMinimumWindow(t *testing.T) {
	var limiter Limiter
	now := time.Unix(0, 0)
	require.Equal(t, minWindowBytes, limiter.computeWindowBytes(now, 0, time.Millisecond))
	require.Greater(t, limiter.computeWindowBytes(now.Add(minInterval), 1<<20, time.Millisecond), 4*minWindowBytes)
	require.Equal(t, minWindowBytes, limiter.computeWindowBytes(now.Add(time.Second), 1<<20, time.Millisecond))
}

func dialLoopback(t *testing.T) (client, server net.Conn) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err = new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { client.Close() })
	server, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { server.Close() })
	return client, server
}

func TestConnectionWithinOneHostIsNotLimited(t *testing.T) {
	client, _ := dialLoopback(t)
	require.Same(t, client, Limit(client))
	limiter := NewLimiter(client)
	require.Nil(t, limiter)
	require.NotPanics(t, limiter.Adjust)
}
