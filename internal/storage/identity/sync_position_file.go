package identity

// The sync position file is an empty file whose name holds its own inode and birth time and the
// position of the main store. It is renamed before each commit is acknowledged, so an
// older copy of the directory has it under a name that no longer exists.
//
//   - A restore that includes the sync position file must create that name, even if it writes
//     other files in place. The new file has another birth time, which no tool can set.
//   - A restore that leaves the current sync position file puts the main store behind its position.
//     That also exposes a WAL that lost synced writes, which Pebble takes for a torn tail.
//
// The renames are not synced. They are atomic and keep the inode, so after a power loss every
// name that is left is authentic and not ahead of the main store, and start.go does not rely on
// it. A change time would not do: chown and chmod alter it, and a crash can lose its last value.

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/milvale/sidelog/internal/localfile"
	"github.com/milvale/sidelog/internal/storage/disk"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

const (
	// SyncPositionFilePrefix starts the sync position file's name.
	SyncPositionFilePrefix = "stamp-"
	syncPositionFormat     = SyncPositionFilePrefix + "%x-%x-%d-%x-%d-%d"
	// syncPositionValueName is set in a main store whose directory has had a sync position file.
	syncPositionValueName = "has_marker"

	maxUnsyncedRenameCount = 1024
)

// syncPositionName is the content of a sync position file's name.
type syncPositionName struct {
	storeID, originHash, revision uint64
	position                      logstore.SyncPosition
	// renameCount tells apart the names of one position.
	renameCount uint64
}

func (m syncPositionName) String() string {
	return fmt.Sprintf(syncPositionFormat, m.storeID, m.originHash, m.revision, m.position.BootID, m.position.SyncCount, m.renameCount)
}

// parseSyncPositionName returns the zero value, which is never authentic, for a malformed name.
func parseSyncPositionName(name string) (m syncPositionName) {
	_, err := fmt.Sscanf(name, syncPositionFormat, &m.storeID, &m.originHash, &m.revision, &m.position.BootID, &m.position.SyncCount, &m.renameCount)
	if err != nil {
		return syncPositionName{}
	}
	return m
}

type syncPositionFile struct {
	// token guards name and the file. It is a channel because it is held across I/O.
	token chan struct{}
	// name is zero until createSyncPositionFile has finished.
	name syncPositionName
	// syncedRenameCount is used only by RefreshSyncPositionFile.
	syncedRenameCount uint64
}

func (m *syncPositionFile) lock() (unlock func()) {
	m.token <- struct{}{}
	return func() { <-m.token }
}

func (d *Directory) listSyncPositionFiles() ([]string, error) {
	names, err := d.fs.List(d.path)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, SyncPositionFilePrefix) }), err
}

// removeSyncPositionFiles removes the stamp file and every sync position file except keptName.
func (d *Directory) removeSyncPositionFiles(keptName string) error {
	names, err := d.listSyncPositionFiles()
	for _, name := range append(names, stampFileName) {
		if name != keptName {
			err = errors.Join(err, d.fs.RemoveAll(d.Join(name)))
		}
	}
	return err
}

func (d *Directory) hashOrigin(name string) uint64 {
	if isInMemory(d.fs) {
		return 0
	}
	return xxh3.HashString(readOrigin(d.Join(name)) + readGeneration(d.Join(name)))
}

// countLinks exposes a copy that was made of hard links, which share their inodes with the original.
func (d *Directory) countLinks(name string) int {
	if info, err := d.fs.Stat(d.Join(name)); err == nil {
		if status, ok := info.Sys().(*syscall.Stat_t); ok && !isInMemory(d.fs) {
			return int(status.Nlink)
		}
	}
	return 1
}

// CheckSyncPositionFiles returns logstore.ErrDamaged if store is behind a sync position file. Otherwise
// it reports whether the files may have been restored since the last start.
func (d *Directory) CheckSyncPositionFiles(store *logstore.Store) (mayBeOutdated bool, err error) {
	names, err := d.listSyncPositionFiles()
	if err != nil {
		return false, err
	}
	hadSyncPositionFile, err := store.GetValue(syncPositionValueName)
	if err != nil {
		return false, err
	}
	position, err := d.readStampFile()
	if err != nil {
		return false, err
	}
	mayBeOutdated = hadSyncPositionFile != nil && len(names) == 0
	record, positions := d.GetRecord(), []logstore.SyncPosition{position}
	for _, name := range names {
		m := parseSyncPositionName(name)
		mayBeOutdated = mayBeOutdated || m.storeID != record.StoreID || m.originHash != d.hashOrigin(name) || m.revision > record.Revision ||
			d.countLinks(name) > len(names)
		if m.storeID == record.StoreID {
			positions = append(positions, m.position)
		}
	}
	for _, position := range positions {
		if !store.HasReached(position) {
			return false, fmt.Errorf("%w: it lacks sync %d of boot %x", logstore.ErrDamaged, position.SyncCount, position.BootID)
		}
	}
	return mayBeOutdated, nil
}

