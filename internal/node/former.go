package node

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/milvale/sidelog/internal/storage/identity"
	"github.com/milvale/sidelog/internal/storage/logstore"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

// salvageDirectoryName holds the temporary index of the lost stores.
const salvageDirectoryName = "salvage"

// formerStores owns the files of the data directory's lost stores, until no group needs them (I7, I13).
type formerStores struct {
	*lifecycle
	directory *identity.Directory
	files     *sidestore.Store
	// salvageConfig describes the directory of salvage.
	salvageConfig logstore.Config

	// salvageLock guards salvage and summary, which are nil until their first use, and the lost stores' directories.
	salvageLock *semaphore.Weighted
	salvage     *logstore.Salvage
	summary     logstore.SalvageSummary

	mutex sync.Mutex
	// keptGroupIDs holds the meta leader's last answer for each former store, sorted.
	keptGroupIDs map[uint64][]uint64
}

func newFormerStores(node *lifecycle, config Config, directory *identity.Directory, files *sidestore.Store) *formerStores {
	return &formerStores{
		lifecycle: node, directory: directory, files: files, salvageLock: semaphore.NewWeighted(1), keptGroupIDs: map[uint64][]uint64{},
		salvageConfig: logstore.Config{FS: config.FS, Directory: directory.Join(salvageDirectoryName), Memory: config.Memory, Logger: config.Logger},
	}
}

// closeSalvageOnStop returns once the node has stopped and the index of the lost stores is removed.
func (f *formerStores) closeSalvageOnStop() {
	<-f.ctx.Done()
	_ = f.salvageLock.Acquire(context.Background(), 1) // Only its context can fail it.
	if err := f.closeSalvageLocked(); err != nil {
		f.logger.Warn("cannot remove the index of the lost stores", "error", err)
	}
}

// FormerStoreIDs returns the lost stores whose files the data directory still keeps.
func (f *formerStores) FormerStoreIDs() []uint64 { return f.directory.GetRecord().FormerStoreIDs }

// DiscardFormerStore deletes a lost store's side files, except those of keepGroupIDs.
// Without any such group it deletes the store altogether. A repeated call is cheap.
func (f *formerStores) DiscardFormerStore(storeID uint64, keepGroupIDs []uint64) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !slices.Contains(f.FormerStoreIDs(), storeID) {
		return nil
	}
	keepGroupIDs = slices.Sorted(slices.Values(keepGroupIDs))
	if previous, ok := f.keptGroupIDs[storeID]; !ok || !slices.Equal(previous, keepGroupIDs) {
		f.keptGroupIDs[storeID] = keepGroupIDs
		f.discardSideFilesLocked()
	}
	// While a recovery reads the lost stores, a later call removes this one.
	if len(keepGroupIDs) > 0 || !f.salvageLock.TryAcquire(1) {
		return nil
	}
	defer f.salvageLock.Release(1)
	if err := errors.Join(f.closeSalvageLocked(), f.directory.RemoveLostMainStore(storeID)); err != nil {
		return err
	}
	return f.directory.UpdateRecord(func(r *identity.Record) {
		r.FormerStoreIDs = slices.DeleteFunc(slices.Clone(r.FormerStoreIDs), func(id uint64) bool { return id == storeID })
	})
}

// discardSideFilesLocked needs an answer for every former store, because side files do not name theirs.
func (f *formerStores) discardSideFilesLocked() {
	var keepGroupIDs []uint64
	for _, storeID := range f.FormerStoreIDs() {
		groupIDs, ok := f.keptGroupIDs[storeID]
		if !ok {
			return
		}
		keepGroupIDs = append(keepGroupIDs, groupIDs...)
	}
	f.files.DiscardOrphans(keepGroupIDs)
}

func (f *formerStores) closeSalvageLocked() (err error) {
	f.summary = nil
	if f.salvage != nil {
		err, f.salvage = f.salvage.Close(), nil
	}
	return errors.Join(err, f.salvageConfig.FS.RemoveAll(f.salvageConfig.Directory))
}

// useSalvage does nothing without a lost store. Its first call reads all their files, and finishes that even after ctx ends.
func (f *formerStores) useSalvage(ctx context.Context, use func(*logstore.Salvage) error) error {
	if err := f.salvageLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer f.salvageLock.Release(1)
	if f.salvage == nil {
		directories := f.directory.ListLostMainStores()
		if len(directories) == 0 {
			return nil
		}
		err := f.closeSalvageLocked() // A crash may have left an index.
		if err == nil {
			f.salvage, err = logstore.OpenSalvage(f.ctx, f.salvageConfig, directories)
		}
		if err != nil {
			return errors.Join(err, f.closeSalvageLocked())
		}
		f.summary = f.salvage
	}
	return use(f.salvage)
}

// useSalvageSummary is like useSalvage, but builds no index, because the removal of a lost store may depend on it (I15).
func (f *formerStores) useSalvageSummary(ctx context.Context, use func(logstore.SalvageSummary) error) error {
	if err := f.salvageLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer f.salvageLock.Release(1)
	if f.summary == nil {
		directories := f.directory.ListLostMainStores()
		if len(directories) == 0 {
			return nil
		}
		err := f.closeSalvageLocked() // A crash may have left an index.
		if err == nil {
			f.summary, err = logstore.ReadSalvageSummary(f.ctx, f.salvageConfig, directories)
		}
		if err != nil {
			return err
		}
	}
	return use(f.summary)
}
