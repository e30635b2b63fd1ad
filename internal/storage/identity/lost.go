package identity

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/milvale/sidelog/internal/storage/logstore"
)

const lostNameFormat = "lost-%016x"

// MarkLost makes the next Open replace the store with an empty one.
func (d *Directory) MarkLost() error { return d.UpdateRecord(func(r *Record) { r.IsLost = true }) }

// setMainStoreAside overwrites nothing: a restore can bring back a store that was set aside before.
func (d *Directory) setMainStoreAside(storeID uint64) error {
	target := d.getLostPath(storeID)
	if _, err := d.fs.Stat(target); err == nil {
		target = d.fs.PathJoin(target, fmt.Sprintf("%s-%016x", logstore.DirectoryName, NewRandomID()))
	}
	if err := d.fs.Rename(d.Join(logstore.DirectoryName), target); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (d *Directory) getLostPath(storeID uint64) string {
	return d.Join(fmt.Sprintf(lostNameFormat, storeID))
}

// RemoveLostMainStore frees the space of a former store's main store.
func (d *Directory) RemoveLostMainStore(storeID uint64) error {
	return d.fs.RemoveAll(d.getLostPath(storeID))
}

// ListLostMainStores returns the paths of the former stores' main stores.
func (d *Directory) ListLostMainStores() (paths []string) {
	for _, storeID := range d.GetRecord().FormerStoreIDs {
		if _, err := d.fs.Stat(d.getLostPath(storeID)); !errors.Is(err, fs.ErrNotExist) {
			paths = append(paths, d.getLostPath(storeID))
		}
	}
	return paths
}

// adoptLostMainStores records the lost main stores that the record lacks, because it was
// damaged or they were copied back. Recovery would otherwise delete their side files (I13).
func (d *Directory) adoptLostMainStores() error {
	names, err := d.fs.List(d.path)
	record := d.GetRecord()
	var addedIDs []uint64
	for _, name := range names {
		var storeID uint64
		_, _ = fmt.Sscanf(name, "lost-%x", &storeID) // Any other name fails the comparison.
		if name == fmt.Sprintf(lostNameFormat, storeID) && storeID != record.StoreID && !slices.Contains(record.FormerStoreIDs, storeID) {
			addedIDs = append(addedIDs, storeID)
		}
	}
	if len(addedIDs) == 0 {
		return err
	}
	return d.UpdateRecord(func(r *Record) { r.FormerStoreIDs, r.ListedGeneration = slices.Concat(r.FormerStoreIDs, addedIDs), 0 })
}
