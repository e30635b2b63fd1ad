package transport

import (
	"bytes"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/memory"

	"github.com/milvale/sidelog/internal/pb"
)

func TestFramesOfAllSizesArriveInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, a, b := startPair(t)
		random := rand.NewChaCha8([32]byte{1})
		var expected [][]byte
		for _, sizeBytes := range []int{MaxFrameBytes, 0, 1, maxCopiedFrameBytes, maxCopiedFrameBytes + 1, 7, largeFrameBytes, 1 << 20, 3} {
			frame := make([]byte, sizeBytes)
			_, _ = random.Read(frame)
			expected = append(expected, bytes.Clone(frame))
			require.True(t, a.Send(2, frame))
			if sizeBytes == MaxFrameBytes {
				advanceTime(time.Second)
			}
		}
		require.False(t, a.Send(2, make([]byte, MaxFrameBytes+1)))
		advanceTime(time.Second)
		require.Equal(t, expected, b.takeFrames())
		require.Zero(t, a.queuedBytes.Load())
	})
}

var sendBudgetBytes = memory.Budget{}.GetShareBytes(memory.PeerSends)

func TestSlowPeerCostsBoundedMemoryAndIsToldOfTheLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, a, b := startPair(t)
		c, gate := startStore(t, network, 3), make(chan struct{})
		b.update(func() { b.receiveGate = gate })
		frame := make([]byte, 1<<20)
		for a.Send(2, frame) {
			advanceTime(5 * time.Millisecond)
		}
		require.Less(t, a.queuedBytes.Load(), sendBudgetBytes*2/5)
		require.True(t, a.Send(3, make([]byte, 32<<20)))
		advanceTime(2 * time.Second)
		require.Len(t, c.takeFrames(), 1)
		require.Empty(t, a.takeEvents(2), "the peer is live, and sending does not work yet")

		close(gate)
		advanceTime(time.Second)
		require.Equal(t, []PeerEvent{PeerConnected}, a.takeEvents(2))
	})
}

func TestManySlowPeersLeaveRoomForAHealthyOne(t *testing.T) {
	var nodeBytes atomic.Int64
	newQueue := func() *sendQueue {
		return &sendQueue{nodeBytes: &nodeBytes, budgetBytes: sendBudgetBytes, ready: make(chan struct{}, 1)}
	}
	queues, frame := make([]*sendQueue, 100), make([]byte, 16<<10)
	for index := range queues {
		queues[index] = newQueue()
	}
	for hasPushed := true; hasPushed; {
		hasPushed = false
		for _, queue := range queues {
			hasPushed = queue.push(frame) || hasPushed
		}
	}
	require.LessOrEqual(t, nodeBytes.Load(), sendBudgetBytes)
	require.True(t, newQueue().push(make([]byte, 1<<20)))
	for _, queue := range queues {
		queue.dropAll()
	}
	require.Equal(t, int64(1<<20+frameOverheadBytes), nodeBytes.Load())
}

func TestRejectedFrameClosesOnlyItsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, a, b := startPair(t)
		a.Send(2, []byte("invalid"))
		advanceTime(time.Second)
		require.Contains(t, b.getLog(), "cannot decode")
		require.Equal(t, []PeerEvent{PeerConnected}, a.takeEvents(2))
		a.Send(2, []byte("valid"))
		advanceTime(time.Second)
		require.Len(t, b.takeFrames(), 1)
	})
}

func TestMalformedFrameIsLoggedAndNotDelivered(t *testing.T) {
	valid := append(appendFrameHeader(nil, SyncPosition{BootID: 101, SyncCount: 1}, []byte("body")), "body"...)
	flipByte := func(index int) []byte {
		data := bytes.Clone(valid)
		data[index] ^= 0x40
		return data
	}
	for expected, data := range map[string][]byte{
		"frame header has checksum": flipByte(19),
		"frame has checksum":        flipByte(frameHeaderBytes),
		"exceeds the limit":         appendTrailer(flipByte(19)[:frameHeaderBytes-4], 0),
	} {
		t.Run(expected, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network, a, b := startPair(t)
				_, err := dialRaw(t, network, a, pb.PeerHello_KIND_LIVENESS, nil)
				require.NoError(t, err)
				conn, err := dialRaw(t, network, a, pb.PeerHello_KIND_RAFT, nil)
				require.NoError(t, err)
				_, err = conn.Write(append(bytes.Clone(valid), data...))
				require.NoError(t, err)
				_, err = conn.Read(make([]byte, 1))
				require.ErrorIs(t, err, io.EOF)
				synctest.Wait()
				require.Equal(t, [][]byte{[]byte("body")}, b.takeFrames())
				require.Contains(t, b.getLog(), expected)
			})
		})
	}
}

// FuzzDecoders checks that a decoder accepts only what the matching encoder writes.
func FuzzDecoders(f *testing.F) {
	var hello, request bytes.Buffer
	require.NoError(f, WriteMessage(&hello, &pb.PeerHello{Address: "host", SyncPosition: &pb.PeerSyncPosition{BootId: 1}}))
	require.NoError(f, writePing(&request, ping{position: SyncPosition{BootID: 1, SyncCount: 2}, timestamp: 3, health: 4}))
	f.Add(hello.Bytes())
	f.Add(request.Bytes())
	f.Add(appendFrameHeader(nil, SyncPosition{BootID: 1}, []byte("body")))
	f.Add(bytes.Repeat([]byte{0xff}, 40))
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := bytes.NewReader(data)
		if ReadMessage(reader, &pb.PeerHello{}, maxHelloBytes) == nil {
			require.LessOrEqual(t, len(data)-reader.Len(), messageHeaderBytes+maxHelloBytes)
		}
		if decoded, err := readPing(bytes.NewReader(data)); err == nil {
			var encoded bytes.Buffer
			require.NoError(t, writePing(&encoded, decoded))
			require.Equal(t, data[:pingBytes], encoded.Bytes())
		}
		// A valid trailer takes the fuzzer past the checksum.
		var fields [frameHeaderBytes - 4]byte
		copy(fields[:], data)
		if header, err := decodeFrameHeader((*[frameHeaderBytes]byte)(appendTrailer(fields[:], 0))); err == nil {
			require.LessOrEqual(t, header.sizeBytes, MaxFrameBytes)
		} else {
			require.ErrorIs(t, err, ErrMalformed)
		}
	})
}
