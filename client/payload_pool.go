package client

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/milvale/sidelog/internal/peer/pacing"
	"github.com/milvale/sidelog/internal/rpc"
)

const (
	// maxPayloadConnCount limits the payload connections to one node. Further transfers use data messages.
	maxPayloadConnCount = 32
	payloadIdleTimeout  = 20 * time.Second
	payloadDialTimeout  = 2 * time.Second
	// Calls use data messages for payloadRedialDelay after a connection has failed, and twice as long after each further
	// failure. A node may be at its limit, or behind a proxy or a firewall that passes only gRPC.
	payloadRedialDelay, maxPayloadRedialDelay = 30 * time.Second, 16 * time.Minute
)

// payloadConn is a connection of rpc/payload_connection.go. One call uses it at a time.
type payloadConn struct {
	// Conn is socket, or TLS on it.
	net.Conn
	socket         net.Conn
	flow           *pacing.Flow
	endpointID, id uint64
	// idleError passes the result of watchIdle's read to takeIdle.
	idleError chan error
}

// payloadPool holds the payload connections to one node.
type payloadPool struct {
	mutex sync.Mutex
	// idle ends with the most recently used connection, whose TCP windows are the largest.
	idle []*payloadConn
	// connCount includes the connections that are in use or being dialed.
	connCount int
	// No connection is used before redialTime, which is redialDelay after the last failure.
	redialTime  time.Time
	redialDelay time.Duration
	isClosed    bool
}

// recordFailure makes the next calls use data messages.
func (p *payloadPool) recordFailure() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch elapsed := time.Since(p.redialTime); {
	case elapsed < 0:
		return
	case elapsed > maxPayloadRedialDelay:
		p.redialDelay = payloadRedialDelay
	default:
		p.redialDelay = min(2*p.redialDelay, maxPayloadRedialDelay)
	}
	p.redialTime = time.Now().Add(p.redialDelay)
}

// takeIdle returns an unused connection, or nil. The caller must release it.
func (p *payloadPool) takeIdle() *payloadConn {
	p.mutex.Lock()
	if len(p.idle) == 0 || time.Now().Before(p.redialTime) {
		p.mutex.Unlock()
		return nil
	}
	conn := p.idle[len(p.idle)-1]
	p.idle = slices.Delete(p.idle, len(p.idle)-1, len(p.idle))
	p.mutex.Unlock()
	// A deadline fails to be set only on a closed connection, which the read reports.
	_ = conn.SetReadDeadline(time.Unix(1, 0))
	if errors.Is(<-conn.idleError, os.ErrDeadlineExceeded) && conn.SetReadDeadline(time.Time{}) == nil {
		return conn
	}
	p.release(conn, false)
	return p.takeIdle()
}

// release keeps conn for the next call if isReusable, which requires that both ends are between calls. Otherwise it closes conn.
func (p *payloadPool) release(conn *payloadConn, isReusable bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isReusable && !p.isClosed && conn.SetReadDeadline(time.Now().Add(payloadIdleTimeout)) == nil {
		p.idle = append(p.idle, conn)
		go p.watchIdle(conn)
		return
	}
	p.connCount--
	_ = conn.socket.Close() // Closing a TLS connection could wait for the node.
}

// watchIdle removes conn once it has been idle for payloadIdleTimeout or the node has closed it. takeIdle interrupts it.
func (p *payloadPool) watchIdle(conn *payloadConn) {
	_, err := conn.Read(make([]byte, 1))
	p.mutex.Lock()
	index := slices.Index(p.idle, conn)
	if index >= 0 {
		p.idle = slices.Delete(p.idle, index, index+1)
	}
	p.mutex.Unlock()
	if index >= 0 {
		p.release(conn, false)
	} else {
		conn.idleError <- err
	}
}

// close closes the idle connections, and the others when their calls end.
func (p *payloadPool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isClosed = true
	for _, conn := range p.idle {
		_ = conn.socket.Close() // watchIdle removes it.
	}
}

// acquirePayloadConn returns a connection to the process endpointID,
// or nil if the call must use data messages. The caller must release it.
func (n *node) acquirePayloadConn(ctx context.Context, endpointID uint64) *payloadConn {
	n.mutex.Lock()
	hasOwnDialer := n.sockets[transferConnection] != nil
	n.mutex.Unlock()
	// No connection may bypass a dialer in Config.DialOptions.
	if endpointID == 0 || !hasOwnDialer {
		return nil
	}
	p := &n.payloads
	for conn := p.takeIdle(); conn != nil; conn = p.takeIdle() {
		if conn.endpointID == endpointID {
			return conn
		}
		p.release(conn, false)
	}
	p.mutex.Lock()
	if p.connCount == maxPayloadConnCount || time.Now().Before(p.redialTime) {
		p.mutex.Unlock()
		return nil
	}
	p.connCount++
	p.mutex.Unlock()
	conn, err := n.dialPayloadConn(ctx, endpointID)
	if err != nil {
		// A deadline counts as a failure, because calls with short ones would otherwise all end in a dial that gets no answer.
		if !errors.Is(ctx.Err(), context.Canceled) {
			p.recordFailure()
		}
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.connCount--
	}
	return conn
}

// preparePayloadConn leaves an idle connection to the process endpointID, if it can.
func (n *node) preparePayloadConn(endpointID uint64) {
	if conn := n.acquirePayloadConn(n.client.lifetime, endpointID); conn != nil {
		n.payloads.release(conn, true)
	}
}

func (n *node) dialPayloadConn(ctx context.Context, endpointID uint64) (*payloadConn, error) {
	ctx, cancel := context.WithTimeout(ctx, payloadDialTimeout)
	defer cancel()
	socket, err := n.client.config.Dial(ctx, n.address)
	if err != nil {
		return nil, err
	}
	conn := &payloadConn{Conn: socket, socket: socket, endpointID: endpointID, idleError: make(chan error)}
	if config := n.client.config.getTLS(); config != nil {
		config = config.Clone()
		config.NextProtos = []string{rpc.PayloadProtocol}
		if config.ServerName == "" {
			config.ServerName, _, _ = net.SplitHostPort(n.address) // gRPC has connected to it.
		}
		conn.Conn = tls.Client(socket, config)
	}
	stopClosing := context.AfterFunc(ctx, func() { _ = socket.Close() })
	if conn.id, err = rpc.OpenPayloadConnection(conn.Conn, endpointID); !stopClosing() || err != nil {
		return nil, errors.Join(err, ctx.Err(), socket.Close())
	}
	conn.flow = n.client.link.NewFlow(socket)
	return conn, nil
}
