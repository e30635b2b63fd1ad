package faultnet

import (
	"sync"
	"time"
)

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
