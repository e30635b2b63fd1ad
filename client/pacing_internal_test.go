package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSendPeriodGrowsWithCallsAndDividesTheNodesPeriod(t *testing.T) {
	require.Zero(t, getSendPeriod(callsPerMillisecond-1))
	require.Equal(t, time.Millisecond, getSendPeriod(callsPerMillisecond))
	require.Equal(t, 2*time.Millisecond, getSendPeriod(4*callsPerMillisecond-1))
	require.Equal(t, maxSendPeriod, getSendPeriod(1_000_000))
}
