package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/memnet"
)

func TestPartitionIsSuspectedOnBothSidesAndHeals(t *testing.T) {
	for name, partition := range map[string]func(*memnet.Network, string, string){
		"symmetric": (*memnet.Network).Partition,
		"one-way":   (*memnet.Network).PartitionOneWay,
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network, a, b := startPair(t)
				partition(network, "host1", "host2")
				advanceTime(700 * time.Millisecond)
				require.True(t, a.GetPeer(2).Live)
				advanceTime(600 * time.Millisecond)
				require.False(t, a.GetPeer(2).Live)
				require.False(t, b.GetPeer(1).Live)
				require.False(t, a.Send(2, []byte("dropped")))

				advanceTime(time.Minute)
				require.Equal(t, []PeerEvent{PeerSuspected}, a.takeEvents(2))
				require.Zero(t, network.CountConns("host1"))

				network.Heal()
				advanceTime(time.Second)
				require.True(t, b.GetPeer(1).Live)
				require.Contains(t, a.takeEvents(2), PeerConnected)
				require.True(t, a.Send(2, []byte("delivered")))
				advanceTime(10 * time.Millisecond)
				require.Equal(t, [][]byte{[]byte("delivered")}, b.takeFrames())
				require.Equal(t, 4, network.CountConns("host1"), "surplus dials are closed")
			})
		})
	}
}

func TestStoppedPeerIsSuspectedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, a, b := startPair(t)
		b.stop()
		advanceTime(10 * time.Millisecond)
		require.False(t, a.GetPeer(2).Live)
	})
}

func TestResetReconnectsWithoutSuspicion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, a, b := startPair(t)
		network.Reset("host1", "host2")
		advanceTime(100 * time.Millisecond)
		// One event is for the dialed Raft connection and one for the accepted one.
		require.Equal(t, []PeerEvent{PeerConnected, PeerConnected}, a.takeEvents(2))
		require.Equal(t, []PeerEvent{PeerConnected, PeerConnected}, b.takeEvents(1))
	})
}

func TestLongRoundTripIsNotSuspected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, a, _ := startPair(t)
		network.SetDelay(300 * time.Millisecond)
		advanceTime(5 * time.Second)
		require.Empty(t, a.takeEvents(2))
		network.Reset("host1", "host2")
		advanceTime(5 * time.Second)
		require.True(t, a.GetPeer(2).Live, "a handshake may take longer than the redial delay")
	})
}

func TestMissedTicksDoNotCountAsSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, a, b := startPair(t)
		b.SetPeers(nil)
		// Holding the detector in one tick simulates a paused process.
		gate := make(chan struct{})
		paused := startStore(t, network, 3, func(s *testStore, config *Config) {
			config.Handler = &pausingHandler{testStore: s, gate: gate}
		})
		paused.SetPeers([]uint64{1, 9})
		advanceTime(3500 * time.Millisecond)
		close(gate)
		advanceTime(time.Second)
		require.NotContains(t, paused.takeEvents(1), PeerSuspected)
		require.True(t, a.GetPeer(3).Live)
	})
}

// pausingHandler blocks the detector when it suspects store 9, until gate is closed.
type pausingHandler struct {
	*testStore
	gate chan struct{}
}

func (h *pausingHandler) PeerChanged(store uint64, event PeerEvent) {
	if store == 9 {
		<-h.gate
	}
	h.testStore.PeerChanged(store, event)
}

func TestNewPeerIsLiveUntilItsFirstTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := startStore(t, memnet.New(), 1)
		require.True(t, a.GetPeer(2).Live)
		advanceTime(900 * time.Millisecond)
		require.True(t, a.GetPeer(2).Live)
		advanceTime(400 * time.Millisecond)
		require.False(t, a.GetPeer(2).Live)
		require.Contains(t, a.getLog(), "connection refused")
	})
}

func TestPingsCarryHealthAndSyncPosition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, a, b := startPair(t)
		health := Health{Space: 2, Stalled: true, Draining: true}
		b.update(func() { b.health, b.position.SyncCount = health, 9 })
		advanceTime(time.Second)
		require.Equal(t, PeerStatus{Live: true, Health: health}, a.GetPeer(2))
		require.Equal(t, []PeerEvent{PeerHealthChanged}, a.takeEvents(2))
		require.Equal(t, SyncPosition{BootID: 102, SyncCount: 9}, a.GetLastSeenPeerPosition(2))
	})
}

func TestUnlistedPeerIsDisconnectedWhenIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, a, b := startPair(t)
		b.SetPeers(nil)
		advanceTime(2 * idleTimeout)
		require.Equal(t, 2, network.CountConns("host1"), "store 1 still lists store 2")
		a.SetPeers(nil)
		advanceTime(2 * idleTimeout)
		require.Zero(t, network.CountConns("host1"))
		require.Empty(t, a.takeEvents(2))

		require.True(t, a.Send(2, []byte("again")))
		advanceTime(100 * time.Millisecond)
		require.Len(t, b.takeFrames(), 1)
	})
}
