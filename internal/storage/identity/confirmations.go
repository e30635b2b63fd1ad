package identity

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// newGroupsValueName holds a storedNewGroups.
const newGroupsValueName = "new_group_ids"

// GroupIDRange holds the group IDs from First to End, without End.
type GroupIDRange struct{ First, End uint64 }

type storedNewGroups struct {
	CopyID uint64
	IDs    GroupIDRange
}

// Confirmations holds what a store has learned since it may have lost writes (Record.IsCopy, I7).
// It is nil for any other store. It implements replica.PeerConfirmations.
type Confirmations struct {
	directory *Directory
	store     *logstore.Store
	// storeIDs is a set. It includes Record.ConfirmedBy.
	storeIDs sync.Map
	// caughtUpStoreIDs is Record.ConfirmedBy at a start without an uncertain end. It is immutable.
	caughtUpStoreIDs []uint64
	// newGroupIDs holds only IDs that no group had at the start.
	newGroupIDs atomic.Pointer[GroupIDRange]
	// savedGroupIDs is used only by Save.
	savedGroupIDs GroupIDRange
}

// LoadConfirmations must follow BindMainStore.
func (d *Directory) LoadConfirmations(store *logstore.Store) (*Confirmations, error) {
	record := d.GetRecord()
	if !record.IsCopy {
		return nil, nil
	}
	c := &Confirmations{directory: d, store: store}
	for _, storeID := range record.ConfirmedBy {
		c.storeIDs.Store(storeID, true)
	}
	if !store.HasUncertainEnd() {
		c.caughtUpStoreIDs = record.ConfirmedBy
	}
	var stored storedNewGroups
	data, err := store.GetValue(newGroupsValueName)
	if _, decodeErr := binary.Decode(data, binary.BigEndian, &stored); decodeErr != nil || stored.CopyID != record.CopyID {
		stored.IDs = GroupIDRange{}
	}
	c.savedGroupIDs = stored.IDs
	c.newGroupIDs.Store(&stored.IDs)
	return c, err
}

// GetCopyID returns Record.CopyID, or 0 while the directory's format cannot hold it.
func (c *Confirmations) GetCopyID() uint64 {
	if record := c.directory.GetRecord(); record.FormatVersion >= pb.ClusterVersion4 {
		return record.CopyID
	}
	return 0
}

// AddPeer records a handshake in which the peer storeID had no objection. From format 4 on, only its logs count.
// A first handshake bounds no log, so the store's end is uncertain until the replicas that waited for it have caught up.
func (c *Confirmations) AddPeer(storeID uint64) {
	if c != nil && c.GetCopyID() == 0 && !c.IsConfirmedBy(storeID) {
		c.store.SetUncertainEnd()
		c.storeIDs.Store(storeID, true)
	}
}

// IsConfirmedBy reports whether AddPeer has recorded storeID.
func (c *Confirmations) IsConfirmedBy(storeID uint64) bool {
	_, hasConfirmed := c.storeIDs.Load(storeID)
	return hasConfirmed
}

// HasCaughtUpSinceHandshake reports whether an earlier boot ended the uncertainty that followed the first handshake with storeID.
func (c *Confirmations) HasCaughtUpSinceHandshake(storeID uint64) bool {
	return slices.Contains(c.caughtUpStoreIDs, storeID)
}

// RecordUnusedGroupIDs takes IDs that were unused at some time since the start. It keeps the first
// range that it gets for the highest End, and reports whether that is ids.
func (c *Confirmations) RecordUnusedGroupIDs(ids GroupIDRange) bool {
	if c == nil {
		return false
	}
	former := c.newGroupIDs.Load()
	return ids.End > former.End && c.newGroupIDs.CompareAndSwap(former, &ids)
}

// IsNewGroup reports whether the group is known to be younger than the start, so that the store has forgotten nothing of it.
func (c *Confirmations) IsNewGroup(groupID uint64) bool {
	ids := c.newGroupIDs.Load()
	return ids.First <= groupID && groupID < ids.End
}

// Save persists the confirmations, so that a later restart does not need them again. Calls must not overlap.
func (c *Confirmations) Save(commit func(*logstore.Write) error) error {
	if stored := (storedNewGroups{c.GetCopyID(), *c.newGroupIDs.Load()}); stored.CopyID != 0 && stored.IDs != c.savedGroupIDs {
		data, _ := binary.Append(nil, binary.BigEndian, stored) // Numbers cannot fail.
		write := &logstore.Write{}
		write.SetValue(newGroupsValueName, data)
		if err := commit(write); err != nil {
			return err
		}
		c.savedGroupIDs = stored.IDs
	}
	var storeIDs []uint64
	for storeID := range c.storeIDs.Range {
		storeIDs = append(storeIDs, storeID.(uint64))
	}
	if len(storeIDs) <= len(c.directory.GetRecord().ConfirmedBy) {
		return nil
	}
	if err := c.store.SaveUncertainEnd(commit); err != nil {
		return err
	}
	slices.Sort(storeIDs)
	if err := c.directory.UpdateRecord(func(r *Record) { r.ConfirmedBy = storeIDs }); err != nil {
		return fmt.Errorf("save the peers' confirmations of the store: %w", err)
	}
	return nil
}
