package sidestore

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// syncShared returns after a sync of the whole file system that started after the call.
func (s *Store) syncShared(file vfs.File) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	state := &s.fileSystemSync
	for requiredCount := state.startedCount + 1; state.completedCount < requiredCount && state.err == nil; {
		if state.busy {
			s.ioDone.Wait()
			continue
		}
		state.startedCount++
		state.err = s.runIOLocked(&state.busy, func() error {
			slot, err := s.scheduler.acquireSlot(s.ctx, classSync, metadataCostBytes, 0)
			if err != nil {
				return err
			}
			defer slot.release()
			// Without a journal, syncfs does not end with a flush of the device's cache.
			return errors.Join(syncFileSystem(file), file.Sync())
		})
		state.completedCount++
	}
	return state.err
}
