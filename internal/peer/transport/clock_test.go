package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/clock"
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