// createSyncPositionFile replaces all sync position files with a new one. The directory has one at every moment.
func (d *Directory) createSyncPositionFile(store *logstore.Store) error {
	const temporaryName = "stamp.tmp"
	record := d.GetRecord()
	var name syncPositionName
	err := disk.RetryWithBallast(d.fs, d.path, func() error {
		file, err := d.fs.Create(d.Join(temporaryName), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		if err := errors.Join(file.Sync(), file.Close()); err != nil {
			return err
		}
		name = syncPositionName{storeID: record.StoreID, originHash: d.hashOrigin(temporaryName), revision: record.Revision, position: store.GetSyncPosition()}
		return d.fs.Rename(d.Join(temporaryName), d.Join(name.String()))
	})
	if err == nil {
		err = localfile.SyncDirectoryFS(d.fs, d.path)
	}
	if err == nil {
		err = d.external.saveName(name) // At every moment the stamp matches one of the sync position files.
	}
	if err == nil {
		err = errors.Join(d.removeSyncPositionFiles(name.String()), localfile.SyncDirectoryFS(d.fs, d.path))
	}
	if err != nil {
		return fmt.Errorf("create sync position file: %w", err)
	}
	if hadSyncPositionFile, err := store.GetValue(syncPositionValueName); err != nil {
		return err
	} else if hadSyncPositionFile == nil {
		write := &logstore.Write{}
		write.SetValue(syncPositionValueName, []byte{1})
		if err := store.Commit(write); err != nil {
			return err
		}
	}
	defer d.positionFile.lock()()
	d.positionFile.name = name
	return nil
}

// SaveSyncPosition is logstore.Config.OnSync. It renames the sync position file through fileSystem, which waits for space.
// After an error the commit must not be acknowledged, or a copy from before it would pass as current.
func (d *Directory) SaveSyncPosition(fileSystem vfs.FS, position logstore.SyncPosition) error {
	var saved syncPositionName
	if err := d.renameSyncPositionFile(fileSystem, func(name *syncPositionName) { name.position = position; saved = *name }); err != nil || saved.storeID == 0 {
		return err
	}
	return d.external.saveName(saved)
}

// RefreshSyncPositionFile renames the sync position file if the record has changed. It syncs the directory after maxUnsyncedRenameCount
// renames, which bounds how far a power loss can set the sync position file back. Calls must not overlap.
func (d *Directory) RefreshSyncPositionFile() error {
	var renameCount uint64
	err := d.renameSyncPositionFile(d.fs, func(name *syncPositionName) { name.revision, renameCount = d.GetRecord().Revision, name.renameCount })
	if err != nil || renameCount < d.positionFile.syncedRenameCount+maxUnsyncedRenameCount {
		return err
	}
	d.positionFile.syncedRenameCount = renameCount
	return localfile.SyncDirectoryFS(d.fs, d.path)
}

func (d *Directory) renameSyncPositionFile(fileSystem vfs.FS, update func(*syncPositionName)) error {
	defer d.positionFile.lock()()
	name := d.positionFile.name
	if update(&name); name.storeID == 0 || name == d.positionFile.name {
		return nil
	}
	name.renameCount++
	if err := fileSystem.Rename(d.Join(d.positionFile.name.String()), d.Join(name.String())); err != nil {
		return fmt.Errorf("rename sync position file: %w", err)
	}
	d.positionFile.name = name
	return nil
}

// checkSyncPositionFileIsSole detects a restore over the directory of a running node.
func (d *Directory) checkSyncPositionFileIsSole() error {
	defer d.positionFile.lock()()
	if d.positionFile.name.storeID == 0 {
		return nil
	}
	names, err := d.listSyncPositionFiles()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil //nolint:nilerr // A lack of file descriptors says nothing about the directory.
	}
	if expected := d.positionFile.name.String(); !slices.Equal(names, []string{expected}) {
		return fmt.Errorf("it has the sync position files %q, expected %q", names, expected)
	}
	return nil
}
