package transport

// Bulk writes are paced by the queueing delay that pings see: their round trip
// above its recent minimum. Each write passes two rate limits. The node's limit
// follows the smallest delay among the peers that receive data, which is the
// queue on this node's own link. The peer's limit follows that peer's delay, so
// that one congested receiver does not slow the traffic to the others.

import (
	"context"
	"github.com/milvale/sidelog/internal/peer/pacing"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/milvale/sidelog/internal/tcpwindow"
	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	// probeInterval is the period of pings and rate changes while bulk data flows.
	probeInterval = 20 * time.Millisecond
	// probeLinger is how long a peer is probed after the last write to it.
	probeLinger = 500 * time.Millisecond
	// baselineWindow is half of the period over which the minimum round trip is kept.
	// A short one adopts the standing queue of a saturated link, and the delay then creeps up.
	baselineWindow = 2 * time.Minute
	// pacedWriteBytes is the unit of pacing. It takes less than 1 ms at 1 Gbit/s.
	pacedWriteBytes = 64 << 10

	minNodeBytesPerSecond = 8 << 20
	minPathBytesPerSecond = 4 << 20
)

// pacer is the node's rate limit.
type pacer struct {
	controller *rateController
	// isActive is set while runPacer is probing. wake starts it.
	isActive atomic.Bool
	wake     chan struct{}
}

func newPacer() *pacer {
	return &pacer{controller: newRateController(minNodeBytesPerSecond), wake: make(chan struct{}, 1)}
}

// pathPacer is the rate limit and the delay estimate for one peer.
type pathPacer struct {
	controller *rateController

	mu sync.Mutex
	// minRoundTrips holds the minimum of the current and of the previous baselineWindow.
	minRoundTrips [2]time.Duration
	windowEnd     time.Time
	// delays holds the last two queueing delays. Their minimum ignores a single late ping.
	delays [2]time.Duration
	// jitter is the average queueing delay that this node's bulk data does not explain.
	jitter time.Duration
}

func (p *pathPacer) recordRoundTrip(roundTrip time.Duration, isNodeSending bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now := time.Now(); now.After(p.windowEnd) {
		previous := p.minRoundTrips[0]
		if now.Sub(p.windowEnd) > baselineWindow {
			previous = roundTrip
		}
		p.minRoundTrips, p.windowEnd = [2]time.Duration{roundTrip, previous}, now.Add(baselineWindow)
	}
	p.minRoundTrips[0] = min(p.minRoundTrips[0], roundTrip)
	delay := roundTrip - min(p.minRoundTrips[0], p.minRoundTrips[1])
	p.delays = [2]time.Duration{delay, p.delays[0]}
	// Delay that persists at the lowest rate comes from jitter or a busy CPU, and pacing cannot remove it.
	if !isNodeSending || p.controller.isAtMinimum() || delay < p.jitter/4 {
		p.jitter += (min(p.delays[0], p.delays[1], maxJitter) - p.jitter) / 16
	}
}

func (p *pathPacer) getMinRoundTrip() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return min(p.minRoundTrips[0], p.minRoundTrips[1])
}

// getQueueingDelay returns the delay that is attributed to bulk data.
func (p *pathPacer) getQueueingDelay() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return max(0, min(p.delays[0], p.delays[1])-3*p.jitter)
}

// IsSaturated reports whether the network limits this node's bulk traffic, so that another transfer would add only delay.
func (t *Transport) IsSaturated() bool {
	if pacing.IsEnabled {
		return pacing.GetSetting("LSAT", 1) == 1
	}
	for _, p := range *t.peers.Load() {
		if p.path.controller.isCongested() {
			return true
		}
	}
	return t.pacer.controller.isCongested()
}

func (t *Transport) runPacer() {
	for {
		select {
		case <-t.ctx.Done():
			return
		case <-t.pacer.wake:
		}
		t.pacer.isActive.Store(true)
		for t.ctx.Err() == nil && t.probePaths() {
			wakeup.Sleep(t.ctx, probeInterval)
		}
		t.pacer.isActive.Store(false)
	}
}

// probePaths adjusts the rates and pings the peers that receive bulk data. It returns false if there is none.
func (t *Transport) probePaths() bool {
	const noPath = time.Duration(math.MaxInt64)
	nodeDelay := noPath
	for _, p := range *t.peers.Load() {
		if !p.path.controller.hasWrittenWithin(probeLinger) {
			continue
		}
		p.markUsed()
		delay := p.path.getQueueingDelay()
		p.path.controller.adjustRate(delay)
		nodeDelay = min(nodeDelay, delay)
		if s := p.session.Load(); s != nil {
			wakeup.Notify(s.pingDue)
		}
	}
	if nodeDelay == noPath {
		return false
	}
	t.pacer.controller.adjustRate(nodeDelay)
	return true
}

// paceConn returns conn with paced writes. A connection within one host has no
// link to congest, and its pings measure only the CPU's load, so it is not paced.
func (p *peer) paceConn(ctx context.Context, conn net.Conn) net.Conn {
	if tcpwindow.IsWithinHost(conn) {
		return conn
	}
	if pacing.IsEnabled {
		return pacing.Wrap(conn)
	}
	return &pacedConn{Conn: tcpwindow.Limit(conn), ctx: ctx, path: p.path.controller, node: p.transport.pacer}
}

type pacedConn struct {
	net.Conn
	ctx  context.Context
	path *rateController
	node *pacer
}

// Write paces data. Control messages, which are shorter than a packet, do not wait behind other streams.
func (c *pacedConn) Write(data []byte) (writtenBytes int, err error) {
	if len(data) < 1<<10 {
		return c.Conn.Write(data)
	}
	for writtenBytes < len(data) && err == nil {
		piece := data[writtenBytes:min(len(data), writtenBytes+pacedWriteBytes)]
		if err := c.node.waitForPath(c.ctx, c.path, len(piece)); err != nil {
			return writtenBytes, err
		}
		var pieceBytes int
		pieceBytes, err = c.Conn.Write(piece)
		writtenBytes += pieceBytes
	}
	return writtenBytes, err
}
