package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/milvale/sidelog/internal/health/degradation"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/wakeup"
)

// The delay between dials doubles from minRedialDelay to maxRedialDelay.
const (
	minRedialDelay = 20 * time.Millisecond
	maxRedialDelay = 640 * time.Millisecond
)

// session is a dialed liveness connection and the connections that depend on it.
type session struct {
	peer *peer
	id   uint64
	// bootID is the boot of the peer that accepted the session.
	bootID      uint64
	wireVersion uint32
	conn        net.Conn
	pingDue     chan struct{}
	pool        bulkPool
	// ctx closes every connection of the session when it ends.
	ctx    context.Context
	cancel context.CancelCauseFunc
}

// runSessions keeps one session open until ctx ends.
func (p *peer) runSessions(ctx context.Context) {
	for ctx.Err() == nil {
		s := p.dialSession(ctx)
		if s == nil {
			return
		}
		startTime := time.Now()
		s.run()
		p.transport.logClosedConn(s.conn, context.Cause(s.ctx))
		wakeup.Sleep(ctx, minRedialDelay-time.Since(startTime))
	}
}

type dialResult struct {
	sessionID uint64
	conn      net.Conn
	hello     *pb.PeerHello
	err       error
}

// dialSession dials until it succeeds, or returns nil when ctx ends. A new attempt
// does not wait for earlier ones, nor cancel them: an attempt that was lost in a
// partition cannot delay the recovery, and one on a slow link can still finish.
func (p *peer) dialSession(ctx context.Context) *session {
	dialCtx, cancelDials := context.WithCancel(ctx)
	defer cancelDials()
	results := make(chan dialResult)
	timer := time.NewTimer(maxRedialDelay)
	defer timer.Stop()
	startDial := func() {
		p.transport.startTask(func() { p.dialLiveness(dialCtx, results) })
		timer.Reset(maxRedialDelay)
	}
	startDial()
	var nextPromptedDialTime time.Time
	for delay := minRedialDelay; ; {
		select {
		case <-ctx.Done():
			return nil
		case <-p.redial:
			// A starting peer dials before its server accepts handshakes, so this dial may fail too.
			delay = minRedialDelay
			// This dial prompts one by a peer that has no session either, so only minRedialDelay bounds their rate.
			if remaining := time.Until(nextPromptedDialTime); remaining > 0 {
				timer.Reset(remaining)
			} else {
				nextPromptedDialTime = time.Now().Add(minRedialDelay)
				startDial()
			}
		case <-timer.C:
			startDial()
		case result := <-results:
			if result.err == nil {
				return p.openSession(ctx, result)
			}
			if ctx.Err() == nil && !errors.Is(result.err, context.DeadlineExceeded) {
				p.recordDialFailure(result.err)
				timer.Reset(delay)
				delay = min(2*delay, maxRedialDelay)
			}
		}
	}
}

func (p *peer) dialLiveness(ctx context.Context, results chan<- dialResult) {
	result := dialResult{sessionID: p.transport.lastSessionID.Add(1)}
	result.conn, result.hello, result.err = p.dialConn(ctx, pb.PeerHello_KIND_LIVENESS, result.sessionID)
	select {
	case results <- result:
	case <-ctx.Done():
		if result.err == nil {
			_ = result.conn.Close()
		}
	}
}

func (p *peer) openSession(ctx context.Context, result dialResult) *session {
	s := &session{
		peer:        p,
		id:          result.sessionID,
		bootID:      result.hello.GetSyncPosition().GetBootId(),
		wireVersion: min(result.hello.MaxVersion, maxWireVersion),
		conn:        result.conn,
		pingDue:     make(chan struct{}, 1),
	}
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	p.mu.Lock()
	p.zone = result.hello.Zone
	p.mu.Unlock()
	p.session.Store(s)
	p.recordRoundTrip(result.hello.Health)
	return s
}

// checkWireVersion fails once the cluster requires a later version than the peer's binary speaks.
func (s *session) checkWireVersion() error {
	if required := s.peer.transport.config.GetMinWireVersion(); s.wireVersion < required {
		return fmt.Errorf("the peer speaks wire version %d, and the cluster requires %d", s.wireVersion, required)
	}
	return nil
}

// run returns when the session has ended.
func (s *session) run() {
	defer closeOnDone(s.ctx, s.conn)()
	var tasks sync.WaitGroup
	tasks.Go(func() { s.cancel(s.writePings()) })
	tasks.Go(s.runFrameSender)
	s.cancel(s.readPingReplies())
	s.peer.session.CompareAndSwap(s, nil)
	tasks.Wait()
}

func (t *Transport) buildPing(timestamp time.Duration) ping {
	return ping{position: t.handler.GetSyncPosition(), timestamp: timestamp, health: encodeHealth(t.handler.GetHealth())}
}

func (s *session) writePings() error {
	t := s.peer.transport
	for {
		if err := writePing(s.conn, t.buildPing(time.Since(t.startTime))); err != nil {
			return fmt.Errorf("write ping: %w", err)
		}
		select {
		case <-s.ctx.Done():
			return s.ctx.Err()
		case <-s.pingDue:
		}
	}
}

func (s *session) readPingReplies() error {
	p := s.peer
	for {
		reply, report, err := s.readPingReply()
		if err != nil {
			return fmt.Errorf("read ping reply: %w", err)
		}
		if err := cmp.Or(s.checkWireVersion(), p.recordPeerPosition(reply.position)); err != nil {
			return err
		}
		p.recordPingDelay(p.transport.startTime.Add(reply.timestamp))
		p.recordRoundTrip(reply.health)
		p.transport.config.Degradation.RecordPingReply(time.Now(), degradation.PingReply{
			StoreID: p.storeID, BootID: s.bootID, RoundTrip: time.Since(p.transport.startTime) - reply.timestamp,
			IsDegraded: decodeHealth(reply.health).Degraded, Report: report,
		})
	}
}

// runFrameSender keeps a Raft connection open until the session ends.
func (s *session) runFrameSender() {
	p := s.peer
	for delay := minRedialDelay; s.ctx.Err() == nil; delay = min(2*delay, maxRedialDelay) {
		if conn, _, err := p.dialConn(s.ctx, pb.PeerHello_KIND_RAFT, s.id); err == nil {
			startTime := time.Now()
			p.transport.logClosedConn(conn, s.sendFrames(conn))
			if time.Since(startTime) > maxRedialDelay {
				delay = minRedialDelay
			}
		}
		wakeup.Sleep(s.ctx, delay)
	}
}
