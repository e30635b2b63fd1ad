package client

import (
	"time"

	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	maxSendPeriod = 4 * time.Millisecond
	// The send period grows by a millisecond for so many streams and pending calls.
	streamsPerMillisecond = 6
	callsPerMillisecond   = 64
)

// getSendPeriod returns the period at which all streams of a client send together, or 0.
// Each message wakes threads in the client and in a node, and the more streams share the
// load, the emptier their messages are. A caller with few pending calls never waits.
func getSendPeriod(callCount, streamCount int64) time.Duration {
	return min(time.Duration(min(callCount/callsPerMillisecond, max(streamCount/streamsPerMillisecond, 1)))*time.Millisecond, maxSendPeriod)
}

// getSendDelay returns how long a stream waits before its next messages. sentCallCount is the calls in its previous ones.
func (c *Client) getSendDelay(sentCallCount int) time.Duration {
	if period := getSendPeriod(c.budget.callCount.Load(), c.sessionCount.Load()); c.pacer.AddWrites(sentCallCount) && period > 0 {
		return wakeup.GetTickDelay(period, 0)
	}
	return 0
}
