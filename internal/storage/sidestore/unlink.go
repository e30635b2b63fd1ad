package sidestore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/storage/disk"
	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	// One scheduler permit covers this many unlinks or this many freed bytes.
	unlinkBatchFileCount = 64
	unlinkBatchBytes     = 4 << 20
	// maxUnlinkDelay is the queue time after which unlinks bypass the scheduler.
	maxUnlinkDelay      = 5 * time.Second
	unlinkRetryInterval = time.Second
)

// orphan is a name that has neither a reference nor a pin. Link unlinks
// an orphan before it creates the same name, except after StageRetained.
type orphan struct {
	name         string
	chargedBytes int64
	// queueTime is zero while the file is retained for a former store.
	queueTime time.Time
	// busy is set during the unlink.
	busy bool
}

func isMissing(err error) bool { return errors.Is(err, fs.ErrNotExist) }

func (s *Store) queueUnlinkLocked(file *orphan) {
	file.queueTime = time.Now()
	s.orphans[file.name] = file
	s.unlinkQueue = append(s.unlinkQueue, file)
	wakeup.Notify(s.unlinkSignal)
}

// runUnlinker removes orphans one at a time, because freeing blocks is disk work
// on a file system that is mounted with discard. It does not sync the directory:
// an unlink that a crash undoes leaves an orphan for Recover.
func (s *Store) runUnlinker() {
	for s.ctx.Err() == nil {
		var retry <-chan time.Time
		signal := s.unlinkSignal
		if err := s.drainUnlinkQueue(); err != nil {
			s.logger.Warn("unlink failed and will be retried", "error", err)
			retry, signal = time.After(unlinkRetryInterval), nil
		}
		select {
		case <-signal:
		case <-retry:
		case <-s.ctx.Done():
		}
	}
}

func (s *Store) drainUnlinkQueue() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.unlinkQueue) > 0 && s.ctx.Err() == nil {
		ctx, cancel := context.WithDeadline(s.ctx, s.unlinkQueue[0].queueTime.Add(maxUnlinkDelay))
		s.mu.Unlock()
		permit, timeoutErr := s.side.GetQueue().Acquire(ctx, scheduler.Request{Class: scheduler.ClassMaintenance, CostBytes: ChunkBytes})
		cancel()
		s.mu.Lock()
		var err error
		if s.ctx.Err() == nil && (timeoutErr != nil || !s.shrinkLocked(s.unlinkQueue[0])) {
			err = s.unlinkBatchLocked()
		}
		permit.Release()
		if err != nil {
			return err
		}
	}
	return nil
}

// shrinkLocked frees the last unlinkBatchBytes of a larger file, and reports
// whether it did. Freeing a whole file can occupy the device for 0.2 ms per MiB.
func (s *Store) shrinkLocked(file *orphan) bool {
	remainingBytes := file.chargedBytes - unlinkBatchBytes
	if remainingBytes <= 0 || file.busy || s.orphans[file.name] != file {
		return false
	}
	if s.runIOLocked(&file.busy, func() error { return disk.TruncateUnshared(s.fs, s.getPath(file.name), remainingBytes) }) != nil {
		return false // The unlink frees the rest.
	}
	file.chargedBytes = remainingBytes
	s.space.AddSideBytes(-unlinkBatchBytes)
	return true
}

// unlinkBatchLocked unlinks from the head of the queue. A file that fails moves
// to the tail, so that it does not block the others.
func (s *Store) unlinkBatchLocked() error {
	var freedBytes int64
	for range min(len(s.unlinkQueue), unlinkBatchFileCount) {
		file := s.unlinkQueue[0]
		s.unlinkQueue[0], s.unlinkQueue = nil, s.unlinkQueue[1:]
		if err := s.unlinkLocked(file); err != nil {
			s.unlinkQueue = append(s.unlinkQueue, file)
			return err
		}
		if freedBytes += file.chargedBytes; freedBytes >= unlinkBatchBytes {
			break
		}
	}
	return nil
}

// unlinkLocked removes file unless another caller already has, in which case the
// name may belong to a new payload.
func (s *Store) unlinkLocked(file *orphan) error {
	for file.busy {
		s.ioDone.Wait()
	}
	if s.orphans[file.name] != file {
		return nil
	}
	err := s.runIOLocked(&file.busy, func() error { return s.fs.Remove(s.getPath(file.name)) })
	if err != nil && !isMissing(err) {
		return fmt.Errorf("unlink side file %s: %w", file.name, err)
	}
	delete(s.orphans, file.name)
	s.space.AddSideBytes(-file.chargedBytes)
	return nil
}
