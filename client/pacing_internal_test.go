package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSendPacingFollowsTheLowestLatency(t *testing.T) {
	var pacing sendPacing
	now := time.Unix(0, 0)
	runRequest := func(latency time.Duration) {
		pacing.recordSend(1, now)
		now = now.Add(latency)
		pacing.recordResponse(now)
	}
	pacing.recordSend(1, now)
	require.Zero(t, pacing.getDelay(now), "no latency is known")

	runRequest(8 * time.Millisecond)
	require.LessOrEqual(t, pacing.getDelay(now), time.Duration(0), "a caller that waits for each response is not delayed")
	runRequest(time.Second)
	pacing.recordSend(2, now)
	require.Equal(t, 2*time.Millisecond, pacing.getDelay(now))

	runRequest(time.Millisecond)
	pacing.recordSend(3, now)
	require.Zero(t, pacing.getDelay(now), "a fast cluster needs no interval")
}

func TestSharedPeriodNeedsManyCallsAndManyStreams(t *testing.T) {
	require.Zero(t, getSharedPeriod(callsPerMillisecond-1, 300))
	require.Zero(t, getSharedPeriod(1_000_000, 5))
	require.Equal(t, 2*time.Millisecond, getSharedPeriod(1000, 12))
	require.Equal(t, maxSendInterval, getSharedPeriod(1_000_000, 300))
}
