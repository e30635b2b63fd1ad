package memnet

import (
	"context"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func connectHosts(t *testing.T) (network *Network, client, server net.Conn) {
	network = New()
	listener, err := network.Listen("b")
	require.NoError(t, err)
	client, err = network.Dial(t.Context(), "a", "b")
	require.NoError(t, err)
	server, err = listener.Accept()
	require.NoError(t, err)
	return network, client, server
}

func TestDeliveryTakesDelayPlusTransmissionTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, client, server := connectHosts(t)
		network.SetDelay(time.Second)
		network.SetBandwidth("a", 1<<20)
		startTime := time.Now()
		_, err := client.Write(make([]byte, 2<<20))
		require.NoError(t, err)
		require.NoError(t, client.Close())
		data, err := io.ReadAll(server)
		require.NoError(t, err)
		require.Len(t, data, 2<<20)
		require.Equal(t, 3*time.Second, time.Since(startTime))
	})
}

func TestOneWayPartitionHoldsBytesUntilItHeals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, client, server := connectHosts(t)
		network.PartitionOneWay("a", "b")
		for _, conn := range []net.Conn{client, server} {
			_, err := conn.Write([]byte{1})
			require.NoError(t, err)
			require.NoError(t, conn.SetDeadline(time.Now().Add(time.Second)))
		}
		_, err := client.Read(make([]byte, 1))
		require.NoError(t, err)
		_, err = server.Read(make([]byte, 1))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err = network.Dial(ctx, "a", "b")
		require.ErrorIs(t, err, context.DeadlineExceeded)

		require.NoError(t, server.SetDeadline(time.Time{}))
		time.AfterFunc(time.Second, network.Heal)
		_, err = server.Read(make([]byte, 1))
		require.NoError(t, err)
	})
}

func TestResetFailsBlockedCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, client, server := connectHosts(t)
		time.AfterFunc(time.Second, func() { network.ResetHost("b") })
		writtenBytes, err := client.Write(make([]byte, 2*bufferBytes))
		require.ErrorIs(t, err, syscall.ECONNRESET)
		require.Equal(t, bufferBytes, writtenBytes)
		synctest.Wait()
		_, err = server.Read(make([]byte, 1))
		require.ErrorIs(t, err, syscall.ECONNRESET)
	})
}

func TestAddressHasOneListener(t *testing.T) {
	network := New()
	listener, err := network.Listen("b")
	require.NoError(t, err)
	_, err = network.Listen("b")
	require.ErrorIs(t, err, syscall.EADDRINUSE)
	require.NoError(t, listener.Close())
	_, err = network.Dial(t.Context(), "a", "b")
	require.ErrorIs(t, err, syscall.ECONNREFUSED)
}
