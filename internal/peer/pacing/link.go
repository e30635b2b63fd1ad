// Package pacing keeps bulk traffic from queueing in the network ahead of small writes.
//
// Each direction of a host's link has one bound for all its bulk connections, which
// the scheduler sets from the latency of small writes and the delay of pings. Sends wait
// in the scheduler's queue. Receives are limited by TCP windows, which every sender obeys.
package pacing

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/milvale/sidelog/internal/scheduler"
)

const (
	// tickInterval is the period of pings and window changes while bulk data flows.
	tickInterval = 10 * time.Millisecond
	// idleTimeout is the time without data after which a connection gives up its share.
	idleTimeout = 6 * tickInterval
	// sendPeriod is the time in which a link without a queue may send its bound.
	sendPeriod = 2 * time.Millisecond
	// PacketBytes holds one packet of any MTU.
	PacketBytes = 64 << 10
	// saturationTimeout exceeds the time between two decreases of a bound on a saturated link.
	saturationTimeout = 3 * time.Second
)

// Link paces the bulk connections of one node or client. It has no timer while they are idle.
type Link struct {
	sends        *scheduler.Queue
	receives     *scheduler.Controller
	requestPings func()
	// delay is the lower of the last two queueing delays, which ignores one late ping or one congested peer.
	delay, lastDelay atomic.Int64

	mutex                        sync.Mutex
	receivers                    map[*Flow]struct{}
	isTicking                    bool
	lastSendTime, saturationTime time.Time
}

// NewLink registers both directions with s. While bulk data flows it calls
// requestPings every tickInterval, whose results the caller passes to RecordDelay.
func NewLink(s *scheduler.Scheduler, requestPings func()) *Link {
	return &Link{
		sends:        s.NewQueue(scheduler.Resource{Name: "link_out", MinBytes: xOutMin, InitialBytes: max(xOutMin, 192<<10), MaxBytes: 64 << 20}),
		receives:     s.NewController(scheduler.Resource{Name: "link_in", MinBytes: xInMin, InitialBytes: max(xInMin, 512<<10), MaxBytes: 1 << 30}),
		requestPings: requestPings,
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
	l.delay.Store(min(int64(delay), l.lastDelay.Swap(int64(delay))))
	// A small write takes two round trips over its leader's link: the client's and the quorum's.
	endTime := sendTime.Add(time.Duration(xFactor) * delay)
	l.sends.RecordDelay(sendTime, endTime)
	l.receives.RecordDelay(sendTime, endTime)
}

// IsSaturated reports whether the network limits bulk traffic, so that another transfer would add only delay.
func (l *Link) IsSaturated() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return time.Since(l.saturationTime) < saturationTimeout
}

// waitForPiece waits until a first piece of sizeBytes may be sent, and returns the piece's size.
//
// A timer releases the permit, so a stalled receiver holds no part of the bound. The timer
// grows with the queueing delay, which lowers the rate long before the controller reacts.
func (l *Link) waitForPiece(ctx context.Context, class scheduler.Class, sizeBytes int) (int, error) {
	limitBytes, _ := l.sends.GetLimit(time.Now())
	pieceBytes := min(sizeBytes, max(PacketBytes, int(limitBytes/2)))
	permit, err := l.sends.Acquire(ctx, scheduler.Request{Class: class, CostBytes: int64(pieceBytes)})
	if err != nil {
		return 0, err
	}
	time.AfterFunc(sendPeriod+min(time.Duration(l.delay.Load())/4, tickInterval), permit.Release)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastSendTime = time.Now()
	l.startTickingLocked()
	return pieceBytes, nil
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
	l.requestPings()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	stats := l.receives.GetStats()
	if isLimited := l.divideWindowsLocked(now, stats.Target*time.Duration(xCap)/100); isLimited || stats.AddedDelay > stats.Target/4 {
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
		if flow.window.measureRate(now) {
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
	for flow := range l.receivers {
		shareBytes := float64(limitBytes) * flow.getClass().GetWeight() / totalWeight
		usableBytes := flow.window.bytesPerSecond * maxDelay.Seconds()
		isLimited = isLimited || shareBytes < usableBytes
		flow.window.setQueuedBytes(min(shareBytes, max(usableBytes, PacketBytes)))
	}
	l.receives.RecordUse(now, isLimited && pause == 0)
	return isLimited
}
