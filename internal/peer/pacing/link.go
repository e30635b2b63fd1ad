// Package pacing keeps bulk traffic from queueing in the network ahead of small writes.
//
// Each direction of a host's link has one bound for all its bulk connections, which the
// scheduler sets from the latency of small writes and the delay of pings. The inbound bound is
// divided into TCP receive windows, which every sender obeys and which cannot idle a link.
// The outbound bound is a rate. It falls only if the receivers' windows leave a long queue.
package pacing

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/milvale/sidelog/internal/scheduler"
)

const (
	// tickInterval is the period of pings and window changes while bulk data flows.
	tickInterval = 10 * time.Millisecond
	// idleTimeout is the time without data after which a connection releases its share.
	idleTimeout = 6 * tickInterval
	// saturationTimeout exceeds the time between two decreases of a bound on a saturated link.
	saturationTimeout = 3 * time.Second
	// linkCrossings counts the links in a small write's two round trips: the client's, the leader's twice, and a follower's.
	linkCrossings = 4
	// rateDecay is the part of the byte counts that remains after a tick.
	rateDecay = 0.95
	// peakDecay is the part of the peak rate that remains after a tick. It does not decay while the link is idle.
	peakDecay = 0.9998
	// lastingDelayWindow is half of the time for which the delay of a link below half of its peak rate must last to count as a queue.
	lastingDelayWindow = 100 * time.Millisecond
	// PacketBytes holds one packet of any MTU.
	PacketBytes = 64 << 10
)

// Link paces the bulk connections of one node or client. It has no timer while they are idle.
type Link struct {
	sends        *scheduler.Queue
	receives     *scheduler.Controller
	requestPings func()
	// maxDelay is one link's part of the latency target.
	maxDelay time.Duration
	paths    pathTable
	// hadExcessDelay ends the use of startupSendPeriod.
	hadExcessDelay atomic.Bool

	mutex sync.Mutex
	// delays holds the queueing delays of the last pings.
	delays [4]time.Duration
	// lastingDelay is the minimum of the recent delays outside of probes.
	lastingDelay windowedMinimum
	// jitter is the mean delay above the standing one. Busy hosts cause it, and a window must cover it like distance.
	jitter time.Duration
	// sentBytes and receivedBytes decay in every tick, so they are proportional to the recent rates.
	sentBytes, receivedBytes float64
	// peakReceivedBytes is the recent maximum of receivedBytes.
	peakReceivedBytes            float64
	receivers                    map[*Flow]struct{}
	receiveStats                 scheduler.Stats
	isTicking                    bool
	tickStartTime                time.Time
	lastSendTime, saturationTime time.Time
}

// NewLink registers both directions with s. While bulk data flows it calls
// requestPings every tickInterval, whose results the caller passes to RecordDelay.
func NewLink(s *scheduler.Scheduler, requestPings func()) *Link {
	l := &Link{
		sends:        s.NewQueue(scheduler.Resource{Name: "link_out", MinBytes: 32 << 10, InitialBytes: 256 << 10, MaxBytes: 64 << 20, CarriesHeartbeats: true}),
		receives:     s.NewController(scheduler.Resource{Name: "link_in", MinBytes: 64 << 10, InitialBytes: 512 << 10, MaxBytes: 1 << 30, CarriesHeartbeats: true}),
		requestPings: requestPings,
		maxDelay:     s.GetTarget() / linkCrossings,
		receivers:    map[*Flow]struct{}{},
	}
	s.AddResource("link_in", l.getReceiveStats)
	return l
}

// NewClientLink returns a Link without pings, whose queue only maxDelay limits.
func NewClientLink() *Link { return NewLink(scheduler.New(0), func() {}) }

// getStandingDelayLocked returns the delay of this host's own link, which all pings cross. It ignores jitter and a congested peer.
// Busy hosts delay several pings in a row too, but unlike a full link they let some pass at once.
func (l *Link) getStandingDelayLocked() time.Duration {
	if 2*max(l.sentBytes, l.receivedBytes) >= l.peakReceivedBytes {
		return slices.Min(l.delays[:])
	}
	return min(slices.Min(l.delays[:]), l.lastingDelay.get())
}

