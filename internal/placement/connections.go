package placement

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/keepalive"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

// maxResponseBytes holds the replica list of a node with a million replicas.
const maxResponseBytes = 512 << 20

const reconnectTimeout = 500 * time.Millisecond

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
	channel, err := grpc.NewClient("passthrough:///"+address, p.options...)
	if err != nil {
		return nil, api.Refusedf(api.Code_CODE_UNAVAILABLE, "connect to %q: %v", address, err)
	}
	p.channels[address] = channel
	return channel, nil
}

func (p *connectionPool) getPeer(address string) (metapb.PeerClient, error) {
	channel, err := p.getChannel(address)
	if err != nil {
		return nil, err
	}
	return metapb.NewPeerClient(channel), nil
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

func (p *connectionPool) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, channel := range p.channels {
		_ = channel.Close() // fails only if already closed
	}
	p.channels = nil
}
