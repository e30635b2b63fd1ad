package transport

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/peer/pacing"
)

// The frame takes 32 s, and pings queue behind it in both sessions.
func TestFrameCrossesALinkThatDelaysPings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, a, b := startPair(t)
		network.SetBandwidth("host1", 32<<10)
		require.True(t, a.Send(2, make([]byte, 1<<20)))
		advanceTime(suspectTimeout + 2*pingInterval)
		require.False(t, a.GetPeer(2).Live || b.GetPeer(1).Live, "traffic delays no suspicion")
		_, err := b.getOrCreatePeer(1).waitForSession(t.Context())
		require.NoError(t, err, "a fetch may use the congested session")
		advanceTime(40 * time.Second)
		require.Len(t, b.takeFrames(), 1)

		advanceTime(CongestedTimeout)
		network.Partition("host1", "host2")
		advanceTime(sessionTimeout + 2*pingInterval)
		require.Nil(t, a.getOrCreatePeer(2).session.Load(), "the congestion has ended")
	})
}

// The frame exceeds the connection's buffer by 16 s.
func TestFrameWriteDeadlineFollowsProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, a, b := startPair(t)
		network.SetBandwidth("host1", 128<<10)
		require.True(t, a.Send(2, make([]byte, 6<<20)))
		advanceTime(time.Minute)
		require.Len(t, b.takeFrames(), 1)
	})
}

func TestBytesThatAPausedPeerAcknowledgesAreNoCongestion(t *testing.T) {
	require.Zero(t, countMovedBytes(&pacing.Traffic{AcknowledgedBytes: 1}, &pacing.Traffic{AcknowledgedBytes: 1 << 20, HasBacklog: true}))
}

func TestSlowTransferCausesNoExtraPings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, a, _ := startPair(t)
		conn, err := a.OpenBulk(t.Context(), 2)
		require.NoError(t, err)
		defer conn.Close()
		liveness := a.getOrCreatePeer(2).session.Load().conn
		initialBytes := pacing.ReadTraffic(liveness).AcknowledgedBytes
		const tickCount = 50
		for range tickCount {
			_, err := conn.Write(make([]byte, 4<<10))
			require.NoError(t, err)
			advanceTime(pingInterval)
		}
		require.Less(t, pacing.ReadTraffic(liveness).AcknowledgedBytes-initialBytes, uint64(2*tickCount*pingBytes))
	})
}

func TestPingReplyWaitsForACongestedLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, a, b := startPair(t)
		p := b.getOrCreatePeer(1)
		p.congestion.remainingTicks.Store(congestionTicks)
		dialer, acceptor := net.Pipe()
		defer dialer.Close()
		go func() {
			defer acceptor.Close()
			_ = p.answerPings(acceptor) // It ends with the connection.
		}()
		require.NoError(t, writePing(dialer, a.buildPing(0)))
		advanceTime(2 * inboundSessionTimeout)
		_, err := readPing(dialer)
		require.NoError(t, err)
	})
}

// A session that outlasted the partition would wait for TCP's retransmission backoff afterwards.
func TestPartitionEndsTheSessionsOfACongestedLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, a, b := startPair(t)
		network.SetBandwidth("host1", 32<<10)
		require.True(t, a.Send(2, make([]byte, 1<<20)))
		advanceTime(10 * time.Second)
		network.Partition("host1", "host2")
		advanceTime(5 * time.Second)
		peers := []*peer{a.getOrCreatePeer(2), b.getOrCreatePeer(1)}
		for _, p := range peers {
			require.True(t, p.congestion.isCongested())
			require.Nil(t, p.session.Load())
		}
		advanceTime(inboundSessionTimeout)
		require.False(t, peers[0].inbound.hasSession() || peers[1].inbound.hasSession())
	})
}

// A congested link can be silent for a retransmission timeout. Replacing its sessions would discard the frame in transit.
func TestSessionsOfACongestedLinkOutlastShortPartitions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, a, b := startPair(t)
		network.SetBandwidth("host1", 32<<10)
		require.True(t, a.Send(2, make([]byte, 1<<20)))
		sender, receiver := a.getOrCreatePeer(2), b.getOrCreatePeer(1)
		senderSession, receiverSession := sender.session.Load(), receiver.session.Load()
		for range 3 {
			advanceTime(5 * time.Second)
			network.Partition("host1", "host2")
			advanceTime(3 * time.Second)
			require.Same(t, senderSession, sender.session.Load())
			require.Same(t, receiverSession, receiver.session.Load())
			network.Heal()
		}
		advanceTime(40 * time.Second)
		require.Len(t, b.takeFrames(), 1)
	})
}

// Bytes are not measured while pings are on time, so only the pings show that the peer was active then.
func TestPingsResetTheInactivityOfACongestedLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, a, _ := startPair(t)
		p := a.getOrCreatePeer(2)
		p.congestion.remainingTicks.Store(congestionTicks)
		advanceTime(10 * time.Second)
		network.Partition("host1", "host2")
		advanceTime(3600 * time.Millisecond)
		require.NotNil(t, p.session.Load())
		advanceTime(800 * time.Millisecond)
		require.Nil(t, p.session.Load())
	})
}
