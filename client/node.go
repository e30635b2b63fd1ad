package client

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	grpcbackoff "google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/api/codec"
)

const (
	// pingInterval is the silence after which a node that a call waits for is pinged.
	pingInterval = 200 * time.Millisecond
	// pingTimeout is the further silence after which the node is suspected.
	pingTimeout = 700 * time.Millisecond

	maxResponseBytes      = 128 << 20
	streamWindowBytes     = 4 << 20
	connectionWindowBytes = 32 << 20
	socketBufferBytes     = 256 << 10
)

// A node has one connection for each kind of traffic, so that a small write
// never queues behind a payload in a socket buffer.
const (
	// controlConnection carries small appends, commands, probes and pings.
	controlConnection = iota
	// readConnection carries pages and subscriptions.
	readConnection
	// bulkAppendConnection carries large inline appends.
	bulkAppendConnection
	// transferConnection carries uploads and downloads, apart from the data on their payload connections.
	transferConnection

	connectionCount
)

// node holds the connections to one address and tracks whether it answers.
// Nodes are pinged on demand only, so an idle client sends nothing.
type node struct {
	client               *Client
	address              string
	appends, bulkAppends appendStream
	reads                readLimit
	location             location
	payloads             payloadPool

	mutex       sync.Mutex
	connections [connectionCount]*grpc.ClientConn
	// remotes holds the remote address of each connection's latest socket.
	remotes [connectionCount]net.Addr
	// sockets holds those sockets.
	sockets [connectionCount]net.Conn
	// receivedBytes holds the count of each connection's countingConn.
	receivedBytes [connectionCount]atomic.Int64

	// answerTime and pingTime are in nanoseconds since creationTime.
	creationTime time.Time
	answerTime   atomic.Int64
	pingTime     atomic.Int64
	isPinging    atomic.Bool
	// failedPingCount counts the pings since the last answer. The node is suspected if it is positive.
	failedPingCount atomic.Int64
	// hasLinkTimedOut is set from the timeout of a link on this node until the next link succeeds.
	hasLinkTimedOut atomic.Bool
	// hasFastUploads belongs to uploadRate.
	hasFastUploads atomic.Bool
	// leadershipLossTime is readClock() at the last recordLeadershipLoss, or 0.
	leadershipLossTime atomic.Int64
	// isAdvertised is set once a route has named address. Until then it may be an alias of any node.
	isAdvertised atomic.Bool
	// foreignRefusal is set while a node of another cluster answers at address.
	foreignRefusal atomic.Pointer[api.Error]
	// rejection is set while either end rejects the other's certificate.
	rejection atomic.Pointer[api.Error]
}

func newNode(client *Client, address string) *node {
	n := &node{client: client, address: address, creationTime: time.Now()}
	n.answerTime.Store(-int64(pingInterval))
	n.pingTime.Store(-int64(pingInterval))
	n.location.initialize()
	n.reads.slots = make(chan struct{}, readSlotCount)
	n.appends.node, n.appends.connectionIndex = n, controlConnection
	n.bulkAppends.node, n.bulkAppends.connectionIndex, n.bulkAppends.baseRequestID = n, bulkAppendConnection, firstBulkRequestID
	return n
}

// getConnection returns the connection with that index, which dials on first use.
func (n *node) getConnection(index int) (*grpc.ClientConn, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if err := n.client.checkContext(context.Background(), nil); err != nil {
		return nil, err
	}
	if n.connections[index] == nil {
		options := append(n.buildDialOptions(index),
			grpc.WithChainUnaryInterceptor(n.interceptCall), grpc.WithChainStreamInterceptor(n.interceptStream))
		connection, err := grpc.NewClient("passthrough:///"+n.address, options...)
		if err != nil {
			return nil, newLocalError(api.Code_CODE_INVALID_ARGUMENT, err, "connect to %q", n.address)
		}
		n.connections[index] = connection
	}
	return n.connections[index], nil
}

func (n *node) buildDialOptions(index int) []grpc.DialOption {
	return slices.Concat(codec.DialOptions(), []grpc.DialOption{
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return n.dialSocket(ctx, index) }),
		grpc.WithTransportCredentials(n.newCredentials()),
		grpc.WithNoProxy(),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxResponseBytes)),
		grpc.WithStaticStreamWindowSize(streamWindowBytes),
		grpc.WithStaticConnWindowSize(connectionWindowBytes),
		grpc.WithWriteBufferSize(socketBufferBytes),
		grpc.WithReadBufferSize(socketBufferBytes),
		// An idle connection is closed, which also stops redialing a removed node.
		grpc.WithIdleTimeout(time.Minute),
		// After a long partition a new connection works sooner than TCP retransmits.
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: 10 * time.Second}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           grpcbackoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 400 * time.Millisecond},
			MinConnectTimeout: 3 * time.Second,
		}),
	}, n.client.config.DialOptions)
}

func (n *node) close() {
	n.payloads.close()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, connection := range n.connections {
		if connection != nil {
			_ = connection.Close() // It fails only if the connection is already closed.
		}
	}
}

func (n *node) readClock() int64 { return int64(time.Since(n.creationTime)) }

func (n *node) isSuspected() bool { return n.failedPingCount.Load() > 0 }

// recordAnswer notes that a message arrived from the node.
func (n *node) recordAnswer() {
	n.answerTime.Store(n.readClock())
	if n.isSuspected() {
		n.foreignRefusal.Store(nil)
		n.failedPingCount.Store(0)
	}
}

// checkUsable reports whether a new attempt may go to the node. It pings a
// suspected node, so that the suspicion ends once the node is back.
func (n *node) checkUsable() bool { return !n.isSuspected() || n.checkLiveness() }

// checkLiveness starts a ping if the node has been silent, and reports whether
// the node is unsuspected so far. It does not block.
func (n *node) checkLiveness() bool {
	now := n.readClock()
	isDue := now-max(n.answerTime.Load(), n.pingTime.Load()) >= int64(pingInterval)
	if isDue && n.isPinging.CompareAndSwap(false, true) {
		n.pingTime.Store(now)
		go n.ping(now)
	}
	return !n.isSuspected()
}

func (n *node) ping(startTime int64) {
	defer n.isPinging.Store(false)
	connection, err := n.getConnection(controlConnection)
	if err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(n.client.lifetime, pingTimeout)
	defer cancel()
	_, err = grpc_health_v1.NewHealthClient(connection).Check(ctx, &grpc_health_v1.HealthCheckRequest{Service: api.Log_ServiceDesc.ServiceName})
	switch status.Code(err) {
	case codes.Unavailable, codes.DeadlineExceeded, codes.Canceled:
		if n.answerTime.Load() < startTime {
			n.failedPingCount.Add(1)
			n.recordLeadershipLoss()
			n.recheckConnections()
		}
		if !isFromForeignNode(err) {
			n.foreignRefusal.Store(nil)
		}
	default:
		n.recordAnswer()
	}
}

// chooseUsable returns the first usable node from startIndex on, wrapping
// around, or the node at startIndex if none is usable.
func chooseUsable(nodes []*node, startIndex int) *node {
	for i := range nodes {
		if candidate := nodes[(startIndex+i)%len(nodes)]; candidate.checkUsable() {
			return candidate
		}
	}
	return nodes[startIndex%len(nodes)]
}
