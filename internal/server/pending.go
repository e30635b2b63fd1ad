package server

import (
	"container/list"
	"context"
	"net"
	"sync"
	"time"

	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	// maxPendingCount bounds the memory of TLS handshakes.
	maxPendingCount = 512
	// minPendingDuration is the time that a connection has to be admitted while newer ones wait.
	minPendingDuration  = 300 * time.Millisecond
	pendingPollInterval = 5 * time.Millisecond
)

// pendingConnections holds the accepted connections that have no slot: those that
// are silent, in their handshake, anonymous or refused. When it is full, the
// oldest is closed, so they exhaust no descriptors and lock out no peer (I8).
type pendingConnections struct {
	capacity int
	mutex    sync.Mutex
	queue    list.List
}

type pendingConnection struct {
	conn       net.Conn
	acceptTime time.Time
}

// add returns the function that takes conn out of the set. That may be called repeatedly.
func (p *pendingConnections) add(conn net.Conn) (remove func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	element := p.queue.PushBack(pendingConnection{conn, time.Now()})
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.queue.Remove(element)
	}
}

// waitForRoom returns once another connection may be accepted, or ctx has ended.
func (p *pendingConnections) waitForRoom(ctx context.Context) {
	for !p.makeRoom() && wakeup.Sleep(ctx, pendingPollInterval) {
	}
}

func (p *pendingConnections) makeRoom() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.queue.Len() < p.capacity {
		return true
	}
	oldest := p.queue.Front().Value.(pendingConnection)
	if time.Since(oldest.acceptTime) < minPendingDuration {
		return false
	}
	p.queue.Remove(p.queue.Front())
	oldest.conn.Close()
	return true
}
