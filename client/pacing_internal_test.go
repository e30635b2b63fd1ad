package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSendPeriodGrowsWithCallsAndDividesTheNodesPeriod(t *testing.T) {
	require.Zero(t, getSendPeriod(callsPerMillisecond-1, sendLoad{}))
	require.Equal(t, time.Millisecond, getSendPeriod(callsPerMillisecond, sendLoad{}))
	require.Equal(t, 2*time.Millisecond, getSendPeriod(4*callsPerMillisecond-1, sendLoad{}))
	require.Equal(t, maxSendPeriod, getSendPeriod(1_000_000, sendLoad{}))
}

func TestSendPeriodIsShortForAStreamWithAHighRate(t *testing.T) {
	require.Equal(t, maxSendPeriod, getSendPeriod(10_000, sendLoad{10_000, 4 * maxRequestsPerMillisecond, maxSendPeriod}))
	require.Equal(t, time.Millisecond, getSendPeriod(10_000, sendLoad{10_000, 4*maxRequestsPerMillisecond + 1, maxSendPeriod}))
	require.Zero(t, getSendPeriod(callsPerMillisecond-1, sendLoad{1000, 1000, time.Millisecond}))
}
