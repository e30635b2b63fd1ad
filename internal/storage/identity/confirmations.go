package identity

import (
	"fmt"
	"sync"
)

// Confirmations tracks the peers that have checked a store that may lack writes (Record.IsCopy, I7).
// It is nil for any other store, which needs no confirmation.
type Confirmations struct {
	directory *Directory
	// storeIDs is a set. It includes Record.ConfirmedBy.
	storeIDs sync.Map
}

// LoadConfirmations must follow BindMainStore.
func (d *Directory) LoadConfirmations() *Confirmations {
	record := d.GetRecord()
	if !record.IsCopy {
		return nil
	}
	c := &Confirmations{directory: d}
	for _, storeID := range record.ConfirmedBy {
		c.AddPeer(storeID)
	}
	return c
}

// AddPeer records that the store has reached the last position that the peer storeID saw.
func (c *Confirmations) AddPeer(storeID uint64) {
	if c != nil {
		c.storeIDs.Store(storeID, true)
	}
}

// IsAwaited reports whether the store still needs the confirmation of the peer storeID.
func (c *Confirmations) IsAwaited(storeID uint64) bool {
	if c == nil {
		return false
	}
	_, hasConfirmed := c.storeIDs.Load(storeID)
	return !hasConfirmed
}

// Save persists the confirmations, so that a later restart does not need those peers again. c must not be nil.
func (c *Confirmations) Save() error {
	var storeIDs []uint64
	for storeID := range c.storeIDs.Range {
		storeIDs = append(storeIDs, storeID.(uint64))
	}
	if len(storeIDs) <= len(c.directory.GetRecord().ConfirmedBy) {
		return nil
	}
	if err := c.directory.UpdateRecord(func(r *Record) { r.ConfirmedBy = storeIDs }); err != nil {
		return fmt.Errorf("save the peers' confirmations of the store: %w", err)
	}
	return nil
}
