package transport

import (
	"errors"
	"fmt"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/testing/memnet"
)

// withBoot starts a store as boot 500, whose disk holds its previous boot up to lastSyncCount.
func withBoot(previousBootID, lastSyncCount uint64) func(*testStore, *Config) {
	return func(s *testStore, _ *Config) {
		s.position, s.history = SyncPosition{BootID: 500, SyncCount: 1}, map[uint64]uint64{previousBootID: lastSyncCount}
	}
}

// dialRaw completes a handshake as from, with a hello that edit may change.
func dialRaw(t *testing.T, network *memnet.Network, from *testStore, kind pb.PeerHello_Kind, edit func(*pb.PeerHello)) (net.Conn, error) {
	conn, err := network.Dial(t.Context(), "raw", getTestAddress(2))
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	_, err = io.WriteString(conn, Magic)
	require.NoError(t, err)
	hello := from.buildHello(2, kind, 999)
	if edit != nil {
		edit(hello)
	}
	if _, err = exchangeHello(conn, hello); err == nil {
		_, err = exchangeHello(conn, &pb.PeerHello{})
	}
	return conn, err
}

func TestHandshakeChecksHello(t *testing.T) {
	for expected, edit := range map[string]func(*pb.PeerHello){
		fmt.Sprintf("wire versions %d to 9 do not overlap", maxWireVersion+1): func(h *pb.PeerHello) { h.MinVersion, h.MaxVersion = maxWireVersion+1, 9 },
		"wire versions 3 to 3 do not overlap":                                 func(h *pb.PeerHello) { h.MinVersion, h.MaxVersion = 3, 3 },
		"has format 3, expected at least 4":                                   func(h *pb.PeerHello) { h.MinVersion, h.MaxVersion = 3, 4 },
		"cluster ID is 0000000000000008":                                      func(h *pb.PeerHello) { h.ClusterId = 8 },
		"not store 0000000000000009":                                          func(h *pb.PeerHello) { h.ToStoreId, h.LastSeenPeerPosition.SyncCount = 9, 99 },
		"invalid peer store ID":                                               func(h *pb.PeerHello) { h.FromStoreId = 2 },
		"invalid connection kind 9":                                           func(h *pb.PeerHello) { h.Kind = 9 },
		"session 999 has ended":                                               func(h *pb.PeerHello) { h.Kind = pb.PeerHello_KIND_BULK },
		"gone backwards":                                                      func(h *pb.PeerHello) { h.LastSeenPeerPosition.SyncCount = 99 },
	} {
		t.Run(expected, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network, a, _ := startPair(t)
				_, err := dialRaw(t, network, a, pb.PeerHello_KIND_LIVENESS, edit)
				require.ErrorIs(t, err, errRefused)
				require.ErrorContains(t, err, expected)
			})
		})
	}
}

func TestPeerBelowTheRequiredVersionIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := memnet.New()
		a := startStore(t, network, 1)
		startStore(t, network, 2, func(_ *testStore, config *Config) {
			config.GetMinWireVersion = func() uint32 { return pb.ClusterVersion5 }
		})
		_, err := dialRaw(t, network, a, pb.PeerHello_KIND_LIVENESS, func(h *pb.PeerHello) { h.MaxVersion = pb.ClusterVersion4 })
		require.ErrorContains(t, err, "wire versions 4 to 4 do not overlap")
	})
}

func TestLaterReleaseWithSharedVersionIsAccepted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, a, _ := startPair(t)
		_, err := dialRaw(t, network, a, pb.PeerHello_KIND_LIVENESS, func(h *pb.PeerHello) { h.MaxVersion = maxWireVersion + 1 })
		require.NoError(t, err)
	})
}

func TestStoreWithoutClusterRefusesPeersUntilItJoins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := memnet.New()
		a, b := startStore(t, network, 1), startStore(t, network, 2, func(s *testStore, _ *Config) { s.clusterID = 0 })
		a.AddPeer(2)
		advanceTime(3 * time.Second)
		require.False(t, a.GetPeer(2).Live)
		require.Contains(t, a.getLog(), "has not joined a cluster")

		b.update(func() { b.clusterID = testClusterID })
		advanceTime(time.Second)
		require.True(t, a.GetPeer(2).Live)
	})
}

func TestOtherStoreAtTheAddressIsNotThePeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, a, b := startPair(t)
		b.stop()
		replacement := startStore(t, network, 3, func(_ *testStore, config *Config) { config.Address = getTestAddress(2) })
		a.Send(2, []byte("for store 2"))
		advanceTime(3 * time.Second)
		require.False(t, a.GetPeer(2).Live)
		require.Empty(t, replacement.takeFrames())
	})
}

