package transport

import (
	"context"
	"fmt"
	"sync"
)

// bootState tracks the boot ID of a peer whose messages are accepted (I7).
type bootState struct {
	// adoptSlot serializes adoptBoot. Unlike a mutex, it lets handshakes time out behind a stalled sync.
	adoptSlot chan struct{}
	// hasFailedSync means that Handler.GetLastSeenPeerPosition may return a position that is not durable. Guarded by adoptSlot.
	hasFailedSync bool

	mu sync.Mutex
	// bootID is recorded durably if isAdopted is set. Positions of all other boots are rejected.
	bootID    uint64
	isAdopted bool
}

// adoptBoot accepts frames only from position.BootID, once position is recorded durably.
// presented is the last seen position that the peer has checked.
func (p *peer) adoptBoot(ctx context.Context, presented, position SyncPosition) error {
	select {
	case p.boot.adoptSlot <- struct{}{}:
		defer func() { <-p.boot.adoptSlot }()
	case <-ctx.Done():
		return fmt.Errorf("wait for the last seen position of store %016x: %w", p.storeID, ctx.Err())
	}
	if p.fenceOtherBoot(position.BootID) {
		return nil
	}
	handler := p.transport.handler
	lastSeenPeerPosition := handler.GetLastSeenPeerPosition(p.storeID)
	isNewBoot := lastSeenPeerPosition.BootID != position.BootID
	if isNewBoot && lastSeenPeerPosition != presented {
		// A delayed frame of the previous boot arrived, and the peer has not checked its position.
		return fmt.Errorf("last seen position of store %016x advanced from %v to %v during the handshake", p.storeID, presented, lastSeenPeerPosition)
	}
	if isNewBoot || p.boot.hasFailedSync {
		err := handler.SyncPeerPosition(p.storeID, position)
		if p.boot.hasFailedSync = err != nil; err != nil {
			return fmt.Errorf("sync last seen position of store %016x: %w", p.storeID, err)
		}
	}
	p.boot.mu.Lock()
	previousBootID := p.boot.bootID
	p.boot.bootID, p.boot.isAdopted = position.BootID, true
	p.boot.mu.Unlock()

	if previousBootID == 0 {
		previousBootID = lastSeenPeerPosition.BootID
	}
	if previousBootID != 0 && previousBootID != position.BootID {
		if s := p.session.Load(); s != nil && s.bootID != position.BootID {
			s.cancel(fmt.Errorf("store %016x restarted", p.storeID))
		}
		handler.PeerChanged(p.storeID, PeerRestarted)
	}
	return nil
}

// fenceOtherBoot reports whether bootID is adopted. Otherwise it clears isAdopted, which rejects the previous boot's frames.
func (p *peer) fenceOtherBoot(bootID uint64) bool {
	p.boot.mu.Lock()
	defer p.boot.mu.Unlock()
	p.boot.isAdopted = p.boot.isAdopted && p.boot.bootID == bootID
	return p.boot.isAdopted
}

// recordPeerPosition records the position of a ping or frame, which must be dropped on an error.
func (p *peer) recordPeerPosition(position SyncPosition) error {
	p.boot.mu.Lock()
	defer p.boot.mu.Unlock()
	if !p.boot.isAdopted || position.BootID != p.boot.bootID {
		return fmt.Errorf("boot %016x of store %016x is superseded", position.BootID, p.storeID)
	}
	p.transport.handler.RecordPeerPosition(p.storeID, position)
	return nil
}
