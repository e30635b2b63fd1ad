package memnet

import (
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/milvale/sidelog/internal/peer/pacing"
)

const (
	// bufferBytes is what a connection holds in each direction before Write blocks, as Linux's default send buffer does.
	bufferBytes = 4 << 20
	// maxSegmentBytes is the unit in which connections share an uplink.
	maxSegmentBytes = 64 << 10
)

type segment struct {
	data         []byte
	deliveryTime time.Time
}

// pipe is one direction of a connection.
type pipe struct {
	network *Network
	route   route

	mu sync.Mutex
	// changed is closed and replaced after every change to the fields below.
	changed                                 chan struct{}
	segments                                []segment
	bufferedBytes                           int
	consumedBytes                           uint64
	isReaderClosed, isWriterClosed, isReset bool
	readDeadline, writeDeadline             time.Time
}

func newPipe(network *Network, r route) *pipe {
	return &pipe{network: network, route: r, changed: make(chan struct{})}
}

func (p *pipe) update(change func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	change()
	p.broadcast()
}

func (p *pipe) broadcast() {
	close(p.changed)
	p.changed = make(chan struct{})
}

// wait releases p.mu until the pipe changes, healed is closed, or one of the non-zero wakeTimes has come.
func (p *pipe) wait(healed <-chan struct{}, wakeTimes ...time.Time) {
	changed := p.changed
	p.mu.Unlock()
	defer p.mu.Lock()
	var timeout <-chan time.Time
	if wakeTimes = slices.DeleteFunc(wakeTimes, time.Time.IsZero); len(wakeTimes) > 0 {
		timeout = time.After(time.Until(slices.MinFunc(wakeTimes, time.Time.Compare)))
	}
	select {
	case <-changed:
	case <-healed:
	case <-timeout:
	}
}

func hasCome(instant time.Time) bool { return !instant.IsZero() && !time.Now().Before(instant) }

func (p *pipe) read(buffer []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for {
		switch healed := p.network.getPartition(p.route); {
		case p.isReaderClosed:
			return 0, net.ErrClosed
		case p.isReset:
			return 0, syscall.ECONNRESET
		case hasCome(p.readDeadline):
			return 0, os.ErrDeadlineExceeded
		case healed != nil:
			p.wait(healed, p.readDeadline)
		case len(p.segments) == 0 && p.isWriterClosed:
			return 0, io.EOF
		case len(p.segments) == 0:
			p.wait(nil, p.readDeadline)
		case !hasCome(p.segments[0].deliveryTime):
			p.wait(nil, p.readDeadline, p.segments[0].deliveryTime)
		default:
			return p.consumeSegment(buffer), nil
		}
	}
}

func (p *pipe) consumeSegment(buffer []byte) int {
	first := &p.segments[0]
	readBytes := copy(buffer, first.data)
	if first.data = first.data[readBytes:]; len(first.data) == 0 {
		first.data, p.segments = nil, p.segments[1:]
	}
	p.bufferedBytes -= readBytes
	p.consumedBytes += uint64(readBytes)
	p.broadcast()
	return readBytes
}

func (p *pipe) write(data []byte) (writtenBytes int, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for writtenBytes < len(data) {
		switch healed := p.network.getPartition(route{from: p.route.to, to: p.route.from}); {
		case p.isWriterClosed:
			return writtenBytes, net.ErrClosed
		case p.isReset, p.isReaderClosed && healed == nil:
			return writtenBytes, syscall.ECONNRESET
		case hasCome(p.writeDeadline):
			return writtenBytes, os.ErrDeadlineExceeded
		case p.bufferedBytes >= bufferBytes:
			p.wait(healed, p.writeDeadline)
		default:
			piece := slices.Clone(data[writtenBytes:min(len(data), writtenBytes+p.network.getSegmentBytes(p.route.from))])
			p.segments = append(p.segments, segment{data: piece, deliveryTime: p.network.scheduleDelivery(p.route.from, len(piece))})
			p.bufferedBytes += len(piece)
			writtenBytes += len(piece)
			p.broadcast()
		}
	}
	return writtenBytes, nil
}

// conn is one end of a connection.
type conn struct {
	input, output *pipe
}

func (c *conn) Read(buffer []byte) (int, error) { return c.input.read(buffer) }
func (c *conn) Write(data []byte) (int, error)  { return c.output.write(data) }
func (c *conn) LocalAddr() net.Addr             { return hostAddress(c.output.route.from) }
func (c *conn) RemoteAddr() net.Addr            { return hostAddress(c.output.route.to) }

// ReadTraffic implements pacing.ReadTraffic. A byte counts once its receiver has read it.
func (c *conn) ReadTraffic() (traffic pacing.Traffic) {
	c.input.update(func() { traffic.ReceivedBytes = c.input.consumedBytes })
	c.output.update(func() {
		traffic.AcknowledgedBytes, traffic.HasBacklog = c.output.consumedBytes, len(c.output.segments) > 1
	})
	return traffic
}

// Close lets the peer read what was written, and then io.EOF.
func (c *conn) Close() error {
	c.input.update(func() { c.input.isReaderClosed = true })
	c.output.update(func() { c.output.isWriterClosed = true })
	network := c.output.network
	network.mu.Lock()
	defer network.mu.Unlock()
	network.conns = slices.DeleteFunc(network.conns, func(other *conn) bool { return other == c })
	return nil
}

func (c *conn) SetDeadline(deadline time.Time) error {
	_ = c.SetReadDeadline(deadline) // It never fails.
	return c.SetWriteDeadline(deadline)
}

func (c *conn) SetReadDeadline(deadline time.Time) error {
	c.input.update(func() { c.input.readDeadline = deadline })
	return nil
}

func (c *conn) SetWriteDeadline(deadline time.Time) error {
	c.output.update(func() { c.output.writeDeadline = deadline })
	return nil
}
