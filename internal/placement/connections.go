package placement

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/dial"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

// maxResponseBytes holds the replica list of a node with a million replicas.
const maxResponseBytes = 512 << 20

const (
	reconnectTimeout = 500 * time.Millisecond
	// targetPrefix leaves the resolution of names to the dialer.
	targetPrefix = "passthrough:///"
)

// connectionPool keeps one gRPC channel per address. A channel closes its
// connection when idle, so a node normally holds one: to the meta leader.
type connectionPool struct {
	options []grpc.DialOption

	mu       sync.Mutex
	channels map[string]*grpc.ClientConn // nil once closed
}

func newConnectionPool(options []grpc.DialOption) *connectionPool {
	defaults := []grpc.DialOption{
		grpc.WithNoProxy(),
		grpc.WithChainUnaryInterceptor(recheckAfterCall),
		grpc.WithIdleTimeout(15 * time.Second),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: 5 * time.Second}),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxResponseBytes)),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 20 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 500 * time.Millisecond},
			MinConnectTimeout: 3 * time.Second,
		}),
	}
	return &connectionPool{options: slices.Concat(defaults, options), channels: map[string]*grpc.ClientConn{}}
}

func (p *connectionPool) getChannel(address string) (*grpc.ClientConn, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.channels == nil {
		return nil, api.Refusedf(api.Code_CODE_UNAVAILABLE, "the node is stopping")
	}
	if channel := p.channels[address]; channel != nil {
		return channel, nil
	}
	channel, err := grpc.NewClient(targetPrefix+address, p.options...)
	if err != nil {
		return nil, api.Refusedf(api.Code_CODE_UNAVAILABLE, "connect to %q: %v", address, err)
	}
	p.channels[address] = channel
	return channel, nil
}

// recheckAfterCall is a grpc.UnaryClientInterceptor. Calls keep a connection open,
// so without it one to the wrong node would never be dialed again.
func recheckAfterCall(ctx context.Context, method string, request, response any, channel *grpc.ClientConn,
	invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	var remote peer.Peer
	options = append(slices.Clip(options), grpc.Peer(&remote))
	err := invoke(ctx, method, request, response, channel, options...)
	probe, isProbe := request.(*metapb.ProbeRequest)
	if isProbe && status.Code(err) == codes.Unavailable && remote.Addr != nil {
		// An earlier call's recheck may have closed the connection, which is no evidence that the node is down.
		err = invoke(ctx, method, request, response, channel, options...)
	}
	switch {
	case status.Code(err) == codes.Canceled:
	case api.GetCode(err) == api.Code_CODE_WRONG_CLUSTER, isProbe && (err != nil || isWrongIdentity(response.(*metapb.Identity), probe, channel)):
		recheckConnection(remote, true)
	case err != nil:
		// Other calls also fail on the right node, whereas any running node answers a probe.
		dial.Recheck(remote.Addr, func(ctx context.Context) bool {
			probe, identity := &metapb.ProbeRequest{}, &metapb.Identity{}
			return channel.Invoke(ctx, metapb.Peer_Probe_FullMethodName, probe, identity) != nil || isWrongIdentity(identity, probe, channel)
		})
	}
	return err
}

func recheckConnection(remote peer.Peer, isWrongNode bool) {
	dial.Recheck(remote.Addr, func(context.Context) bool { return isWrongNode })
}

func isWrongIdentity(identity *metapb.Identity, probe *metapb.ProbeRequest, channel *grpc.ClientConn) bool {
	isForeign := probe.ClusterId != 0 && identity.ClusterId != 0 && identity.ClusterId != probe.ClusterId
	return isForeign || targetPrefix+identity.Address != channel.Target()
}

// pooledChannel is the channel of one address. A failure to open it is the error of each call.
type pooledChannel struct {
	pool    *connectionPool
	address string
}

func (c pooledChannel) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	channel, err := c.pool.getChannel(c.address)
	if err != nil {
		return err
	}
	return channel.Invoke(ctx, method, request, response, options...)
}

func (pooledChannel) NewStream(context.Context, *grpc.StreamDesc, string, ...grpc.CallOption) (grpc.ClientStream, error) {
	return nil, errors.ErrUnsupported // Both services have only unary methods.
}

func (p *connectionPool) getPeer(address string) metapb.PeerClient {
	return metapb.NewPeerClient(pooledChannel{p, address})
}

// reconnect precedes a call whose failure counts as evidence that the node is
// down. A channel fails calls at once during its backoff, even if the node is back.
func (p *connectionPool) reconnect(ctx context.Context, address string) {
	channel, err := p.getChannel(address)
	if err != nil || channel.GetState() != connectivity.TransientFailure {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, reconnectTimeout)
	defer cancel()
	channel.ResetConnectBackoff()
	channel.WaitForStateChange(ctx, connectivity.TransientFailure)
}

// waitForConnection reports whether the channel of address is ready within probeTimeout. The handshakes continue
// afterwards, whereas a probe that times out because of them can make recheckAfterCall close the new connection.
func (p *connectionPool) waitForConnection(ctx context.Context, address string) bool {
	channel, err := p.getChannel(address)
	if err != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	for {
		state := channel.GetState()
		if state != connectivity.Idle && state != connectivity.Connecting {
			return state == connectivity.Ready
		}
		if channel.Connect(); !channel.WaitForStateChange(ctx, state) {
			return false
		}
	}
}

func (p *connectionPool) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, channel := range p.channels {
		_ = channel.Close() // fails only if already closed
	}
	p.channels = nil
}
