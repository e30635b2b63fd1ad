package transport

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/memnet"
)

// lateConfirmationConn makes a dialer finish its handshake a millisecond after the acceptor.
type lateConfirmationConn struct {
	net.Conn
	writeCount int
}

func (c *lateConfirmationConn) Write(data []byte) (int, error) {
	const confirmationWriteCount = 3 // After Magic and the hello.
	if c.writeCount++; c.writeCount == confirmationWriteCount {
		defer time.Sleep(time.Millisecond)
	}
	return c.Conn.Write(data)
}

func TestStoresWithoutASessionDoNotPromptUnlimitedDials(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxDialCount = 100
		network := memnet.New()
		var dialCount atomic.Int64
		delayConfirmations := func(_ *testStore, config *Config) {
			dial := network.NewDialer(config.Address)
			config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
				if dialCount.Add(1) > maxDialCount {
					return nil, fmt.Errorf("more than %d dials", maxDialCount)
				}
				conn, err := dial(ctx, address)
				return &lateConfirmationConn{Conn: conn}, err
			}
		}
		a, b := startStore(t, network, 1, delayConfirmations), startStore(t, network, 2, delayConfirmations)
		a.AddPeer(2)
		b.AddPeer(1)
		advanceTime(time.Second)
		require.Contains(t, a.takeEvents(2), PeerConnected)
		require.Contains(t, b.takeEvents(1), PeerConnected)
		require.LessOrEqual(t, dialCount.Load(), int64(2*3), "each store needs its first dial, one prompted dial and a Raft connection")
	})
}

// A starting node dials its peers before its server accepts their handshakes.
func TestFailedPromptedDialIsRepeatedWithoutTheBackoff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := memnet.New()
		var isAccepted atomic.Bool
		a := startStore(t, network, 1, func(_ *testStore, config *Config) {
			dial := network.NewDialer(config.Address)
			config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
				if !isAccepted.Load() {
					return nil, net.ErrClosed
				}
				return dial(ctx, address)
			}
		})
		a.AddPeer(2)
		advanceTime(5 * time.Second)
		require.False(t, a.GetPeer(2).Live)
		startStore(t, network, 2).AddPeer(1)
		advanceTime(minRedialDelay / 2)
		isAccepted.Store(true)
		advanceTime(minRedialDelay)
		require.True(t, a.GetPeer(2).Live)
	})
}
