// Package faultnet cuts and delays the links between the nodes of a local cluster.
package faultnet

// Every node advertises the address of a proxy, so all traffic between nodes
// passes through one. A blocked direction holds its bytes and its end of stream,
// as TCP does across a partition, and delivers them late when it is unblocked.
//
// The peer protocol names the dialer in its first message. Placement's connections
// and forwarded requests do not, so they are blocked only while all of the
// accepting node's links are blocked in that direction.

import (
	"bytes"
	"context"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/peer/transport"
	"github.com/milvale/sidelog/internal/tools/devcluster"
	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	unknownNode      = -1
	maxHelloBytes    = 4 << 10
	proxyBufferBytes = 64 << 10
	// maxChunksInFlight lets a delayed direction carry several chunks per Delay, as a TCP window does.
	maxChunksInFlight = 32
)

// Link is one direction between two nodes, by index.
type Link struct{ From, To int }

// Network holds the proxies of one cluster.
type Network struct {
	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	mutex sync.Mutex
	// changed is signaled when a link is unblocked or ctx ends.
	changed *sync.Cond
	// proxyAddresses, listenAddresses and listeners are indexed by node.
	proxyAddresses, listenAddresses []string
	listeners                       []net.Listener
	// blockCounts lets concurrent faults block the same link.
	blockCounts map[Link]int
	// holdEnds holds, by node, the time before which a connection must have been opened for HoldConnections to affect it.
	holdEnds map[int]time.Time
	// slowLinks maps a node's index to its *SlowLink.
	slowLinks sync.Map
}

// New returns a Network without proxies.
func New() *Network {
	n := &Network{blockCounts: map[Link]int{}, holdEnds: map[int]time.Time{}}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.changed = sync.NewCond(&n.mutex)
	return n
}

// Close ends all proxies and their connections.
func (n *Network) Close() {
	n.mutex.Lock()
	n.cancel()
	n.changed.Broadcast()
	n.mutex.Unlock()
	n.tasks.Wait()
}

// AddProxy implements devcluster.Config.ConfigureNode.
func (n *Network) AddProxy(index int, listenAddress string) (devcluster.NodeOptions, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return devcluster.NodeOptions{}, err
	}
	context.AfterFunc(n.ctx, func() { _ = listener.Close() })
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.proxyAddresses = append(n.proxyAddresses, listener.Addr().String())
	n.listenAddresses, n.listeners = append(n.listenAddresses, listenAddress), append(n.listeners, listener)
	n.tasks.Go(func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			n.tasks.Go(func() { n.serveConn(conn, index, listenAddress) })
		}
	})
	return devcluster.NodeOptions{Advertise: listener.Addr().String()}, nil
}

// GetAddresses returns the proxy address of each node.
func (n *Network) GetAddresses() []string {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Clone(n.proxyAddresses)
}

// DialDirectly bypasses the proxies, so that clients reach both sides of a partition.
func (n *Network) DialDirectly(ctx context.Context, address string) (net.Conn, error) {
	n.mutex.Lock()
	if index := slices.Index(n.proxyAddresses, address); index >= 0 {
		address = n.listenAddresses[index]
	}
	n.mutex.Unlock()
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

// BlockLinks blocks links until unblock is called.
func (n *Network) BlockLinks(links []Link) (unblock func()) {
	addCount := func(delta int) {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		for _, l := range links {
			n.blockCounts[l] += delta
		}
		n.changed.Broadcast()
	}
	addCount(1)
	return func() { addCount(-1) }
}

// isBlocked requires n.mutex.
func (n *Network) isBlocked(l Link) bool {
	if l.From != unknownNode && l.To != unknownNode {
		return n.blockCounts[l] > 0
	}
	blockedCount := 0
	for other, count := range n.blockCounts {
		if count > 0 && (other.From == l.From || other.To == l.To) {
			blockedCount++
		}
	}
	return blockedCount == len(n.proxyAddresses)-1
}

func (n *Network) waitUntilUnblocked(l Link) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for n.isBlocked(l) && n.ctx.Err() == nil {
		n.changed.Wait()
	}
}

// identifyDialer returns the index of the node that opened a connection, or unknownNode.
func (n *Network) identifyDialer(reader io.Reader) (int, error) {
	var magic [len(transport.Magic)]byte
	if _, err := io.ReadFull(reader, magic[:]); err != nil || string(magic[:]) != transport.Magic {
		return unknownNode, err
	}
	hello := &pb.PeerHello{}
	err := transport.ReadMessage(reader, hello, maxHelloBytes)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Index(n.proxyAddresses, hello.Address), err
}

func (n *Network) serveConn(dialer net.Conn, acceptorIndex int, acceptorAddress string) {
	defer dialer.Close()
	defer context.AfterFunc(n.ctx, func() { _ = dialer.Close() })()
	var consumed bytes.Buffer
	dialerIndex, err := n.identifyDialer(io.TeeReader(dialer, &consumed))
	if err != nil {
		return
	}
	outbound := Link{dialerIndex, acceptorIndex}
	n.waitUntilUnblocked(outbound)
	acceptor, err := new(net.Dialer).DialContext(n.ctx, "tcp", acceptorAddress)
	if err != nil {
		return
	}
	defer acceptor.Close()
	defer context.AfterFunc(n.ctx, func() { _ = acceptor.Close() })()
	source := io.MultiReader(&consumed, dialer)
	if dialerIndex == unknownNode {
		source = &holdableReader{source, n, acceptorIndex, time.Now()}
	}
	var directions sync.WaitGroup
	directions.Go(func() { n.forwardStream(acceptor, source, outbound) })
	n.forwardStream(dialer, acceptor, Link{acceptorIndex, dialerIndex})
	directions.Wait()
}

// forwardStream closes destination when source ends, which also ends the opposite direction.
func (n *Network) forwardStream(destination net.Conn, source io.Reader, l Link) {
	defer destination.Close()
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	chunks := make(chan chunk, maxChunksInFlight)
	n.tasks.Go(func() { n.readChunks(ctx, source, l, chunks) })
	for c := range chunks {
		if wait := time.Until(c.arrivalTime); wait > 0 {
			wakeup.Sleep(ctx, wait)
		}
		n.waitUntilUnblocked(l)
		if _, err := destination.Write(c.data); err != nil {
			return
		}
	}
}

// chunk is the result of one read. The last one of a stream may be empty.
type chunk struct {
	data        []byte
	arrivalTime time.Time
}

func (n *Network) readChunks(ctx context.Context, source io.Reader, l Link, chunks chan<- chunk) {
	defer close(chunks)
	buffer := make([]byte, proxyBufferBytes)
	for isOpen := true; isOpen; {
		byteCount, err := source.Read(buffer)
		c := chunk{bytes.Clone(buffer[:byteCount]), time.Now()}
		for _, index := range []int{l.From, l.To} {
			if slow, ok := n.slowLinks.Load(index); ok {
				c.arrivalTime = c.arrivalTime.Add(slow.(*SlowLink).scheduleChunk(byteCount))
			}
		}
		select {
		case chunks <- c:
			isOpen = err == nil
		case <-ctx.Done():
			return
		}
	}
}