// getExcessDelayLocked returns the delay of the last pings if it is more than windows and jitter explain, and 0 otherwise.
// A rate above the link's capacity lengthens the queue without limit, so this cannot wait for a lasting delay.
func (l *Link) getExcessDelayLocked() time.Duration {
	if delay := slices.Min(l.delays[:]); delay > l.maxDelay+2*l.jitter {
		return delay
	}
	return 0
}

// RecordDelay records by how much the round trip of a ping that was sent at sendTime exceeded its path's minimum.
func (l *Link) RecordDelay(sendTime time.Time, delay time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	copy(l.delays[1:], l.delays[:])
	l.delays[0] = delay
	if _, pause := l.receives.GetLimit(time.Now()); pause == 0 {
		l.lastingDelay.add(delay, lastingDelayWindow)
	}
	l.jitter += (min(delay-l.getStandingDelayLocked(), 2*tickInterval) - l.jitter) / 64
	record := func(direction *scheduler.Controller, delay time.Duration, ownBytes, otherBytes float64) {
		if l.isTicking && !l.mayCauseDelayLocked(direction, delay, ownBytes, otherBytes) {
			delay = 0
		}
		direction.RecordDelay(sendTime, sendTime.Add(linkCrossings*delay))
	}
	if l.isTicking && l.getExcessDelayLocked() > 0 {
		l.hadExcessDelay.Store(true)
	}
	record(l.receives, l.getStandingDelayLocked(), l.receivedBytes, l.sentBytes)
	record(l.sends.Controller, l.getExcessDelayLocked(), l.sentBytes, l.receivedBytes)
}

// mayCauseDelayLocked reports whether the bulk traffic of direction, ownBytes, can explain delay. If not, a lower bound would only starve it.
func (l *Link) mayCauseDelayLocked(direction *scheduler.Controller, delay time.Duration, ownBytes, otherBytes float64) bool {
	// Both directions have the same capacity, so one that carries much less has no queue.
	if ownBytes < 0.8*otherBytes {
		return false
	}
	// Below half of the peak rate, busy hosts cause the delay. One above the whole target may mean that the capacity has fallen.
	if 2*ownBytes >= l.peakReceivedBytes || delay > linkCrossings*l.maxDelay {
		return true
	}
	// A probe needs the hosts' delay for its baseline.
	_, pause := direction.GetLimit(time.Now())
	return pause > 0
}

// IsSaturated reports whether the network limits bulk traffic, so that another transfer would add only delay.
func (l *Link) IsSaturated() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return time.Since(l.saturationTime) < saturationTimeout
}

// GetRate returns the recent bytes per second in the busier direction.
func (l *Link) GetRate() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isTicking {
		return 0
	}
	return uint64(convertToRate(max(l.sentBytes, l.receivedBytes)))
}

// convertToRate returns the bytes per second for a count that decays by rateDecay.
func convertToRate(decayingBytes float64) float64 {
	return decayingBytes * (1 - rateDecay) / tickInterval.Seconds()
}

func (l *Link) startTickingLocked() {
	if !l.isTicking {
		l.isTicking, l.tickStartTime = true, time.Now()
		time.AfterFunc(tickInterval, l.handleTick)
	}
}

func (l *Link) handleTick() {
	l.requestPings()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	// On a busy host a tick is late, and counts more bytes.
	tickCount := float64(now.Sub(l.tickStartTime)) / float64(tickInterval)
	decay := math.Pow(rateDecay, tickCount)
	l.sentBytes, l.receivedBytes = decay*l.sentBytes, decay*l.receivedBytes
	l.peakReceivedBytes = max(math.Pow(peakDecay, tickCount)*l.peakReceivedBytes, l.receivedBytes)
	if isLimited := l.divideWindowsLocked(now); isLimited || l.getStandingDelayLocked() > l.maxDelay/2 {
		l.saturationTime = now
	}
	l.isTicking = false
	// Pings continue while the scheduler pauses sends for a probe.
	if len(l.receivers) > 0 || now.Sub(l.lastSendTime) < 2*idleTimeout {
		l.startTickingLocked()
	}
}
