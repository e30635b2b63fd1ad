package faultnet

import (
	"io"
	"sync"
	"time"
)

// HoldConnections holds what the open connections to a node send to it, until release is called. New connections
// and the peer protocol pass, so a leader stays in place while the requests that were forwarded to it arrive late.
func (n *Network) HoldConnections(index int) (release func()) {
	setEnd := func(end time.Time) {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.holdEnds[index] = end
		n.changed.Broadcast()
	}
	setEnd(time.Now())
	return func() { setEnd(time.Time{}) }
}

// RefuseConnections permanently refuses new connections to a node, as a firewall does. Open ones continue.
func (n *Network) RefuseConnections(index int) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.listeners[index].Close()
}

// holdableReader is the dialer's side of a connection.
type holdableReader struct {
	source        io.Reader
	network       *Network
	acceptorIndex int
	openTime      time.Time
}

func (r *holdableReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.source.Read(buffer)
	n := r.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for r.openTime.Before(n.holdEnds[r.acceptorIndex]) && n.ctx.Err() == nil {
		n.changed.Wait()
	}
	return byteCount, err
}

// retransmissionDelay is what a lost packet costs a TCP stream.
const retransmissionDelay = 200 * time.Millisecond

// SlowLink is the link of one node, which both directions of all its proxied connections share.
type SlowLink struct {
	Delay, TimePerByte time.Duration
	// LossPeriod, if positive, adds retransmissionDelay to one chunk in so many.
	LossPeriod int

	mutex      sync.Mutex
	chunkCount int
	busyUntil  time.Time
}

// scheduleChunk returns how long a chunk that is sent now takes to arrive.
func (s *SlowLink) scheduleChunk(sizeBytes int) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	wait := max(time.Until(s.busyUntil), 0) + time.Duration(sizeBytes)*s.TimePerByte
	s.busyUntil = time.Now().Add(wait)
	if s.chunkCount++; s.LossPeriod > 0 && s.chunkCount%s.LossPeriod == 0 {
		wait += retransmissionDelay
	}
	return wait + s.Delay
}

// SetSlowLink applies slow to the node with that index until undo is called.
func (n *Network) SetSlowLink(index int, slow *SlowLink) (undo func()) {
	n.slowLinks.Store(index, slow)
	return func() { n.slowLinks.Delete(index) }
}
