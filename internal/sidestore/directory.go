package sidestore

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// createDirectory creates and opens path. It syncs the parent, which an earlier
// process may have left unsynced, and every ancestor that gained an entry.
func createDirectory(fileSystem vfs.FS, path string) (vfs.File, error) {
	var ancestors []string
	for child := path; ; {
		parent := fileSystem.PathDir(child)
		ancestors = append(ancestors, parent)
		if _, err := fileSystem.Stat(parent); parent == child || !errors.Is(err, fs.ErrNotExist) {
			break
		}
		child = parent
	}
	if err := fileSystem.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	for _, ancestor := range ancestors {
		if err := SyncDirectory(fileSystem, ancestor); err != nil {
			return nil, err
		}
	}
	return fileSystem.OpenDir(path)
}

// SyncDirectory makes the entries of the directory at path durable.
func SyncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// directorySyncState lets concurrent callers share a sync. Syncs never overlap,
// because the kernel reports a write-back error to only one of them.
type directorySyncState struct {
	busy                         bool
	startedCount, completedCount uint64
	// err is permanent: after a failed sync, a later success proves nothing.
	err error
}

// syncDirectoryLocked returns after a sync that started after the call. It is
// on the commit path, so it bypasses the scheduler.
func (s *Store) syncDirectoryLocked() error {
	state := &s.directorySync
	requiredCount := state.startedCount + 1
	for state.completedCount < requiredCount {
		switch {
		case s.ctx.Err() != nil:
			return s.getFailure()
		case state.busy:
			s.ioDone.Wait()
		default:
			state.startedCount++
			if err := s.runIOLocked(&state.busy, s.syncDirectoryOrFail); err != nil {
				state.err = err
				return err
			}
			state.completedCount++
		}
	}
	return nil
}

func (s *Store) syncDirectoryOrFail() error {
	err := s.directory.Sync()
	if err == nil {
		return nil
	}
	err = fmt.Errorf("sync side directory %s: %w", s.directoryPath, err)
	s.cancel(err)
	if s.config.OnFatal != nil {
		s.config.OnFatal(err)
	}
	return err
}
