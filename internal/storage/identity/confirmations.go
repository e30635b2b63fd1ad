package identity

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

const confirmationsValueName = "peer_confirmations"

// Confirmations tracks the peers that have connected to a store since it may have lost writes (Record.IsCopy, I7).
// It is nil for any other store. It implements replica.PeerConfirmations.
type Confirmations struct {
	directory *Directory

	mutex sync.RWMutex
	// maxGroupIDs holds, by store ID, the lowest max_group_id of each peer's handshakes.
	maxGroupIDs map[uint64]uint64
	isUnsaved   bool
}

// storedConfirmations is the value confirmationsValueName of the main store. The peers without a group ID are in Record.ConfirmedBy.
type storedConfirmations struct {
	CopyID      uint64            `json:"copy_id"`
	MaxGroupIDs map[uint64]uint64 `json:"max_group_ids"`
}

// LoadConfirmations must follow BindMainStore.
func (d *Directory) LoadConfirmations(store *logstore.Store) (*Confirmations, error) {
	record := d.GetRecord()
	if !record.IsCopy {
		return nil, nil
	}
	var stored storedConfirmations
	if data, err := store.GetValue(confirmationsValueName); err != nil {
		return nil, err
	} else if err := json.Unmarshal(data, &stored); err != nil && data != nil {
		return nil, fmt.Errorf("%w: decode value %s: %w", logstore.ErrDamaged, confirmationsValueName, err)
	}
	c := &Confirmations{directory: d, maxGroupIDs: map[uint64]uint64{}}
	if stored.CopyID == record.CopyID {
		maps.Copy(c.maxGroupIDs, stored.MaxGroupIDs)
	}
	for _, storeID := range record.ConfirmedBy {
		c.maxGroupIDs[storeID] = 0
	}
	return c, nil
}

// GetCopyID returns Record.CopyID, or 0 while the directory's format cannot hold it.
func (c *Confirmations) GetCopyID() uint64 {
	if record := c.directory.GetRecord(); record.FormatVersion >= pb.ClusterVersion4 {
		return record.CopyID
	}
	return 0
}

// AddPeer records a handshake in which the peer storeID had no objection, and had held no group above maxGroupID.
func (c *Confirmations) AddPeer(storeID, maxGroupID uint64) {
	if c == nil {
		return
	}
	if c.GetCopyID() == 0 {
		maxGroupID = 0 // This store may send no log query yet.
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if former, hasConnected := c.maxGroupIDs[storeID]; !hasConnected || maxGroupID < former {
		c.maxGroupIDs[storeID], c.isUnsaved = maxGroupID, true
	}
}

// GetMaxGroupID returns the lowest maxGroupID that AddPeer got for storeID.
func (c *Confirmations) GetMaxGroupID(storeID uint64) (maxGroupID uint64, hasConnected bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	maxGroupID, hasConnected = c.maxGroupIDs[storeID]
	return maxGroupID, hasConnected
}

// Save persists the handshakes, so that a later restart does not need those peers again. Calls must not overlap.
func (c *Confirmations) Save(commit func(*logstore.Write) error) error {
	var confirmedBy []uint64
	stored := storedConfirmations{MaxGroupIDs: map[uint64]uint64{}}
	c.mutex.Lock()
	isUnsaved := c.isUnsaved
	c.isUnsaved = false
	for storeID, maxGroupID := range c.maxGroupIDs {
		if maxGroupID == 0 {
			confirmedBy = append(confirmedBy, storeID)
		} else {
			stored.MaxGroupIDs[storeID] = maxGroupID
		}
	}
	c.mutex.Unlock()
	if isUnsaved && len(stored.MaxGroupIDs) > 0 {
		stored.CopyID = c.GetCopyID()
		data, _ := json.Marshal(stored) // Numbers cannot fail.
		write := &logstore.Write{}
		write.SetValue(confirmationsValueName, data)
		if err := commit(write); err != nil {
			return err
		}
	}
	if len(confirmedBy) <= len(c.directory.GetRecord().ConfirmedBy) {
		return nil
	}
	slices.Sort(confirmedBy)
	if err := c.directory.UpdateRecord(func(r *Record) { r.ConfirmedBy = confirmedBy }); err != nil {
		return fmt.Errorf("save the peers' confirmations of the store: %w", err)
	}
	return nil
}
