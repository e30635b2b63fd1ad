package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSendPeriodGrowsWithCallsAndStreams(t *testing.T) {
	require.Zero(t, getSendPeriod(callsPerMillisecond-1, 300))
	require.Equal(t, time.Millisecond, getSendPeriod(1_000_000, 1))
	require.Equal(t, 2*time.Millisecond, getSendPeriod(1000, 12))
	require.Equal(t, maxSendPeriod, getSendPeriod(1_000_000, 300))
}
