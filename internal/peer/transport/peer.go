package transport

// The failure detector counts its own ticks instead of reading a clock. A
// ticker drops the ticks that a paused process misses, so a pause of any length
// adds at most two to every peer's silence, and makes no peer suspected.

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/milvale/sidelog/internal/clock"
	"github.com/milvale/sidelog/internal/memory"
	"github.com/milvale/sidelog/internal/peer/pacing"
	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	// pingInterval is the period of the failure detector's ticks.
	pingInterval = 200 * time.Millisecond
	// A peer is suspected when it has completed no round trip for suspectTimeout,
	// and its session is replaced after sessionTimeout unless its link is congested.
	suspectTimeout = time.Second
	sessionTimeout = 1400 * time.Millisecond
	// maxInboundSilentTicks is the threshold of PeerStatus.CannotSend.
	maxInboundSilentTicks = int64(3 * time.Second / pingInterval)
	// idleTimeout ends the monitoring of an unused peer that SetPeers does not list.
	idleTimeout = 30 * time.Second
)

var errIdle = errors.New("peer is idle")

// peer is everything that a Transport knows about one other store.
type peer struct {
	transport  *Transport
	storeID    uint64
	boot       bootState
	queue      sendQueue
	path       pacing.Path
	inbound    inboundSessions
	congestion congestionMonitor

	// session is the dialed session, or nil.
	session atomic.Pointer[session]
	// redial makes a disconnected peer dial at once.
	redial chan struct{}

	isPermanent atomic.Bool
	isMonitored atomic.Bool
	// wasUsed is set by every use and cleared by every tick.
	wasUsed     atomic.Bool
	isSuspected atomic.Bool
	health      atomic.Uint32
	clock       atomic.Pointer[clock.Observation]
	// inboundSilentTicks counts the ticks since the peer's last handshake or ping.
	inboundSilentTicks atomic.Int64
	// frameStallCount counts the charged frames that ended with errFrameStalled since the last fast one.
	frameStallCount atomic.Int32

	// mu guards the fields below and the changes of isMonitored and isSuspected.
	mu             sync.Mutex
	stopMonitoring context.CancelCauseFunc
	// silentTime and idleTime grow by pingInterval on every tick.
	silentTime, idleTime time.Duration
	// hasConnected is set once a round trip has completed since monitoring began.
	hasConnected bool
	// lastError is the last failure to connect since the last round trip.
	lastError error
	// zone is from the handshake of the last session.
	zone string
}

func newPeer(t *Transport, storeID uint64) *peer {
	return &peer{
		transport: t,
		storeID:   storeID,
		boot:      bootState{adoptSlot: make(chan struct{}, 1)},
		queue:     sendQueue{nodeBytes: &t.queuedBytes, budgetBytes: t.config.Memory.GetShareBytes(memory.PeerSends), ready: make(chan struct{}, 1)},
		redial:    make(chan struct{}, 1),
	}
}

// markUsed starts or extends the monitoring of the peer.
func (p *peer) markUsed() {
	if !p.wasUsed.Load() {
		p.wasUsed.Store(true)
	}
	if p.isMonitored.Load() {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.isMonitored.Load() {
		ctx, cancel := context.WithCancelCause(p.transport.ctx)
		p.stopMonitoring = cancel
		p.silentTime, p.idleTime, p.hasConnected, p.lastError = 0, 0, false, nil
		p.isSuspected.Store(false)
		p.isMonitored.Store(true)
		p.transport.startTask(func() { p.runSessions(ctx) })
	}
}

func (t *Transport) runDetector() {
	ticker := time.NewTicker(pingInterval)
	defer ticker.Stop()
	for {
		select {
		case <-t.ctx.Done():
			return
		case <-ticker.C:
		}
		for _, p := range *t.peers.Load() {
			if p.isMonitored.Load() {
				p.handleTick()
			} else if p.wasUsed.Load() {
				p.markUsed() // The use raced with the tick that found the peer idle.
			}
		}
	}
}

func (p *peer) handleTick() {
	silentTime, isMonitored := p.advanceTimers()
	if !isMonitored {
		p.queue.dropAll()
		return
	}
	if silentTime > suspectTimeout {
		p.suspect(fmt.Errorf("no round trip for %v", suspectTimeout))
	}
	inboundSilentTime := time.Duration(p.inboundSilentTicks.Add(1)) * pingInterval
	arePingsLate := silentTime >= latePingTime || (inboundSilentTime >= latePingTime && p.inbound.hasSession())
	p.congestion.handleTick(arePingsLate, min(silentTime, inboundSilentTime) <= pingInterval)
	s := p.session.Load()
	switch {
	case s == nil:
	case silentTime > sessionTimeout && !p.congestion.isWithinCongestionTimeout(silentTime):
		s.cancel(fmt.Errorf("no round trip for %v", sessionTimeout))
	default:
		wakeup.Notify(s.pingDue)
		s.pool.closeExpired()
		if !p.isSuspected.Load() && p.queue.takeRecoveredDrop() {
			p.transport.handler.PeerChanged(p.storeID, PeerConnected)
		}
	}
}

// advanceTimers accounts for one tick, and stops monitoring an idle peer.
func (p *peer) advanceTimers() (silentTime time.Duration, isMonitored bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.silentTime += pingInterval
	p.idleTime += pingInterval
	s := p.session.Load()
	if p.wasUsed.Swap(false) || p.isPermanent.Load() || (s != nil && s.pool.activeCount.Load() > 0) {
		p.idleTime = 0
	}
	if p.idleTime > idleTimeout {
		p.isMonitored.Store(false)
		p.stopMonitoring(errIdle)
	}
	return p.silentTime, p.isMonitored.Load()
}

// suspect marks the peer as not live and frees its queued frames.
func (p *peer) suspect(cause error) {
	p.mu.Lock()
	wasSuspected := p.isSuspected.Swap(true)
	lastError := p.lastError
	p.mu.Unlock()
	p.queue.dropAll()
	if !wasSuspected {
		p.transport.config.Degradation.RecordOutage(time.Now(), p.storeID)
		p.transport.logger.Warn("peer is unreachable", "store", fmt.Sprintf("%016x", p.storeID),
			"address", p.transport.handler.GetAddress(p.storeID), "cause", errors.Join(cause, lastError))
		p.transport.handler.PeerChanged(p.storeID, PeerSuspected)
	}
}

// recordDialFailure suspects a peer that was reachable and now rejects connections.
func (p *peer) recordDialFailure(err error) {
	p.mu.Lock()
	hasConnected := p.hasConnected
	p.lastError = err
	p.mu.Unlock()
	if hasConnected {
		p.suspect(errors.New("reconnection failed"))
	}
}

func (p *peer) recordRoundTrip(health uint32) {
	p.mu.Lock()
	p.silentTime, p.hasConnected, p.lastError = 0, true, nil
	wasSuspected := p.isSuspected.Swap(false)
	p.mu.Unlock()
	// Leaders read ProducerLimitSteps with each write and sweep, so its change needs no event.
	if (p.health.Swap(health)^health)&(1<<healthProducerShift-1) != 0 {
		p.transport.handler.PeerChanged(p.storeID, PeerHealthChanged)
	}
	if wasSuspected {
		p.transport.logger.Info("peer is reachable", "store", fmt.Sprintf("%016x", p.storeID))
		p.transport.handler.PeerChanged(p.storeID, PeerConnected)
	}
}
