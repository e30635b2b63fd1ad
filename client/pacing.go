package client

import "time"

const (
	maxSendInterval = 4 * time.Millisecond
	// The shared period grows by a millisecond for so many streams and pending calls.
	streamsPerMillisecond = 6
	callsPerMillisecond   = 256
)

// getSharedPeriod returns the period at which all streams of a client send together, or 0.
// Spread over many nodes, even a high load hardly fills messages, and each one wakes the
// workers of several nodes. A caller with few pending calls, or with few nodes, never waits.
func getSharedPeriod(callCount, streamCount int64) time.Duration {
	return min(time.Duration(min(callCount/callsPerMillisecond, streamCount/streamsPerMillisecond))*time.Millisecond, maxSendInterval)
}
