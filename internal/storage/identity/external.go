package identity

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/milvale/sidelog/internal/localfile"
	"github.com/milvale/sidelog/internal/storage/disk"
	"github.com/milvale/sidelog/internal/storage/logstore"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

// externalSyncPositionFile repeats the sync position file's name in a directory on another device, durably before each commit is acknowledged.
// A missing file only proves nothing, so several stores can share the directory and a cleanup is harmless.
type externalSyncPositionFile struct {
	// directory is "" if there is none.
	directory string
	name      syncPositionName
	// sharedDeviceErr is nil if no image of a device can hold both the stamp and the data. Otherwise the
	// stamp exposes only a restore of files, and is not synced. It is set by compareWithStamp.
	sharedDeviceErr error
	// device is the st_dev of directory at the start.
	device uint64
}

// positionComparison is what the external sync position file says about a store.
type positionComparison int

const (
	positionUnknown positionComparison = iota
	positionAgrees
	// positionIsAhead makes the store possibly outdated and not lost, so that a cluster can go back to images of all its nodes.
	positionIsAhead
)

// compareWithStamp finds agreement only with a stamp of the store's last start, which has followed all its commits.
func (d *Directory) compareWithStamp(store *logstore.Store) (positionComparison, error) {
	e := &d.external
	stamps, err := e.listNames(d.GetRecord().StoreID)
	if err != nil || e.directory == "" {
		return positionUnknown, err
	}
	positionNames, listErr := d.listSyncPositionFiles()
	stampID, stampErr := readFileID(e.directory)
	if err := errors.Join(listErr, stampErr); err != nil {
		return positionUnknown, err
	}
	if e.device = stampID.device; !isInMemory(d.fs) {
		e.sharedDeviceErr = checkSeparateDevices(d.path, e.directory)
	}
	verdict := positionUnknown
	for _, stamp := range stamps {
		position := parseSyncPositionName(stamp).position
		if !store.HasReached(position) {
			return positionIsAhead, nil
		}
		// Only the last commit, which was not acknowledged, can be missing from a stamp that has followed the store.
		isOutdated := store.HasReached(logstore.SyncPosition{BootID: position.BootID, SyncCount: position.SyncCount + 2})
		if e.sharedDeviceErr == nil && !isOutdated && slices.ContainsFunc(positionNames, func(name string) bool { return parseSyncPositionName(name).position.BootID == position.BootID }) {
			verdict = positionAgrees
		}
	}
	return verdict, nil
}

// CheckStampDevice says why the stamp cannot prove a later start current. It is nil without a stamp, and must follow BindMainStore.
func (d *Directory) CheckStampDevice() error { return d.external.sharedDeviceErr }

// checkSeparateDevices fails unless the two directories are known to share no device.
// Their st_dev cannot tell: it differs between the partitions, logical volumes and subvolumes of one disk.
func checkSeparateDevices(dataDirectory, stampDirectory string) error {
	dataDevices, dataErr := listBackingDevices(dataDirectory)
	stampDevices, stampErr := listBackingDevices(stampDirectory)
	if err := errors.Join(dataErr, stampErr); err != nil {
		return fmt.Errorf("cannot list the block devices of %s and %s: %w", dataDirectory, stampDirectory, err)
	}
	for _, device := range stampDevices {
		if slices.Contains(dataDevices, device) {
			return fmt.Errorf("%s and %s are both stored on device %s", dataDirectory, stampDirectory, device)
		}
	}
	return nil
}

// isWithin compares inodes, so that links and relative paths make no difference.
func isWithin(path, dataDirectory string) bool {
	dataID, err := readFileID(dataDirectory)
	for ; err == nil; path = filepath.Dir(path) {
		if id, _ := readFileID(path); id == dataID {
			return true
		} else if path == filepath.Dir(path) {
			break
		}
	}
	return false
}

func (e *externalSyncPositionFile) listNames(storeID uint64) (names []string, err error) {
	if e.directory == "" {
		return nil, nil
	}
	if err := sidestore.CreateDirectory(vfs.Default, e.directory, 0o750); err != nil {
		return nil, fmt.Errorf("create stamp directory: %w", err)
	}
	entries, err := os.ReadDir(e.directory)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), SyncPositionFilePrefix) && parseSyncPositionName(entry.Name()).storeID == storeID {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// saveName renames the store's file, or replaces it if it is not the expected one.
// On a full volume it leaves none, because only an outdated one could do harm.
func (e *externalSyncPositionFile) saveName(name syncPositionName) error {
	if e.directory == "" || name == e.name {
		return nil
	}
	path := filepath.Join(e.directory, name.String())
	err := os.Rename(filepath.Join(e.directory, e.name.String()), path)
	if errors.Is(err, fs.ErrNotExist) || disk.IsFull(err) {
		var formerNames []string
		formerNames, err = e.listNames(name.storeID)
		// The former volume would keep an outdated stamp, which could later prove an old image current.
		if id, idErr := readFileID(e.directory); idErr == nil && id.device != e.device {
			return fmt.Errorf("the stamp directory %s is on device %x, expected %x: its volume was unmounted or replaced", e.directory, id.device, e.device)
		}
		for _, formerName := range formerNames {
			err = errors.Join(err, os.Remove(filepath.Join(e.directory, formerName)))
		}
		if writeErr := os.WriteFile(path, nil, 0o600); !disk.IsFull(writeErr) {
			err = errors.Join(err, writeErr)
		}
	}
	if err == nil && e.sharedDeviceErr == nil {
		err = localfile.SyncDirectoryFS(vfs.Default, e.directory)
	}
	if err != nil {
		return fmt.Errorf("save stamp in %s: %w", e.directory, err)
	}
	e.name = name
	return nil
}
