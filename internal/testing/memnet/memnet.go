// Package memnet is an in-memory network with partitions, delay, link capacity
// and connection resets. It blocks only on channels and timers, so a network
// that is created inside a testing/synctest bubble runs on virtual time.
//
// A host is named by its listen address. Like TCP, a connection is reliable and
// ordered: a partition holds its bytes back until it heals.
package memnet

import (
	"context"
	"fmt"
	"net"
	"sync"
	"syscall"
	"time"
)

// backlogSize is the number of connections that wait for Accept before Dial is refused.
const backlogSize = 1024

type route struct {
	from, to string
}

// uplink is a host's outgoing link: one FIFO queue for all its connections.
type uplink struct {
	bytesPerSecond int64
	idleTime       time.Time
}

// Network connects hosts. Its methods are safe for concurrent use.
type Network struct {
	mu        sync.Mutex
	listeners map[string]*listener
	// conns holds every end of a connection that is not closed, oldest first.
	conns   []*conn
	blocked map[route]bool
	uplinks map[string]*uplink
	delay   time.Duration
	// hostDelays holds what each host adds to delay.
	hostDelays map[string]time.Duration
	// healed is closed and replaced when partitions end.
	healed chan struct{}
}

// New returns a network without delay, capacity limits or partitions.
func New() *Network {
	return &Network{
		listeners:  map[string]*listener{},
		blocked:    map[route]bool{},
		uplinks:    map[string]*uplink{},
		hostDelays: map[string]time.Duration{},
		healed:     make(chan struct{}),
	}
}

// Listen accepts the connections to address until the listener is closed.
func (n *Network) Listen(address string) (net.Listener, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.listeners[address] != nil {
		return nil, fmt.Errorf("listen on %s: %w", address, syscall.EADDRINUSE)
	}
	l := &listener{network: n, address: address, backlog: make(chan *conn, backlogSize), closed: make(chan struct{})}
	n.listeners[address] = l
	return l, nil
}

// NewDialer returns the dial function of host from.
func (n *Network) NewDialer(from string) func(ctx context.Context, address string) (net.Conn, error) {
	return func(ctx context.Context, address string) (net.Conn, error) { return n.Dial(ctx, from, address) }
}

// Dial connects host from to host to in one round trip. It waits while either direction is partitioned.
func (n *Network) Dial(ctx context.Context, from, to string) (net.Conn, error) {
	for _, leg := range []route{{from, to}, {to, from}} {
		if err := n.crossRoute(ctx, leg); err != nil {
			return nil, fmt.Errorf("dial %s: %w", to, err)
		}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	l := n.listeners[to]
	if l == nil || len(l.backlog) == backlogSize {
		return nil, fmt.Errorf("dial %s: %w", to, syscall.ECONNREFUSED)
	}
	forward, backward := newPipe(n, route{from, to}), newPipe(n, route{to, from})
	client, server := &conn{input: backward, output: forward}, &conn{input: forward, output: backward}
	n.conns = append(n.conns, client, server)
	l.backlog <- server
	return client, nil
}

// crossRoute waits as long as one packet takes on r.
func (n *Network) crossRoute(ctx context.Context, r route) error {
	for healed := n.getPartition(r); healed != nil; healed = n.getPartition(r) {
		select {
		case <-healed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	// Expired channel timers can crash the race detector in a bubble (golang/go#78156).
	delay := time.Until(n.scheduleDelivery(r.from, 0))
	if delay <= 0 {
		return nil
	}
	select {
	case <-time.After(delay):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Partition blocks both directions between hosts a and b.
func (n *Network) Partition(a, b string) {
	n.PartitionOneWay(a, b)
	n.PartitionOneWay(b, a)
}

// PartitionOneWay blocks what host from sends to host to.
func (n *Network) PartitionOneWay(from, to string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.blocked[route{from, to}] = true
}

// Heal ends all partitions.
func (n *Network) Heal() {
	n.mu.Lock()
	defer n.mu.Unlock()
	clear(n.blocked)
	close(n.healed)
	n.healed = make(chan struct{})
}

// SetDelay sets the one-way delay of all later writes.
func (n *Network) SetDelay(delay time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.delay = delay
}

// SetHostDelay sets the additional delay of all that host writes later.
func (n *Network) SetHostDelay(host string, delay time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.hostDelays[host] = delay
}

// SetBandwidth limits what host sends on all its connections together. Zero removes the limit.
func (n *Network) SetBandwidth(host string, bytesPerSecond int64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.uplinks[host] = &uplink{bytesPerSecond: bytesPerSecond}
}

// Reset fails both ends of every connection between hosts a and b, and drops their undelivered bytes.
func (n *Network) Reset(a, b string) {
	n.resetMatching(func(r route) bool { return r == route{a, b} || r == route{b, a} })
}

// ResetHost is Reset for all connections of host.
func (n *Network) ResetHost(host string) {
	n.resetMatching(func(r route) bool { return r.from == host || r.to == host })
}

func (n *Network) resetMatching(matches func(route) bool) {
	var pipes []*pipe
	n.mu.Lock()
	for _, c := range n.conns {
		if matches(c.output.route) {
			pipes = append(pipes, c.input, c.output)
		}
	}
	n.mu.Unlock()
	for _, p := range pipes {
		p.update(func() { p.isReset, p.segments = true, nil })
	}
}

// CountConns returns the number of connection ends that host has not closed.
func (n *Network) CountConns(host string) int {
	n.mu.Lock()
	defer n.mu.Unlock()
	count := 0
	for _, c := range n.conns {
		if c.output.route.from == host {
			count++
		}
	}
	return count
}

// getPartition returns nil if r is open, and otherwise a channel that is closed when it may be.
func (n *Network) getPartition(r route) <-chan struct{} {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.blocked[r] {
		return n.healed
	}
	return nil
}

// scheduleDelivery queues sizeBytes on host's uplink and returns when they arrive.
func (n *Network) scheduleDelivery(host string, sizeBytes int) time.Time {
	n.mu.Lock()
	defer n.mu.Unlock()
	now, link, delay := time.Now(), n.uplinks[host], n.delay+n.hostDelays[host]
	if link == nil || link.bytesPerSecond == 0 {
		return now.Add(delay)
	}
	if link.idleTime.Before(now) {
		link.idleTime = now
	}
	link.idleTime = link.idleTime.Add(time.Duration(int64(sizeBytes) * int64(time.Second) / link.bytesPerSecond))
	return link.idleTime.Add(delay)
}

// getSegmentBytes keeps a slow uplink from being silent for over 100 ms while it sends.
func (n *Network) getSegmentBytes(host string) int {
	n.mu.Lock()
	defer n.mu.Unlock()
	if link := n.uplinks[host]; link != nil && link.bytesPerSecond > 0 {
		return int(min(max(link.bytesPerSecond/10, 1), maxSegmentBytes))
	}
	return maxSegmentBytes
}

type hostAddress string

func (hostAddress) Network() string  { return "memnet" }
func (a hostAddress) String() string { return string(a) }

type listener struct {
	network *Network
	address string
	backlog chan *conn
	closed  chan struct{}
}

func (l *listener) Addr() net.Addr { return hostAddress(l.address) }

func (l *listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.backlog:
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

// Close also closes the connections that were not accepted.
func (l *listener) Close() error {
	l.network.mu.Lock()
	if l.network.listeners[l.address] == l {
		delete(l.network.listeners, l.address)
		close(l.closed)
	}
	l.network.mu.Unlock()
	for {
		select {
		case c := <-l.backlog:
			_ = c.Close()
		default:
			return nil
		}
	}
}
