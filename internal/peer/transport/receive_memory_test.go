package transport

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/memory"
	"github.com/milvale/sidelog/internal/testing/memnet"
)

// gatedHandler blocks the frames of at least minBytes until gate is closed.
type gatedHandler struct {
	*testStore
	gate      chan struct{}
	minBytes  int
	heldBytes int64
}

func (h *gatedHandler) ReceiveFrame(from uint64, frame []byte) error {
	if len(frame) >= h.minBytes {
		h.update(func() { h.heldBytes += int64(len(frame)) })
		<-h.gate
	}
	return h.testStore.ReceiveFrame(from, frame)
}

func TestFramesOfManyPeersShareOneBudget(t *testing.T) {
	for name, test := range map[string]struct{ blockedBytes, passingBytes int }{
		"medium frames block no small frame": {largeFrameBytes - 1, frameBufferBytes},
		"large frames block no medium frame": {largeFrameBytes, largeFrameBytes - 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const peerCount = 100
				budget, err := memory.NewBudget(memory.MinBudgetBytes)
				require.NoError(t, err)
				network, handler := memnet.New(), &gatedHandler{gate: make(chan struct{}), minBytes: test.blockedBytes}
				receiver := startStore(t, network, 1, func(s *testStore, config *Config) {
					handler.testStore, config.Handler, config.Memory = s, handler, budget
				})
				for storeID := range uint64(peerCount) {
					startStore(t, network, storeID+3).Send(1, make([]byte, test.blockedBytes))
				}
				advanceTime(time.Second)
				startStore(t, network, 2).Send(1, make([]byte, test.passingBytes))
				advanceTime(time.Second)
				heldBytes, passedCount := getLocked(receiver, &handler.heldBytes), len(receiver.takeFrames())
				close(handler.gate)
				require.LessOrEqual(t, heldBytes, budget.GetShareBytes(memory.PeerReceives)/2)
				require.Equal(t, 1, passedCount)
				advanceTime(time.Second)
				require.Len(t, receiver.takeFrames(), peerCount)
			})
		})
	}
}

func TestPingsCarryTheProducerLimitWithoutAnEvent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, a, b := startPair(t)
		health := Health{ProducerLimitSteps: 11}
		b.update(func() { b.health = health })
		advanceTime(time.Second)
		require.Equal(t, PeerStatus{Live: true, Health: health}, a.GetPeer(2))
		require.Empty(t, a.takeEvents(2))
	})
}

func TestPeersThatAreCutInsideAFrameBlockNoOtherPeer(t *testing.T) {
	for name, test := range map[string]struct{ cutCount, frameBytes int }{
		"medium frames": {32, largeFrameBytes - 1},
		"large frames":  {8, 1 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				budget, err := memory.NewBudget(memory.MinBudgetBytes)
				require.NoError(t, err)
				network := memnet.New()
				receiver := startStore(t, network, 1, func(_ *testStore, config *Config) { config.Memory = budget })
				for index := range uint64(test.cutCount) {
					storeID := index + 3
					sender := startStore(t, network, storeID)
					sender.Send(1, []byte("connect"))
					advanceTime(time.Millisecond)
					network.SetBandwidth(getTestAddress(storeID), int64(5*test.frameBytes))
					sender.Send(1, make([]byte, test.frameBytes))
				}
				advanceTime(100 * time.Millisecond)
				for index := range uint64(test.cutCount) {
					network.Partition(getTestAddress(1), getTestAddress(index+3))
				}
				require.Len(t, receiver.takeFrames(), test.cutCount)

				healthy := startStore(t, network, 2)
				healthy.Send(1, make([]byte, test.frameBytes))
				healthy.Send(1, []byte("heartbeat"))
				advanceTime(2*frameStallTimeout + 100*time.Millisecond)
				require.Len(t, receiver.takeFrames(), 2)
			})
		})
	}
}

func TestStalledFrameIsKeptWhileNoOtherWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, sender, receiver := startPair(t)
		network.SetBandwidth(getTestAddress(1), 5<<20)
		sender.Send(2, make([]byte, 1<<20))
		advanceTime(100 * time.Millisecond)
		network.Partition(getTestAddress(1), getTestAddress(2))
		advanceTime(2 * frameStallTimeout)
		require.Empty(t, receiver.takeFrames())
		network.Heal()
		advanceTime(time.Second)
		require.Len(t, receiver.takeFrames(), 1)
	})
}

// The frames exceed the pool and the buffer of a connection, so each pause begins while the others wait.
func TestPeersThatPauseInsideEveryFrameStillDeliverIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const senderCount, frameBytes = 3, 5 << 20
		budget, err := memory.NewBudget(memory.MinBudgetBytes)
		require.NoError(t, err)
		network, senders := memnet.New(), []*testStore(nil)
		receiver := startStore(t, network, 1, func(_ *testStore, config *Config) { config.Memory = budget })
		for index := range uint64(senderCount) {
			dial := network.NewDialer(getTestAddress(index + 2))
			senders = append(senders, startStore(t, network, index+2, func(_ *testStore, config *Config) {
				config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
					conn, err := dial(ctx, address)
					return pausingConn{conn}, err
				}
			}))
		}
		deliveredCount := 0
		for range 60 {
			for _, sender := range senders {
				sender.Send(1, make([]byte, frameBytes))
			}
			advanceTime(500 * time.Millisecond)
			deliveredCount += len(receiver.takeFrames())
		}
		require.Greater(t, deliveredCount, 2*senderCount)
	})
}

// pausingConn stops inside each large write, like a connection after two retransmission timeouts.
type pausingConn struct{ net.Conn }

func (c pausingConn) Write(data []byte) (int, error) {
	if len(data) < largeFrameBytes {
		return c.Conn.Write(data)
	}
	count, err := c.Conn.Write(data[:len(data)-1])
	if err != nil {
		return count, err
	}
	time.Sleep(1500 * time.Millisecond)
	restCount, err := c.Conn.Write(data[count:])
	return count + restCount, err
}
