package identity

import (
	"errors"
	"fmt"
	"reflect"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/milvale/sidelog/internal/localfile"
	"github.com/milvale/sidelog/internal/storage/disk"
)

// RecordFileName is the file that holds the Record.
const RecordFileName = "store.json"

// Record names a directory's store and cluster. The file's checksum covers the JSON encoding
// of this struct, so the tags and the order of the fields are part of the format.
type Record struct {
	// FormatVersion is the cluster version that a binary must support to open the directory.
	FormatVersion uint32 `json:"format_version"`
	// ClusterVersion is the active cluster version, and absent in format 1.
	ClusterVersion uint32 `json:"cluster_version,omitempty"`
	StoreID        uint64 `json:"store_id,string"`
	ClusterID      uint64 `json:"cluster_id,string"`
	// Revision counts the updates. The sync position file repeats it, which exposes a restore of this file alone.
	Revision uint64 `json:"revision"`
	// HasMainStore is set once the main store has been created.
	HasMainStore bool `json:"has_main_store"`
	// Origin is the inode and birth time of the main store's directory. A copy has another.
	Origin string `json:"origin"`
	// MayBeOutdated means that a start was not provably current, so that the store may have forgotten what it told its peers.
	// Only an operator clears it, because an old copy does not know all the replicas that it has had.
	MayBeOutdated bool `json:"is_copy,omitempty"`
	// ConfirmedBy is ignored. Earlier releases wrote it, also in format 4.
	ConfirmedBy []uint64 `json:"confirmed_by,omitempty"`
	// UnprovenStartID changes with each start that was not provably current. It is nonzero if MayBeOutdated was set at the last start. See evidenceMask.
	// MountID is Directory.ReadMountID at that start.
	UnprovenStartID uint64 `json:"copy_id,string,omitempty"`
	MountID         string `json:"mount_id,omitempty"`
	// IsLost makes the next start replace the store with an empty one.
	IsLost bool `json:"is_lost,omitempty"`
	// FormerStoreIDs lists the lost stores whose files are kept until their groups no longer need them.
	FormerStoreIDs []uint64 `json:"former_store_ids,omitempty"`
	// ListedGeneration is the latest generation of the meta group that was told of every group in the directory, those of lost stores included.
	ListedGeneration uint64 `json:"listed_generation,omitempty"`
	// SideDirectory is the absolute path of the side volume, or "" for the data directory.
	SideDirectory string `json:"side_dir,omitempty"`
	// ObsoleteSideDirectory is the volume with the surplus copies of a move, or dataDirectoryName.
	ObsoleteSideDirectory string `json:"obsolete_side_dir,omitempty"`
	// SideID is in the name of the side volume's owner file. Unlike StoreID, it outlives a lost store. It is 0 if there is no such file.
	SideID uint64 `json:"side_id,string,omitempty"`
}

// GetRecord returns the durable record, which must not be modified. It never waits.
func (d *Directory) GetRecord() *Record { return d.record.Load() }

// IsRecordCorrected reports whether the record's file had a flipped bit. Open has rewritten it, and OpenUnchanged has not.
func (d *Directory) IsRecordCorrected() bool { return d.isRecordCorrected }

func (d *Directory) loadRecord() error {
	data, err := d.ReadFile(RecordFileName)
	if err != nil {
		return err
	}
	record, isCorrected, err := decodeRecord(data)
	if err != nil {
		return err
	}
	d.isRecordCorrected = isCorrected
	d.record.Store(record)
	return nil
}

// UpdateRecord replaces the record atomically. update must not modify the elements of its slices.
func (d *Directory) UpdateRecord(update func(*Record)) error {
	d.updateMutex.Lock()
	defer d.updateMutex.Unlock()
	updated := *d.GetRecord()
	update(&updated)
	updated.Revision++
	data, err := encodeRecord(updated)
	if err != nil {
		return err
	}
	if err := disk.RetryWithBallast(d.fs, d.path, func() error { return d.replaceFile(RecordFileName, data) }); err != nil {
		return fmt.Errorf("write %s: %w", RecordFileName, err)
	}
	d.record.Store(&updated)
	return nil
}

// replaceRecord writes the file only if its content changes, because that needs space. No update may run concurrently.
func (d *Directory) replaceRecord(updated Record) error {
	if reflect.DeepEqual(&updated, d.GetRecord()) {
		return nil
	}
	return d.UpdateRecord(func(r *Record) { *r = updated })
}

func (d *Directory) replaceFile(name string, data []byte) error {
	temporaryPath := d.Join(name + ".tmp")
	file, err := d.fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := d.fs.Rename(temporaryPath, d.Join(name)); err != nil {
		return err
	}
	return localfile.SyncDirectoryFS(d.fs, d.path)
}
