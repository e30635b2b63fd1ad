package sidestore

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/milvale/sidelog/internal/localfile"
)

// CreateDirectory creates path and its missing parents durably.
func CreateDirectory(fileSystem vfs.FS, path string, permissions fs.FileMode) error {
	parent := fileSystem.PathDir(path)
	if _, err := fileSystem.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return err
	}
	if err := CreateDirectory(fileSystem, parent, permissions); err != nil {
		return err
	}
	if err := fileSystem.MkdirAll(path, permissions); err != nil {
		return err
	}
	return localfile.SyncDirectoryFS(fileSystem, parent)
}

// openDirectory creates and opens path. It always syncs the parent, which an earlier process may have left unsynced.
func openDirectory(fileSystem vfs.FS, path string) (vfs.File, error) {
	if err := errors.Join(CreateDirectory(fileSystem, path, 0o700), localfile.SyncDirectoryFS(fileSystem, fileSystem.PathDir(path))); err != nil {
		return nil, err
	}
	return fileSystem.OpenDir(path)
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
	s.fail(err)
	return err
}

func (s *Store) fail(err error) {
	s.cancel(err)
	if s.config.OnFatal != nil {
		s.config.OnFatal(err)
	}
}