func TestRestartedStoreIsReportedAndFoundAtItsNewAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, a, b := startPair(t)
		b.stop()
		advanceTime(10 * time.Second)
		require.Equal(t, []PeerEvent{PeerSuspected}, a.takeEvents(2))

		b = startStore(t, network, 2, withBoot(102, 1), func(_ *testStore, config *Config) { config.Address = "moved" })
		b.AddPeer(1)
		advanceTime(30 * time.Millisecond) // The incoming handshake ends the redial delay.
		require.True(t, a.GetPeer(2).Live)
		require.Equal(t, PeerRestarted, a.takeEvents(2)[0])
		require.Equal(t, SyncPosition{BootID: 500, SyncCount: 1}, a.GetLastSeenPeerPosition(2))
	})
}

func TestCopyOfRunningStoreIsHeardOnlyOnceTheOriginalStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, a, b := startPair(t)
		duplicate := startStore(t, network, 2, withBoot(102, 1), func(_ *testStore, config *Config) { config.Address = "copy" })
		duplicate.AddPeer(1)
		advanceTime(3 * time.Second)
		require.Equal(t, getTestAddress(2), a.GetAddress(2))
		require.Empty(t, a.takeEvents(2))

		b.stop()
		advanceTime(3 * time.Second)
		require.Equal(t, "copy", a.GetAddress(2))
	})
}

func TestRolledBackStoreIsRejectedAndItsLastSeenPositionStays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, a, b := startPair(t)
		b.update(func() { b.position.SyncCount = 50 })
		require.True(t, b.Send(1, []byte("acknowledgement")))
		advanceTime(5 * time.Millisecond)
		require.Len(t, a.takeFrames(), 1)
		b.stop()

		b = startStore(t, network, 2, withBoot(102, 49))
		require.True(t, b.Send(1, []byte("vote")))
		a.Send(2, []byte("vote request"))
		advanceTime(5 * time.Second)
		require.Empty(t, a.takeFrames())
		require.Empty(t, b.takeFrames())
		require.Equal(t, SyncPosition{BootID: 102, SyncCount: 50}, a.GetLastSeenPeerPosition(2))
		require.Contains(t, b.getLog(), "gone backwards from sync 50 to 49")
		_, err := b.OpenBulk(t.Context(), 1)
		require.ErrorContains(t, err, "unreachable")
	})
}

func TestNoFrameFlowsBeforeBothPeerPositionsAreDurable(t *testing.T) {
	for _, slowIndex := range []int{0, 1} {
		synctest.Test(t, func(t *testing.T) {
			network := memnet.New()
			stores := []*testStore{startStore(t, network, 1), startStore(t, network, 2)}
			slow, gate := stores[slowIndex], make(chan struct{})
			slow.update(func() { slow.syncGate = gate })
			stores[0].Send(2, []byte("request"))
			stores[1].Send(1, []byte("reply"))
			advanceTime(900 * time.Millisecond)
			require.Empty(t, stores[0].takeFrames())
			require.Empty(t, stores[1].takeFrames())

			close(gate)
			synctest.Wait()
			for _, store := range stores {
				require.Len(t, store.takeFrames(), 1)
				require.Equal(t, 1, getLocked(store, &store.syncCount), "later connections skip the sync")
			}
		})
	}
}

func TestFailedPeerPositionSyncIsRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := memnet.New()
		a := startStore(t, network, 1)
		b := startStore(t, network, 2, func(s *testStore, _ *Config) { s.syncError = errors.New("sync failed") })
		a.Send(2, []byte("request"))
		advanceTime(500 * time.Millisecond)
		require.Empty(t, b.takeFrames(), "the last seen position is in memory, but not durable")

		b.update(func() { b.syncError = nil })
		advanceTime(500 * time.Millisecond)
		require.Len(t, b.takeFrames(), 1)
	})
}

func TestDelayedFrameOfPreviousBootRestartsTheHandshake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, a, _ := startPair(t)
		p, presented := a.getOrCreatePeer(2), a.GetLastSeenPeerPosition(2)
		require.NoError(t, p.recordPeerPosition(SyncPosition{BootID: 102, SyncCount: 60}))
		require.ErrorContains(t, p.adoptBoot(t.Context(), presented, SyncPosition{BootID: 500}), "advanced")
		require.ErrorContains(t, p.recordPeerPosition(SyncPosition{BootID: 102, SyncCount: 61}), "superseded")
		require.Equal(t, SyncPosition{BootID: 102, SyncCount: 60}, a.GetLastSeenPeerPosition(2))
	})
}
