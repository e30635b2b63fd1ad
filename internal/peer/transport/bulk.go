package transport

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	// A session keeps up to maxIdleBulkConns unused bulk connections, each for bulkIdleTimeout.
	maxIdleBulkConns = 64
	bulkIdleTimeout  = 20 * time.Second
	// sessionPollInterval is the period at which OpenBulk looks for a session that is being dialed.
	sessionPollInterval = 2 * time.Millisecond
)

// BulkConn is a paced connection to a peer's Handler.ServeBulk. It carries one
// stream at a time, so TCP's window is that stream's flow control. It fails when
// its session ends.
type BulkConn struct {
	net.Conn
	*congestionMonitor
	pool      *bulkPool
	closeConn func()
	isReused  bool
	isEnded   atomic.Bool
}

// IsReused reports whether the connection came from the pool, where it may have broken unnoticed.
func (c *BulkConn) IsReused() bool { return c.isReused }

// Close closes the connection. After Release it does nothing.
func (c *BulkConn) Close() error {
	if c.endUse() {
		c.closeConn()
	}
	return nil
}

// Release returns the connection to the pool. Both ends must be between streams.
// After Close it does nothing.
func (c *BulkConn) Release() {
	if c.endUse() && (c.SetDeadline(time.Time{}) != nil || !c.pool.put(c)) {
		c.closeConn()
	}
}

func (c *BulkConn) endUse() bool {
	if c.isEnded.Swap(true) {
		return false
	}
	c.pool.activeCount.Add(-1)
	return true
}

// OpenBulk returns a bulk connection to store, which the caller must Close or Release.
// ctx applies only to this call.
func (t *Transport) OpenBulk(ctx context.Context, store uint64) (*BulkConn, error) {
	if !t.isPeerID(store) {
		return nil, fmt.Errorf("invalid peer store ID %016x", store)
	}
	p := t.getOrCreatePeer(store)
	s, err := p.waitForSession(ctx)
	if err != nil {
		return nil, err
	}
	bulk := s.pool.take()
	if bulk == nil {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(s.ctx, cancel)()
		conn, _, err := p.dialConn(ctx, pb.PeerHello_KIND_BULK, s.id)
		if err != nil {
			return nil, err
		}
		bulk = &BulkConn{Conn: t.link.PaceConn(s.ctx, conn), congestionMonitor: &p.congestion, pool: &s.pool, closeConn: t.closeAsTask(s.ctx, conn, &p.congestion)}
	}
	s.pool.activeCount.Add(1)
	return bulk, nil
}

// closeAsTask is closeOnDone for a connection that no task owns, so that Close waits for it too.
// congestion measures conn until then.
func (t *Transport) closeAsTask(ctx context.Context, conn net.Conn, congestion *congestionMonitor) (closeNow func()) {
	if !t.addTask() {
		_ = conn.Close()
		return func() {}
	}
	removeConn := congestion.addConn(conn)
	closeConn := sync.OnceFunc(func() {
		defer t.tasks.Done()
		removeConn()
		_ = conn.Close()
	})
	stop := context.AfterFunc(ctx, closeConn)
	return func() {
		stop()
		closeConn()
	}
}

// waitForSession waits only while a live peer is being dialed, which suspectTimeout bounds.
func (p *peer) waitForSession(ctx context.Context) (*session, error) {
	for ctx.Err() == nil {
		p.markUsed()
		s := p.session.Load()
		isOpen := s != nil && s.ctx.Err() == nil
		if (p.isSuspected.Load() && (!isOpen || !p.congestion.isCongested())) || p.transport.ctx.Err() != nil {
			return nil, fmt.Errorf("store %016x is unreachable", p.storeID)
		}
		if isOpen {
			return s, nil
		}
		wakeup.Sleep(ctx, sessionPollInterval)
	}
	return nil, ctx.Err()
}

type idleConn struct {
	conn       *BulkConn
	expiryTime time.Time
}

// bulkPool holds a session's unused bulk connections, oldest first.
type bulkPool struct {
	// activeCount is the number of connections in use.
	activeCount atomic.Int64

	mu   sync.Mutex
	idle []idleConn
}

// put returns false if the pool is full. The next user gets a new BulkConn, which a late Close of conn cannot affect.
func (p *bulkPool) put(conn *BulkConn) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.idle) == maxIdleBulkConns {
		return false
	}
	reused := &BulkConn{Conn: conn.Conn, congestionMonitor: conn.congestionMonitor, pool: p, closeConn: conn.closeConn, isReused: true}
	p.idle = append(p.idle, idleConn{conn: reused, expiryTime: time.Now().Add(bulkIdleTimeout)})
	return true
}

// take returns the most recently used connection, or nil.
func (p *bulkPool) take() *BulkConn {
	p.mu.Lock()
	defer p.mu.Unlock()
	last := len(p.idle) - 1
	if last < 0 {
		return nil
	}
	conn := p.idle[last].conn
	p.idle = slices.Delete(p.idle, last, last+1)
	return conn
}

func (p *bulkPool) closeExpired() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.idle) > 0 && time.Now().After(p.idle[0].expiryTime) {
		go p.idle[0].conn.closeConn() // Closing a TLS connection writes to it, and the caller must not block.
		p.idle = slices.Delete(p.idle, 0, 1)
	}
}
