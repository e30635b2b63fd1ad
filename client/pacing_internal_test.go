package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSharedPeriodNeedsManyCallsAndManyStreams(t *testing.T) {
	require.Zero(t, getSharedPeriod(callsPerMillisecond-1, 300))
	require.Zero(t, getSharedPeriod(1_000_000, 5))
	require.Equal(t, 2*time.Millisecond, getSharedPeriod(1000, 12))
	require.Equal(t, maxSendInterval, getSharedPeriod(1_000_000, 300))
}
