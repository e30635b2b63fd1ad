// Package client is the Go client of sidelog.
//
// A [Client] holds the connections and routes; a [Group] appends to and reads
// from one log. Both are safe for concurrent use.
//
// Every call finds the right node and retries, without duplicating a write,
// until it succeeds, is refused for a definite reason, or its context ends. Under
// overload, a call that cannot meet its deadline is refused with CODE_OVERLOADED.
// Every error wraps an [api.Error]: use [api.GetCode] and [api.AsError]. A
// failed write whose outcome is refused is not in the log and never will be;
// one whose outcome is unknown may be.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/dial"
	"github.com/milvale/sidelog/internal/peer/pacing"
	"github.com/milvale/sidelog/internal/wakeup"
)

// DefaultMaxBufferedBytes is the default of Config.MaxBufferedBytes.
const DefaultMaxBufferedBytes = 64 << 20

// Config configures a Client.
type Config struct {
	// Addresses lists one or more nodes as HOST:PORT. The client discovers the others.
	Addresses []string
	// LocalAddress, if set, is the HOST:PORT of the node on this machine, which Group.LinkRecord asks for links.
	// Subscriptions, downloads and follower reads prefer that node, and then the nodes in Zone.
	LocalAddress string
	// Zone, if set, is the client's zone, as in `serve --zone`. The default is that of the node at LocalAddress.
	Zone string
	// ClusterID, if nonzero, is the only cluster that the client talks to; see
	// api.ParseClusterID. Otherwise it is the one that Addresses name at first contact.
	ClusterID uint64
	// TLS is nil for plain TCP.
	TLS *tls.Config
	// GetTLS, if set, replaces TLS and is called for every new connection, so that it can follow a change of the CA.
	GetTLS func() *tls.Config
	// LookupHost, if set, resolves the nodes' host names to IP addresses instead of net.DefaultResolver.
	LookupHost func(ctx context.Context, host string) ([]string, error)
	// MaxBufferedBytes bounds the appends that have no result yet. An append blocks
	// while its group has its share: 3/8 of the limit, or less while others use it.
	// Appends of 32 KiB or more have half of the limit and half of that share.
	MaxBufferedBytes int64
	// Dial, if set, opens every socket to a HOST:PORT, and LookupHost is not used.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// DialOptions are added to those of every gRPC connection. With grpc.WithContextDialer
	// instead of Dial, uploads and downloads have no payload connections, and take more CPU time.
	DialOptions []grpc.DialOption
}

// Client is a connection to one cluster. Share one Client within a process:
// it batches the appends of all its groups.
type Client struct {
	config Config
	// lifetime ends with Close.
	lifetime context.Context
	cancel   context.CancelFunc
	seeds    []*node
	dialer   dial.Dialer
	link     *pacing.Link
	budget   *budget
	// bulkBudget limits the bulk appends in budget.
	bulkBudget *budget
	pacer      wakeup.Pacer
	sweeper    sweeper
	resolver   resolver
	groups     groupCache
	// probeSlots bounds the concurrent leader probes.
	probeSlots chan struct{}
	clusterID  atomic.Uint64
	discovery  singleflight.Group

	mutex sync.RWMutex
	nodes map[string]*node
}

// New returns a client. It connects to a node when a call first needs it.
func New(config Config) (*Client, error) {
	if len(config.Addresses) == 0 {
		return nil, api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "Config.Addresses is empty: expected at least one HOST:PORT")
	}
	for _, address := range config.Addresses {
		if err := validateAddress(address); err != nil {
			return nil, err
		}
	}
	if err := validateAddress(config.LocalAddress); err != nil && config.LocalAddress != "" {
		return nil, err
	}
	if config.MaxBufferedBytes < 0 {
		return nil, api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "Config.MaxBufferedBytes is negative: %d", config.MaxBufferedBytes)
	}
	c := &Client{
		config:     config,
		budget:     newBudget(cmp.Or(config.MaxBufferedBytes, DefaultMaxBufferedBytes)),
		link:       pacing.NewClientLink(),
		probeSlots: make(chan struct{}, maxConcurrentProbes),
		nodes:      make(map[string]*node),
	}
	c.bulkBudget = newBudget(c.budget.limitBytes/2 + 1)
	c.lifetime, c.cancel = context.WithCancel(context.Background())
	c.resolver.client, c.dialer.LookupHost = c, config.LookupHost
	if config.Dial == nil {
		c.config.Dial = func(ctx context.Context, address string) (net.Conn, error) { return c.dialer.Dial(ctx, address, nil) }
	}
	c.clusterID.Store(config.ClusterID)
	c.seeds = c.getNodes(config.Addresses)
	return c, nil
}

// Close fails every pending call with ErrClosed and closes the connections. It
// returns after the callbacks of pending asynchronous appends have run, so a
// callback must not call it.
func (c *Client) Close() error {
	c.cancel()
	for _, node := range c.listNodes() {
		node.close()
	}
	c.budget.waitUntilEmpty()
	return nil
}

func (c *Client) isClosed() bool { return c.lifetime.Err() != nil }

func validateAddress(address string) error {
	if _, port, err := net.SplitHostPort(address); err != nil || port == "" {
		return api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "invalid node address %q: expected HOST:PORT", address)
	}
	return nil
}

// getNode returns the one node object of address.
func (c *Client) getNode(address string) *node {
	c.mutex.RLock()
	found := c.nodes[address]
	c.mutex.RUnlock()
	if found != nil {
		return found
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.nodes[address] == nil {
		c.nodes[address] = newNode(c, address)
	}
	return c.nodes[address]
}

// getNodes skips empty addresses, which stand for stores that the sender cannot name.
func (c *Client) getNodes(addresses []string) []*node {
	nodes := make([]*node, 0, len(addresses))
	for _, address := range addresses {
		if address != "" {
			nodes = append(nodes, c.getNode(address))
		}
	}
	return nodes
}

func (c *Client) listNodes() []*node {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	nodes := make([]*node, 0, len(c.nodes))
	for _, node := range c.nodes {
		nodes = append(nodes, node)
	}
	return nodes
}
