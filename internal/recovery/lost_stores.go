// Package recovery reads what is left of a group after its stores or its majority are lost (I13). LostStores offers
// the files of a node's lost stores, and logmerge merges all sources of a log. Package placement runs the protocols.
package recovery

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

// LostStores owns the files of the data directory's lost stores, until no group needs them (I7, I13).
type LostStores struct {
	ctx       context.Context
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

// NewLostStores takes the FS, Memory and Logger of config. ctx ends when the node stops.
func NewLostStores(ctx context.Context, config logstore.Config, directory *identity.Directory, files *sidestore.Store) *LostStores {
	config.Directory = directory.Join(salvageDirectoryName)
	return &LostStores{ctx: ctx, directory: directory, files: files, salvageConfig: config, salvageLock: semaphore.NewWeighted(1), keptGroupIDs: map[uint64][]uint64{}}
}

// CloseSalvageOnStop returns once the node has stopped and the index of the lost stores is removed.
func (l *LostStores) CloseSalvageOnStop() {
	<-l.ctx.Done()
	_ = l.salvageLock.Acquire(context.Background(), 1) // Only its context can fail it.
	if err := l.closeSalvageLocked(); err != nil {
		l.salvageConfig.Logger.Warn("cannot remove the index of the lost stores", "error", err)
	}
}

// FormerStoreIDs returns the lost stores whose files the data directory still keeps.
func (l *LostStores) FormerStoreIDs() []uint64 { return l.directory.GetRecord().FormerStoreIDs }

// DiscardFormerStore deletes a lost store's side files, except those of keepGroupIDs.
// Without any such group it deletes the store altogether. A repeated call is cheap.
func (l *LostStores) DiscardFormerStore(storeID uint64, keepGroupIDs []uint64) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !slices.Contains(l.FormerStoreIDs(), storeID) {
		return nil
	}
	keepGroupIDs = slices.Sorted(slices.Values(keepGroupIDs))
	if previous, ok := l.keptGroupIDs[storeID]; !ok || !slices.Equal(previous, keepGroupIDs) {
		l.keptGroupIDs[storeID] = keepGroupIDs
		l.discardSideFilesLocked()
	}
	// While a recovery reads the lost stores, a later call removes this one.
	if len(keepGroupIDs) > 0 || !l.salvageLock.TryAcquire(1) {
		return nil
	}
	defer l.salvageLock.Release(1)
	if err := errors.Join(l.closeSalvageLocked(), l.directory.RemoveLostMainStore(storeID)); err != nil {
		return err
	}
	return l.directory.UpdateRecord(func(r *identity.Record) {
		r.FormerStoreIDs = slices.DeleteFunc(slices.Clone(r.FormerStoreIDs), func(id uint64) bool { return id == storeID })
	})
}

// discardSideFilesLocked needs an answer for every former store, because side files do not name theirs.
func (l *LostStores) discardSideFilesLocked() {
	var keepGroupIDs []uint64
	for _, storeID := range l.FormerStoreIDs() {
		groupIDs, ok := l.keptGroupIDs[storeID]
		if !ok {
			return
		}
		keepGroupIDs = append(keepGroupIDs, groupIDs...)
	}
	l.files.DiscardOrphans(keepGroupIDs)
}

func (l *LostStores) closeSalvageLocked() (err error) {
	l.summary = nil
	if l.salvage != nil {
		err, l.salvage = l.salvage.Close(), nil
	}
	return errors.Join(err, l.salvageConfig.FS.RemoveAll(l.salvageConfig.Directory))
}

// UseSalvage does nothing without a lost store. Its first call reads all their files, and finishes that even after ctx ends.
func (l *LostStores) UseSalvage(ctx context.Context, use func(*logstore.Salvage) error) error {
	return l.readLostStores(ctx, true, func() error { return use(l.salvage) })
}

// UseSalvageSummary is like UseSalvage, but builds no index, because the removal of a lost store may depend on it (I15).
func (l *LostStores) UseSalvageSummary(ctx context.Context, use func(logstore.SalvageSummary) error) error {
	return l.readLostStores(ctx, false, func() error { return use(l.summary) })
}

// readLostStores calls use once l.summary is set, and l.salvage too if needsIndex.
func (l *LostStores) readLostStores(ctx context.Context, needsIndex bool, use func() error) error {
	if err := l.salvageLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.salvageLock.Release(1)
	if l.summary == nil || (needsIndex && l.salvage == nil) {
		directories := l.directory.ListLostMainStores()
		if len(directories) == 0 {
			return nil
		}
		err := l.closeSalvageLocked() // A crash may have left an index.
		if err == nil && needsIndex {
			l.salvage, err = logstore.OpenSalvage(l.ctx, l.salvageConfig, directories)
			l.summary = l.salvage
		} else if err == nil {
			l.summary, err = logstore.ReadSalvageSummary(l.ctx, l.salvageConfig, directories)
		}
		if err != nil {
			return errors.Join(err, l.closeSalvageLocked())
		}
	}
	return use()
}
