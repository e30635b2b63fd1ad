package client

import (
	"time"

	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	// maxSendPeriod is the period at which a busy node passes appends to its workers.
	maxSendPeriod = 4 * time.Millisecond
	// sendLead puts a send 1 ms before the node's tick, if the clocks agree.
	sendLead = 3 * time.Millisecond
	// callsPerMillisecond is the number of pending calls that each millisecond of the send period needs.
	callsPerMillisecond = 64
)

// getSendPeriod returns the period at which all streams of a client send together: 0, or a divisor of maxSendPeriod.
// Each message wakes threads in the client and in a node, and the appends to one group that wait together share a
// batch, which every replica decodes and applies once. A caller with few pending calls never waits.
func getSendPeriod(callCount int64) time.Duration {
	period := maxSendPeriod
	for period >= time.Millisecond && callCount < period.Milliseconds()*callsPerMillisecond {
		period /= 2
	}
	return period.Truncate(time.Millisecond)
}

// getSendDelay returns how long a stream waits before its next messages. sentCallCount is the calls in its previous ones.
func (c *Client) getSendDelay(sentCallCount int) time.Duration {
	if period := getSendPeriod(c.budget.callCount.Load()); c.pacer.AddWrites(sentCallCount) && period > 0 {
		return wakeup.GetTickDelay(period, sendLead)
	}
	return 0
}
