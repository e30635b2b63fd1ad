package node

import (
	"errors"
	"slices"
	"sync"

	"github.com/milvale/sidelog/internal/storage/identity"
)

// retainedFiles records which groups still need the files of the directory's lost stores (I7).
type retainedFiles struct {
	mutex sync.Mutex
	// keptGroupIDs holds the meta leader's last answer for each former store, sorted.
	keptGroupIDs map[uint64][]uint64
}

// FormerStoreIDs returns the lost stores whose files the data directory still keeps.
func (n *Node) FormerStoreIDs() []uint64 { return n.directory.GetRecord().FormerStoreIDs }

// GetListedGeneration returns identity.Record.ListedGeneration.
func (n *Node) GetListedGeneration() uint64 { return n.directory.GetRecord().ListedGeneration }

// SetListedGeneration durably sets identity.Record.ListedGeneration.
func (n *Node) SetListedGeneration(generation uint64) error {
	return n.directory.UpdateRecord(func(r *identity.Record) { r.ListedGeneration = generation })
}

// DiscardFormerStore deletes a lost store's side files, except those of keepGroupIDs.
// Without any such group it deletes the store altogether. A repeated call is cheap.
func (n *Node) DiscardFormerStore(storeID uint64, keepGroupIDs []uint64) error {
	retained := &n.retainedFiles
	retained.mutex.Lock()
	defer retained.mutex.Unlock()
	if !slices.Contains(n.FormerStoreIDs(), storeID) {
		return nil
	}
	keepGroupIDs = slices.Sorted(slices.Values(keepGroupIDs))
	if previous, ok := retained.keptGroupIDs[storeID]; !ok || !slices.Equal(previous, keepGroupIDs) {
		if retained.keptGroupIDs == nil {
			retained.keptGroupIDs = map[uint64][]uint64{}
		}
		retained.keptGroupIDs[storeID] = keepGroupIDs
		n.discardSideFilesLocked()
	}
	// While a recovery reads the lost stores, a later call removes this one.
	if len(keepGroupIDs) > 0 || !n.copies.salvageLock.TryAcquire(1) {
		return nil
	}
	defer n.copies.salvageLock.Release(1)
	if err := errors.Join(n.closeSalvageLocked(), n.directory.RemoveLostMainStore(storeID)); err != nil {
		return err
	}
	return n.directory.UpdateRecord(func(r *identity.Record) {
		r.FormerStoreIDs = slices.DeleteFunc(slices.Clone(r.FormerStoreIDs), func(id uint64) bool { return id == storeID })
	})
}

// discardSideFilesLocked needs an answer for every former store, because side files do not name theirs.
func (n *Node) discardSideFilesLocked() {
	var keepGroupIDs []uint64
	for _, storeID := range n.FormerStoreIDs() {
		groupIDs, ok := n.retainedFiles.keptGroupIDs[storeID]
		if !ok {
			return
		}
		keepGroupIDs = append(keepGroupIDs, groupIDs...)
	}
	n.files.DiscardOrphans(keepGroupIDs)
}
