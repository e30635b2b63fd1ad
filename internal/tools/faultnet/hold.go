package faultnet

import (
	"io"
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
