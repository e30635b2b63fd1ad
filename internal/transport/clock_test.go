package transport

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/clock"
	"github.com/milvale/sidelog/internal/pb"
)

func TestPingRepliesCarryTheClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, a, b := startPair(t)
		b.config.Clock.SetOffset(time.Hour)
		a.config.Clock.SetOffset(-time.Hour)
		advanceTime(5 * time.Second)
		bounds := clock.Agree(time.Now(), []*clock.Observation{a.GetPeerClock(2)})
		require.InDelta(t, time.Now().Add(time.Hour).UnixMilli(), bounds.LatestUnixMs, 2)
	})
}

func TestPingReplyOfWireVersion1HasNoClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, a, _ := startPair(t)
		conn, err := dialRaw(t, network, a, pb.PeerHello_KIND_LIVENESS, func(h *pb.PeerHello) { h.MaxVersion = pb.ClusterVersion1 })
		require.NoError(t, err)
		require.NoError(t, writePing(conn, ping{stamp: a.GetStamp(), timestamp: 7}))
		data, _ := io.ReadAll(conn) // It ends when the session times out.
		require.Len(t, data, pingBytes)
		reply, err := readPing(bytes.NewReader(data))
		require.NoError(t, err)
		require.EqualValues(t, 7, reply.timestamp)
	})
}
