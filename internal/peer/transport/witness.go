package transport

import (
	"context"
	"fmt"
	"sync"
)

// bootState tracks which boot of a peer may be heard (I7).
type bootState struct {
	// adoptSlot serializes adoptBoot. Unlike a mutex, it lets handshakes time out behind a stalled sync.
	adoptSlot chan struct{}
	// hasFailedSync means that Handler.GetWitness may return a stamp that is not durable. Guarded by adoptSlot.
	hasFailedSync bool

	mu sync.Mutex
	// bootID is durably witnessed if isAdopted is set. Stamps of all other boots are rejected.
	bootID    uint64
	isAdopted bool
}

// adoptBoot makes stamp's boot the only one that is heard, once its witness is
// durable. The peer has accepted the witness presented.
func (p *peer) adoptBoot(ctx context.Context, presented, stamp Stamp) error {
	select {
	case p.boot.adoptSlot <- struct{}{}:
		defer func() { <-p.boot.adoptSlot }()
	case <-ctx.Done():
		return fmt.Errorf("wait for the witness of store %016x: %w", p.storeID, ctx.Err())
	}
	if p.fenceOtherBoot(stamp.BootID) {
		return nil
	}
	handler := p.transport.handler
	witness := handler.GetWitness(p.storeID)
	isNewBoot := witness.BootID != stamp.BootID
	if isNewBoot && witness != presented {
		// A delayed frame of the previous boot arrived, and the peer has not checked its stamp.
		return fmt.Errorf("witness of store %016x advanced from %v to %v during the handshake", p.storeID, presented, witness)
	}
	if isNewBoot || p.boot.hasFailedSync {
		err := handler.SyncWitness(p.storeID, stamp)
		if p.boot.hasFailedSync = err != nil; err != nil {
			return fmt.Errorf("sync witness of store %016x: %w", p.storeID, err)
		}
	}
	p.boot.mu.Lock()
	previousBootID := p.boot.bootID
	p.boot.bootID, p.boot.isAdopted = stamp.BootID, true
	p.boot.mu.Unlock()

	if previousBootID == 0 {
		previousBootID = witness.BootID
	}
	if previousBootID != 0 && previousBootID != stamp.BootID {
		if s := p.session.Load(); s != nil && s.bootID != stamp.BootID {
			s.cancel(fmt.Errorf("store %016x restarted", p.storeID))
		}
		handler.PeerChanged(p.storeID, PeerRestarted)
	}
	return nil
}

// fenceOtherBoot reports whether bootID is adopted. If not, it stops hearing the boot that is.
func (p *peer) fenceOtherBoot(bootID uint64) bool {
	p.boot.mu.Lock()
	defer p.boot.mu.Unlock()
	p.boot.isAdopted = p.boot.isAdopted && p.boot.bootID == bootID
	return p.boot.isAdopted
}

// recordStamp witnesses the stamp of a ping or frame, which must be dropped on an error.
func (p *peer) recordStamp(stamp Stamp) error {
	p.boot.mu.Lock()
	defer p.boot.mu.Unlock()
	if !p.boot.isAdopted || stamp.BootID != p.boot.bootID {
		return fmt.Errorf("boot %016x of store %016x is superseded", stamp.BootID, p.storeID)
	}
	p.transport.handler.RecordWitness(p.storeID, stamp)
	return nil
}
