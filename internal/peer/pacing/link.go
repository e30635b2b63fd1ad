// Package pacing keeps bulk traffic from queueing in the network ahead of small writes.
//
// Each direction of a host's link has one bound for all its bulk connections, which
// the scheduler sets from the latency of small writes and the delay of pings. Sends wait
// in the scheduler's queue. Receives are limited by TCP windows, which every sender obeys.
package pacing

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/milvale/sidelog/internal/scheduler"
)

const (
	// tickInterval is the period of pings and window changes while bulk data flows.
	tickInterval = 10 * time.Millisecond
	// idleTimeout is the time without data after which a connection gives up its share.
	idleTimeout = 6 * tickInterval
	// rateDecay averages the rates of both directions over 20 ticks.
	rateDecay = 0.95
	// sendPeriod is the time in which a link without a queue may send its bound.
	sendPeriod = 2 * time.Millisecond
	// PacketBytes holds one packet of any MTU.
	PacketBytes = 64 << 10
	// maxPathCount limits the hosts whose round trips are kept (I8).
	maxPathCount = 4096
	// saturationTimeout exceeds the time between two decreases of a bound on a saturated link.
	saturationTimeout = 3 * time.Second
)

// Link paces the bulk connections of one node or client. It has no timer while they are idle.
type Link struct {
	sends        *scheduler.Queue
	receives     *scheduler.Controller
	requestPings func()

	mutex sync.Mutex
	// delays holds the queueing delays of the last pings. Their minimum is the queue on this
	// host's own link, which all pings cross. It ignores jitter and a congested peer.
	delays [4]time.Duration
	// jitter is the mean delay above that minimum. It comes from busy hosts, and a window must cover it like distance.
	jitter time.Duration
	// sentBytes and receivedBytes decay by rateDecay in every tick, so they are proportional to the recent rates.
	sentBytes, receivedBytes     float64
	paths                        map[string]*Path
	receivers                    map[*Flow]struct{}
	isTicking                    bool
	lastSendTime, saturationTime time.Time
}

// NewLink registers both directions with s. While bulk data flows it calls
// requestPings every tickInterval, whose results the caller passes to RecordDelay.
func NewLink(s *scheduler.Scheduler, requestPings func()) *Link {
	return &Link{
		sends:        s.NewQueue(scheduler.Resource{Name: "link_out", MinBytes: xOutMin, InitialBytes: max(xOutMin, xInit), MaxBytes: 64 << 20, CarriesHeartbeats: true}),
		receives:     s.NewController(scheduler.Resource{Name: "link_in", MinBytes: xInMin, InitialBytes: max(xInMin, 512<<10), MaxBytes: xInMax}),
		requestPings: requestPings,
		paths:        map[string]*Path{},
		receivers:    map[*Flow]struct{}{},
	}
}

// NewClientLink returns a Link without pings. Only divideWindowsLocked's maxDelay limits its
// queue, which is short, because most of the latency target is the nodes'.
func NewClientLink() *Link {
	return NewLink(scheduler.New(scheduler.DefaultLatencyTarget/3), func() {})
}

// RecordDelay records by how much the round trip of a ping that was sent at sendTime exceeded its path's minimum.
func (l *Link) RecordDelay(sendTime time.Time, delay time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	copy(l.delays[1:], l.delays[:])
	l.delays[0] = delay
	l.jitter += (min(delay-slices.Min(l.delays[:]), 2*tickInterval) - l.jitter) / 64
	// A small write takes two round trips over its leader's link: the client's and the quorum's.
	delay = time.Duration(xFactor) * slices.Min(l.delays[:])
	l.receives.RecordDelay(sendTime, sendTime.Add(attributeDelay(delay, l.receivedBytes, l.sentBytes)))
	if delay < time.Duration(xDead)*time.Millisecond+2*l.jitter {
		delay = 0
	}
	l.sends.RecordDelay(sendTime, sendTime.Add(attributeDelay(delay, l.sentBytes, l.receivedBytes)))
}

// attributeDelay returns 0 for a direction that carries much less than the other. Both
// have the same capacity, so it has no queue, and a lower bound would only starve it.
func attributeDelay(delay time.Duration, ownBytes, otherBytes float64) time.Duration {
	if ownBytes < 0.8*otherBytes {
		return 0
	}
	return delay
}

// IsSaturated reports whether the network limits bulk traffic, so that another transfer would add only delay.
func (l *Link) IsSaturated() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return xPlan != "" || time.Since(l.saturationTime) < saturationTimeout
}

