package sidestore

import (
	"errors"
	"slices"
	"time"
)

// A read goes at the pace of its client or peer, so its pin could keep a
// truncated file forever. A read therefore ends once its payload has had no
// reference for readGracePeriod. Unlinking the file under the read would not do:
// an open descriptor keeps the blocks allocated.

// readGracePeriod includes the time as a recycled file, so with maxUnlinkDelay a truncated file is gone within 9 s.
const readGracePeriod = recycleTimeout

// ErrReleased means that a read was revoked, because its payload has lost its last reference.
var ErrReleased = errors.New("the side file was released during the read")

// MarkRevocable declares that p serves only ReadChunks. A read that outlasts the
// payload's last reference by readGracePeriod then fails with ErrReleased, and
// p is unpinned even while emit blocks.
func (p *Payload) MarkRevocable() {
	p.store.mu.Lock()
	defer p.store.mu.Unlock()
	p.isRevocable = true
}

// addRead registers a revocable read until remove is called.
func (s *Store) addRead(read *chunkSource) (remove func()) {
	state := read.payload.state
	s.mu.Lock()
	defer s.mu.Unlock()
	state.reads = append(state.reads, read)
	s.scheduleRevocationLocked(state)
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		state.reads = slices.DeleteFunc(state.reads, func(other *chunkSource) bool { return other == read })
	}
}

// scheduleRevocationLocked revokes the reads of a released payload when its grace period ends.
func (s *Store) scheduleRevocationLocked(state *payloadState) {
	releaseTime := state.releaseTime
	if releaseTime.IsZero() || len(state.reads) == 0 {
		return
	}
	time.AfterFunc(time.Until(releaseTime.Add(readGracePeriod)), func() {
		var reads []*chunkSource
		s.mu.Lock()
		if state.releaseTime.Equal(releaseTime) {
			reads, state.reads = state.reads, nil
		}
		s.mu.Unlock()
		for _, read := range reads {
			read.revoke()
		}
	})
}

// revoke frees the file without waiting for the read's consumer. The descriptor
// is closed before the pins go, since the file may then be shortened or reused (I2).
func (c *chunkSource) revoke() {
	c.cancel(ErrReleased)
	c.closeFile()
	c.payload.Unpin()
	c.revocablePin.Unpin()
}

// IsOverdue reports whether the payload lost its last reference over readGracePeriod ago, so that no client may keep it pinned.
func (p *Payload) IsOverdue() bool {
	p.store.mu.Lock()
	defer p.store.mu.Unlock()
	return !p.state.releaseTime.IsZero() && time.Since(p.state.releaseTime) >= readGracePeriod
}
