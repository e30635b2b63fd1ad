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
	// A stream with more than maxRequestsPerMillisecond sends every millisecond, because larger bursts would queue in the node.
	maxRequestsPerMillisecond = 64
)

// getSendPeriod returns the period at which the streams of a client send together: 0, or a divisor of maxSendPeriod.
// Each message wakes threads in the client and in a node, and the appends to one group that wait together share a
// batch, which every replica decodes and applies once. A caller with few pending calls never waits.
func getSendPeriod(callCount int64, previous sendLoad) time.Duration {
	period := maxSendPeriod
	if time.Duration(previous.requestCount)*time.Millisecond > maxRequestsPerMillisecond*previous.duration {
		period = time.Millisecond
	}
	for period >= time.Millisecond && callCount < period.Milliseconds()*callsPerMillisecond {
		period /= 2
	}
	return period.Truncate(time.Millisecond)
}

// sendLoad is what a stream sent after one wait, and the time in which that had accumulated.
type sendLoad struct {
	callCount, requestCount int
	duration                time.Duration
}

// getSendDelay returns how long a stream waits before its next messages.
func (c *Client) getSendDelay(previous sendLoad) time.Duration {
	if period := getSendPeriod(c.budget.callCount.Load(), previous); c.pacer.AddWrites(previous.callCount) && period > 0 {
		return wakeup.GetTickDelay(period, sendLead)
	}
	return 0
}
