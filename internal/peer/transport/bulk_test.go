package transport

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/memnet"
	"github.com/milvale/sidelog/internal/testing/slow"
)

func TestBulkConnectionsArePooledAndExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, a, b := startPair(t)
		first, err := a.OpenBulk(t.Context(), 2)
		require.NoError(t, err)
		first.Release()
		second, err := a.OpenBulk(t.Context(), 2)
		require.NoError(t, err)
		require.True(t, second.IsReused())
		require.NoError(t, first.Close())
		_, err = second.Write([]byte("still open"))
		require.NoError(t, err)
		second.Release()

		advanceTime(bulkIdleTimeout + time.Second)
		require.Equal(t, 1, getLocked(b, &b.bulkConnCount))
		require.Equal(t, 4, network.CountConns("host2"))
	})
}

// slowClosingConn takes delay to close.
type slowClosingConn struct {
	net.Conn
	delay time.Duration
}

func (c slowClosingConn) Close() error {
	time.Sleep(c.delay)
	return c.Conn.Close()
}

func TestCloseWaitsForIdleBulkConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := memnet.New()
		var closeDelay atomic.Int64
		startStore(t, network, 2)
		a := startStore(t, network, 1, func(_ *testStore, config *Config) {
			config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
				conn, err := network.Dial(ctx, "host1", address)
				return slowClosingConn{conn, time.Duration(closeDelay.Load())}, err
			}
		})
		a.AddPeer(2)
		advanceTime(time.Second)
		closeDelay.Store(int64(time.Second))
		conn, err := a.OpenBulk(t.Context(), 2)
		require.NoError(t, err)
		conn.Release()
		a.stop()
		synctest.Wait()
		require.Zero(t, network.CountConns("host1"))
	})
}

func TestPartitionClosesBothEndsOfABulkConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, a, _ := startPair(t)
		conn, err := a.OpenBulk(t.Context(), 2)
		require.NoError(t, err)
		defer conn.Close()
		network.Partition("host1", "host2")
		_, err = conn.Read(make([]byte, 1))
		require.ErrorIs(t, err, net.ErrClosed)
		advanceTime(inboundSessionTimeout)
		require.Zero(t, network.CountConns("host2"))
	})
}

// saturateLink writes from store 1 to stores 2 and 3 for span of virtual time. It returns
// the delivered share of the link and the sorted queueing delays of frames beside that.
func saturateLink(t *testing.T, bytesPerSecond int64, span time.Duration) (utilization float64, delays []time.Duration) {
	network, a, b := startPair(t)
	c := startStore(t, network, 3)
	network.SetBandwidth("host1", bytesPerSecond)
	probe := openProbe(t, network)
	ctx, cancel := context.WithTimeout(t.Context(), span)
	defer cancel()
	var writers sync.WaitGroup
	chunk := make([]byte, 1<<20)
	for index := range uint64(8) {
		conn, err := a.OpenBulk(ctx, 2+index%2)
		require.NoError(t, err)
		context.AfterFunc(ctx, func() { _ = conn.Close() })
		writers.Go(func() {
			for err := error(nil); err == nil; {
				_, err = conn.Write(chunk)
			}
		})
	}
	for ctx.Err() == nil {
		delays = append(delays, probe()-time.Millisecond)
		time.Sleep(5 * time.Millisecond)
	}
	writers.Wait()
	require.NotContains(t, a.takeEvents(2), PeerSuspected)
	slices.Sort(delays)
	deliveredBytes := getLocked(b, &b.bulkBytes) + getLocked(c, &c.bulkBytes)
	return float64(deliveredBytes) / span.Seconds() / float64(bytesPerSecond), delays
}

// openProbe returns a function that times one byte from host1 on a connection of its own.
func openProbe(t *testing.T, network *memnet.Network) func() time.Duration {
	listener, err := network.Listen("probe")
	require.NoError(t, err)
	sender, err := network.Dial(t.Context(), "host1", "probe")
	require.NoError(t, err)
	receiver, err := listener.Accept()
	require.NoError(t, err)
	return func() time.Duration {
		startTime := time.Now()
		_, err := sender.Write([]byte{1})
		require.NoError(t, err)
		_, err = receiver.Read(make([]byte, 1))
		require.NoError(t, err)
		return time.Since(startTime)
	}
}

// The link and the clock are simulated, so the figures do not depend on the machine.
func TestPacerFillsALinkWithoutQueueing(t *testing.T) {
	slow.SkipIfShort(t)
	for _, link := range []struct {
		mibPerSecond int64
		span         time.Duration
	}{{40, 25 * time.Second}, {150, 5 * time.Second}, {400, 3 * time.Second}} {
		t.Run(fmt.Sprintf("%d MiB per second", link.mibPerSecond), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				utilization, delays := saturateLink(t, link.mibPerSecond<<20, link.span)
				median, p99 := delays[len(delays)/2], delays[len(delays)*99/100]
				t.Logf("utilization %.2f, delay p50 %v, p99 %v, max %v", utilization, median, p99, delays[len(delays)-1])
				require.Greater(t, utilization, 0.75)
				require.Less(t, p99, 20*time.Millisecond)
			})
		})
	}
}

func TestConnectionWithinOneHostIsNotPaced(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer conn.Close()
	require.Same(t, conn, startStore(t, memnet.New(), 1).link.PaceConn(t.Context(), conn))
}
