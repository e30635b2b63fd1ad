package client

import "time"

const (
	// minSendInterval is the shortest wait that the runtime's timers keep approximately.
	minSendInterval = 500 * time.Microsecond
	maxSendInterval = 4 * time.Millisecond
	// sendIntervalDivisor is the ratio of a stream's lowest latency to its send interval.
	sendIntervalDivisor = 4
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

// sendPacing spaces a busy stream's messages by a fraction of its lowest latency.
// Each message to a hot group becomes a Raft entry and several packets, which cost
// more than its records do. An idle stream, or one to a fast cluster, never waits.
type sendPacing struct {
	lastSendTime time.Time
	// One request at a time is timed. timedRequestID is 0 between them.
	timedRequestID uint64
	timedSendTime  time.Time
	minLatency     time.Duration
}

func (p *sendPacing) recordSend(requestID uint64, now time.Time) {
	p.lastSendTime = now
	if p.timedRequestID == 0 {
		p.timedRequestID, p.timedSendTime = requestID, now
	}
}

// recordResponse takes the time of the response to timedRequestID.
func (p *sendPacing) recordResponse(now time.Time) {
	if latency := now.Sub(p.timedSendTime); p.minLatency == 0 || latency < p.minLatency {
		p.minLatency = latency
	}
	p.timedRequestID = 0
}

// getDelay returns the time until the next message may be sent.
func (p *sendPacing) getDelay(now time.Time) time.Duration {
	interval := min(p.minLatency/sendIntervalDivisor, maxSendInterval)
	if interval < minSendInterval {
		return 0
	}
	return p.lastSendTime.Add(interval).Sub(now)
}
