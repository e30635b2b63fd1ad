package server

import (
	"cmp"
	"container/list"
	"context"
	"net"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/wakeup"
)

// A connection beyond the limit is still accepted. It answers ordinary requests
// with the refusal, and serves the control methods, which operators need most when
// clients occupy the node. It is closed soon after its last control call (I8).

const (
	// connectionBytes covers the goroutines of a connection, and its TLS buffers or HTTP headers.
	connectionBytes = 80 << 10
	// plaintextGRPCConnectionBytes is less, because such a connection borrows its buffers.
	plaintextGRPCConnectionBytes = 32 << 10
	// overflowIdleTimeout is long enough to receive a refusal or a health check's response.
	overflowIdleTimeout = 2 * time.Second
	// After maxOverflowLifetime, further control calls do not keep a connection open.
	maxOverflowLifetime = 30 * time.Second
	// maxOverflowConnections limits the connections that have left server.pending for a control call.
	maxOverflowConnections = 128
)

func isControlMethod(method string) bool {
	switch method {
	case api.Log_Execute_FullMethodName, api.Log_GetGroup_FullMethodName, grpc_health_v1.Health_Check_FullMethodName:
		return true
	default:
		return strings.HasPrefix(method, clusterMethodPrefix)
	}
}

var clusterMethodPrefix = "/" + api.Cluster_ServiceDesc.ServiceName + "/"

// isControlRoute takes a pattern of newRouter. Every route that moves no records is a control route.
func isControlRoute(pattern string) bool { return !strings.Contains(pattern, "/records") }

// admitConnection counts caller against its limits, and sets its release or else its overflow. Anonymous
// callers take no slot, so they cannot lock out clients, and nodes' gRPC connections have their own, so clients cannot lock out placement.
func (s *server) admitConnection(caller *session) {
	if !caller.identity.IsAnonymous() {
		var err error
		if caller.release, err = s.acquireConnection(caller); err == nil {
			caller.removePending()
			return
		}
		caller.refusal, caller.isOverLimit = cmp.Or(caller.refusal, err), caller.refusal == nil
	}
	overflow := &overflowConnection{caller: caller, limit: s.limits.overflowConnections, acceptTime: time.Now()}
	caller.overflow, caller.release = overflow, overflow.releaseSlot
	time.AfterFunc(overflowIdleTimeout, overflow.closeIfIdle)
}

func (s *server) acquireConnection(caller *session) (release func(), err error) {
	limit, pool, sizeBytes := s.limits.connections, s.clientMemory.connections, int64(connectionBytes)
	if s.credentials == nil && caller.isGRPC {
		sizeBytes = plaintextGRPCConnectionBytes
	}
	// A node opens an HTTP connection for each request that it forwards, so clients decide how many of those there are.
	if s.credentials != nil && caller.identity.IsNode() && caller.isGRPC {
		return s.limits.peerConnections.release, s.limits.peerConnections.acquire()
	}
	if err := limit.acquire(); err != nil {
		return nil, err
	}
	if err := pool.AcquireNow(sizeBytes); err != nil {
		limit.release()
		return nil, s.clientMemory.convertShortage(err)
	}
	return func() {
		pool.Release(sizeBytes)
		limit.release()
	}, nil
}

// overflowConnection is the lifetime of a connection that is anonymous or beyond the limit.
type overflowConnection struct {
	caller     *session
	limit      *slotLimit
	acceptTime time.Time

	mutex sync.Mutex
	// hasNewCall means that a control call has begun since closeIfIdle last ran.
	hasSlot, hasNewCall, hasEnded bool
}

// extendLifetime takes the connection out of server.pending, where newer ones would displace it. It ignores a nil receiver.
func (o *overflowConnection) extendLifetime() {
	if o == nil || !o.caller.isOverLimit {
		return
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.hasNewCall = true
	if !o.hasSlot && !o.hasEnded && o.limit.acquire() == nil {
		o.hasSlot = true
		o.caller.removePending()
	}
}

func (o *overflowConnection) closeIfIdle() {
	o.caller.mutex.Lock()
	hasCalls := len(o.caller.calls) > 0
	o.caller.mutex.Unlock()
	o.mutex.Lock()
	isInUse := o.hasNewCall || hasCalls && o.caller.isOverLimit
	o.hasNewCall = false
	o.mutex.Unlock()
	if isInUse && time.Since(o.acceptTime) < maxOverflowLifetime {
		time.AfterFunc(overflowIdleTimeout, o.closeIfIdle)
	} else {
		o.caller.Close()
	}
}

func (o *overflowConnection) releaseSlot() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.hasEnded = true; o.hasSlot {
		o.limit.release()
	}
}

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