// waitForPiece waits until a first piece of sizeBytes may be sent, and returns the piece's size.
//
// A timer releases the permit, so a stalled receiver holds no part of the bound. The timer
// grows with the queueing delay, which lowers the rate long before the controller reacts.
func (l *Link) waitForPiece(ctx context.Context, class scheduler.Class, sizeBytes int) (int, error) {
	if xPlan != "" {
		if xRate == 0 {
			return sizeBytes, nil
		}
		return min(sizeBytes, 119000), xLimiter.WaitN(ctx, min(sizeBytes, 119000))
	}
	limitBytes, _ := l.sends.GetLimit(time.Now())
	pieceBytes := min(sizeBytes, max(PacketBytes, int(limitBytes/2)))
	permit, err := l.sends.Acquire(ctx, scheduler.Request{Class: class, CostBytes: int64(pieceBytes)})
	if err != nil {
		return 0, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	time.AfterFunc(sendPeriod+min(slices.Min(l.delays[:])*time.Duration(xGain)/100, tickInterval), permit.Release)
	l.sentBytes += float64(pieceBytes)
	l.lastSendTime = time.Now()
	l.startTickingLocked()
	return pieceBytes, nil
}

// getPath returns the Path that the connections of a host share. One that was opened under load has itself seen no empty queue.
func (l *Link) getPath(remote net.Addr) *Path {
	host, _, _ := net.SplitHostPort(remote.String())
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.paths[host] == nil {
		if len(l.paths) == maxPathCount {
			clear(l.paths)
		}
		l.paths[host] = &Path{}
	}
	return l.paths[host]
}

func (l *Link) addReceiver(flow *Flow) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	flow.window.lastDataTime = time.Now()
	l.receivers[flow] = struct{}{}
	l.startTickingLocked()
}

func (l *Link) startTickingLocked() {
	if !l.isTicking {
		l.isTicking = true
		time.AfterFunc(tickInterval, l.handleTick)
	}
}

func (l *Link) handleTick() {
	applyPlan()
	if xPing == 1 {
		l.requestPings()
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	l.sentBytes, l.receivedBytes = l.sentBytes*rateDecay, l.receivedBytes*rateDecay
	stats := l.receives.GetStats()
	if isLimited := l.divideWindowsLocked(now, stats.Target*time.Duration(xCap)/100); isLimited || slices.Min(l.delays[:]) > stats.Target/8 {
		l.saturationTime = now
	}
	l.isTicking = false
	if len(l.receivers) > 0 || now.Sub(l.lastSendTime) < 2*idleTimeout {
		l.startTickingLocked()
	}
}

// divideWindowsLocked divides the inbound bound among the active connections by their classes' weights, and
// reports whether that limits any. A connection also queues for at most maxDelay at its own rate,
// because its bottleneck can be the link of a client, which no ping crosses.
func (l *Link) divideWindowsLocked(now time.Time, maxDelay time.Duration) (isLimited bool) {
	totalWeight := 0.0
	for flow := range l.receivers {
		if previousBytes := flow.window.counters.receivedBytes; flow.window.measureRate(now) {
			l.receivedBytes += float64(flow.window.counters.receivedBytes - previousBytes)
			totalWeight += flow.getClass().GetWeight()
			continue
		}
		flow.window.reset()
		delete(l.receivers, flow)
		flow.isReceiving.Store(false)
	}
	if totalWeight == 0 {
		return false
	}
	limitBytes, pause := l.receives.GetLimit(now)
	if pause > 0 {
		limitBytes = 0
	}
	if xPlan != "" {
		limitBytes, maxDelay = xInFixed, 4*time.Millisecond
	}
	for flow := range l.receivers {
		shareBytes := float64(limitBytes) * flow.getClass().GetWeight() / totalWeight
		if !flow.isPeer {
			shareBytes = min(shareBytes, float64(xClientMax))
		}
		usableBytes := flow.window.bytesPerSecond * maxDelay.Seconds()
		isLimited = isLimited || shareBytes < usableBytes
		windowBytes := flow.window.setQueuedBytes(min(xMax, flow.window.bytesPerSecond*l.jitter.Seconds()*xJitter+min(shareBytes, max(usableBytes, xFloor))))
		flow.maxBytesPerSecond.Store(0)
		if xSlow == 1 && windowBytes < float64(flow.window.counters.segmentBytes) && shareBytes < float64(flow.window.counters.segmentBytes) {
			flow.maxBytesPerSecond.Store(1 + int64(max(windowBytes, shareBytes)/(flow.window.counters.minRoundTrip+l.jitter+slices.Min(l.delays[:])).Seconds()))
		}
	}
	l.receives.RecordUse(now, isLimited && pause == 0)
	return isLimited
}
