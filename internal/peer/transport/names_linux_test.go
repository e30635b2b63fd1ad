package transport

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/dial"
	"github.com/milvale/sidelog/internal/testing/memnet"
)

func TestDialerLeavesTheIPAddressOfTheWrongStore(t *testing.T) {
	network, ips, port := memnet.New(), []string{"127.0.0.31", "127.0.0.32"}, "0"
	for index, ip := range ips {
		listener, err := net.Listen("tcp", net.JoinHostPort(ip, port))
		require.NoError(t, err)
		defer listener.Close()
		_, port, _ = net.SplitHostPort(listener.Addr().String())
		store := startStore(t, network, uint64(2+index))
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				go store.ServeConn(conn)
			}
		}()
	}
	dialer := &dial.Dialer{LookupHost: func(context.Context, string) ([]string, error) { return ips, nil }}
	caller := startStore(t, network, 1, func(_ *testStore, config *Config) {
		config.Dial = func(ctx context.Context, _ string) (net.Conn, error) {
			return dialer.Dial(ctx, net.JoinHostPort("store3.test", port), nil)
		}
	})
	caller.AddPeer(3)
	require.Eventually(t, func() bool { return slices.Contains(caller.takeEvents(3), PeerConnected) }, 20*time.Second, 10*time.Millisecond)
}
