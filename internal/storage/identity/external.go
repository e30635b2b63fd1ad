package identity

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/milvale/sidelog/internal/localfile"
	"github.com/milvale/sidelog/internal/storage/logstore"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

// externalMarker repeats the marker's name in a directory on another volume. It is the only
// local evidence that the data volume was rolled back to an image, which restores inodes too.
// It may be behind or missing, so several stores can share the directory and a cleanup is harmless.
type externalMarker struct {
	// directory is "" if there is none.
	directory string
	name      markerName
}

// isAheadOf reports whether the store once reached a position that it now lacks. That makes it a
// copy and not a lost store, so that a cluster can still go back to images of all its nodes.
func (e *externalMarker) isAheadOf(store *logstore.Store, storeID uint64) (bool, error) {
	names, err := e.listNames(storeID)
	for _, name := range names {
		if !store.HasReached(parseMarkerName(name).position) {
			return true, nil
		}
	}
	return false, err
}

// isWithin compares inodes, so that links and relative paths make no difference.
func (e *externalMarker) isWithin(dataDirectory string) bool {
	dataID, err := readFileID(dataDirectory)
	for path := e.directory; err == nil && e.directory != ""; path = filepath.Dir(path) {
		if id, _ := readFileID(path); id == dataID {
			return true
		} else if path == filepath.Dir(path) {
			break
		}
	}
	return false
}

func (e *externalMarker) listNames(storeID uint64) (names []string, err error) {
	if e.directory == "" {
		return nil, nil
	}
	if err := sidestore.CreateDirectory(vfs.Default, e.directory, 0o750); err != nil {
		return nil, fmt.Errorf("create stamp directory: %w", err)
	}
	entries, err := os.ReadDir(e.directory)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), MarkerPrefix) && parseMarkerName(entry.Name()).storeID == storeID {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// saveName renames the store's file without a sync, or durably replaces it if it is not the expected one.
func (e *externalMarker) saveName(name markerName) error {
	if e.directory == "" || name == e.name {
		return nil
	}
	path := filepath.Join(e.directory, name.String())
	err := os.Rename(filepath.Join(e.directory, e.name.String()), path)
	if errors.Is(err, fs.ErrNotExist) {
		var formerNames []string
		formerNames, err = e.listNames(name.storeID)
		for _, formerName := range formerNames {
			err = errors.Join(err, os.Remove(filepath.Join(e.directory, formerName)))
		}
		err = errors.Join(err, os.WriteFile(path, nil, 0o600), localfile.SyncDirectoryFS(vfs.Default, e.directory))
	}
	if err != nil {
		return fmt.Errorf("save stamp in %s: %w", e.directory, err)
	}
	e.name = name
	return nil
}
