package disk

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/milvale/sidelog/internal/scheduler"
)

// The write categories that Pebble passes to vfs.FS.
const (
	walCategory        vfs.DiskWriteCategory = "pebble-wal"
	flushCategory      vfs.DiskWriteCategory = "pebble-memtable-flush"
	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"
)

// The main store's segment log names its files with SegmentPrefix. A segment of
// commits is treated as a WAL, and one of survivors as a table.
const (
	SegmentPrefix                          = "segment-"
	SegmentCategory  vfs.DiskWriteCategory = "segment-commits"
	SurvivorCategory vfs.DiskWriteCategory = "segment-survivors"
)

const (
	// writeBackBytes is how much of a table accumulates in the page cache.
	writeBackBytes = 512 << 10
	// A flush waits for the scheduler only while it writes flushPace times as fast as the WAL.
	flushPace          = 2
	lateWriteBackBytes = 2 << 20
	// diskFullRetryInterval also keeps Pebble's retry of a failed flush from spinning.
	diskFullRetryInterval = 250 * time.Millisecond
	// The releases for one write double up to maxCommitStepBytes, because XFS needs room for a whole transaction.
	maxCommitStepBytes = 64 << 10
)

// MainStoreFS returns the file system for Pebble. It schedules the write-back
// of flushes and compactions, and answers ENOSPC by removing the ballast.
// It remains usable after Close.
func (v *Volume) MainStoreFS() vfs.FS { return &mainStoreFS{FS: v.overlay, volume: v} }

// RetryWhileFull repeats a change of names on which a commit depends, as the main store does with its own writes.
func (v *Volume) RetryWhileFull(operation func() error) error {
	return (&mainStoreFS{volume: v}).retryWhileFull(vfs.WriteCategoryUnspecified, operation)
}

// StopWaitingForSpace makes the main store's writes fail on a full disk, so that it can be closed.
func (v *Volume) StopWaitingForSpace() { v.isStopping.Store(true) }

// SetFlushBacklog says whether several memtables wait for the running flush, which then bypasses the scheduler.
func (v *Volume) SetFlushBacklog(hasBacklog bool) { v.hasFlushBacklog.Store(hasBacklog) }

type mainStoreFS struct {
	vfs.FS
	volume *Volume
	// walBytes counts the bytes written to the WAL.
	walBytes atomic.Int64
	// failedCategories holds each category of tables whose last write failed.
	failedCategories sync.Map
}

func (m *mainStoreFS) Unwrap() vfs.FS { return m.FS }

func (m *mainStoreFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return m.openFile(category, func() (vfs.File, error) { return m.FS.Create(name, category) })
}

func (m *mainStoreFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == walCategory && !m.volume.overlay.isActive.Load() && HasOtherLinks(m.FS, oldName) { // The overlay reuses no WAL.
		if err := m.Remove(oldName); err != nil {
			return nil, err
		}
		return m.Create(newName, category)
	}
	return m.openFile(category, func() (vfs.File, error) { return m.FS.ReuseForWrite(oldName, newName, category) })
}

func (m *mainStoreFS) openFile(category vfs.DiskWriteCategory, open func() (vfs.File, error)) (file vfs.File, err error) {
	if _, hasFailed := m.failedCategories.LoadAndDelete(category); hasFailed {
		time.Sleep(diskFullRetryInterval)
	}
	if err := m.retryWhileFull(category, func() error { file, err = open(); return err }); err != nil {
		return nil, err
	}
	return &mainStoreFile{File: wrapWAL(file, category, m.hasRoom), fs: m, category: category}, nil
}

// hasRoom reports whether a file may take blocks ahead of its writes. Under the overlay, the tables need them.
func (m *mainStoreFS) hasRoom() bool {
	return m.volume.GetSpaceLevel() < SpaceExhausted && !m.volume.overlay.isActive.Load()
}

func (m *mainStoreFS) Rename(oldName, newName string) error {
	return m.retryWhileFull(vfs.WriteCategoryUnspecified, func() error { return m.FS.Rename(oldName, newName) })
}

// Remove frees a table or a segment in steps. Pebble calls it in the background, once no
// version needs the table. Under the overlay, the MANIFEST on the disk still does.
func (m *mainStoreFS) Remove(path string) error {
	m.volume.space.endLoan(path)
	if v := m.volume; (strings.HasSuffix(path, ".sst") || isSegment(m, path)) && !v.overlay.isActive.Load() {
		sizeBytes, err := GetUnsharedSize(v.config.FS, path)
		for err == nil && sizeBytes > FreeStepBytes && v.GetSpaceLevel() == SpaceOK && !v.isStopping.Load() {
			sizeBytes -= FreeStepBytes
			// After an error, the unlink frees the rest.
			err = v.RunFreeStep(v.ctx, scheduler.ClassMaintenance, func() error { return TruncateUnshared(v.config.FS, path, sizeBytes) })
		}
	}
	if isSegment(m, path) && m.volume.GetSpaceLevel() >= SpaceExhausted {
		defer m.volume.space.restoreBallasts()
	}
	return m.FS.Remove(path)
}

func isTableCategory(category vfs.DiskWriteCategory) bool {
	return category == flushCategory || category == compactionCategory || category == SurvivorCategory
}

func isWALCategory(category vfs.DiskWriteCategory) bool {
	return category == walCategory || category == SegmentCategory
}

func isSegment(fs vfs.FS, path string) bool {
	return strings.HasPrefix(fs.PathBase(path), SegmentPrefix)
}

// retryWhileFull repeats operation, which must not be a sync, while the disk is
// full: Pebble stops or panics if a WAL or MANIFEST write fails, whereas a stalled
// node resumes by itself. A table fails at once instead, so that its owner deletes
// it. The pause precedes the next attempt, when it holds no blocks that others need (I15).
func (m *mainStoreFS) retryWhileFull(category vfs.DiskWriteCategory, operation func() error) error {
	if category == flushCategory && m.volume.space.isStarting.Load() {
		category = walCategory // The start waits for this flush, which Pebble would repeat without a limit.
	}
	for stepBytes, waitDuration := int64(startBallastStepBytes), time.Duration(0); ; {
		err := operation()
		switch {
		case err == nil:
			return nil
		case IsFull(err) && m.volume.releaseSpace(category, stepBytes):
			stepBytes = min(2*stepBytes, maxCommitStepBytes)
		case isTableCategory(category):
			m.failedCategories.Store(category, true)
			return err
		case !IsFull(err):
			return err
		case waitDuration >= startSpaceTimeout && m.volume.space.isStarting.Load():
			return fmt.Errorf("%w: %w", ErrNoSpaceToStart, err)
		default:
			waitDuration += diskFullRetryInterval
			time.Sleep(diskFullRetryInterval)
			if m.volume.isStopping.Load() || m.volume.ctx.Err() != nil {
				return err
			}
		}
	}
}

// mainStoreFile is a file that Pebble writes sequentially.
type mainStoreFile struct {
	vfs.File
	fs       *mainStoreFS
	category vfs.DiskWriteCategory
	// The last dirtyBytes of a table's sizeBytes are not written back yet.
	sizeBytes, dirtyBytes int64
	// startWALBytes is fs.walBytes at a table's first write.
	startWALBytes int64
}

func (f *mainStoreFile) Write(data []byte) (writtenCount int, err error) {
	err = f.fs.retryWhileFull(f.category, func() error {
		count, err := f.File.Write(data[writtenCount:])
		writtenCount += count
		return err
	})
	f.fs.volume.space.recordMainStoreWrite(int64(writtenCount))
	if f.category == walCategory {
		f.fs.walBytes.Add(int64(writtenCount))
	}
	if err != nil || !isTableCategory(f.category) {
		return writtenCount, err
	}
	if f.sizeBytes == 0 {
		f.startWALBytes = f.fs.walBytes.Load()
	}
	f.sizeBytes += int64(writtenCount)
	f.dirtyBytes += int64(writtenCount)
	switch {
	case f.dirtyBytes < writeBackBytes:
	case !f.isFlushBehindWAL():
		err = f.runScheduled(func() error { return WriteBack(f.File, f.sizeBytes-f.dirtyBytes, f.dirtyBytes) })
	case f.dirtyBytes >= lateWriteBackBytes:
		// This waits only for the previous write-back, so the flush and the disk work at the same time.
		_, err = f.File.SyncTo(f.sizeBytes)
		f.dirtyBytes = 0
	}
	return writtenCount, err
}

// isFlushBehindWAL reports whether the file is a flush that is falling behind the WAL. It
// would stall all writes, which is worse than any queue delay.
func (f *mainStoreFile) isFlushBehindWAL() bool {
	walBytes := f.fs.walBytes.Load() - f.startWALBytes
	return f.category == flushCategory && (flushPace*walBytes > f.sizeBytes+lateWriteBackBytes || f.fs.volume.hasFlushBacklog.Load())
}

// Preallocate leaves the last free blocks to the writes that need them.
func (f *mainStoreFile) Preallocate(offset, lengthBytes int64) error {
	if !f.fs.hasRoom() {
		return nil
	}
	return f.File.Preallocate(offset, lengthBytes)
}

// SyncTo is redundant for a table, whose write-back Write schedules.
func (f *mainStoreFile) SyncTo(lengthBytes int64) (fullSync bool, err error) {
	if isTableCategory(f.category) {
		return false, nil
	}
	return f.File.SyncTo(lengthBytes)
}

func (f *mainStoreFile) Sync() error     { return f.runSync(f.File.Sync) }
func (f *mainStoreFile) SyncData() error { return f.runSync(f.File.SyncData) }

// runSync never retries: a failed sync may have dropped the dirty pages.
func (f *mainStoreFile) runSync(sync func() error) (err error) {
	if isTableCategory(f.category) {
		err = f.runScheduled(sync)
	} else {
		err = sync()
	}
	if IsFull(err) {
		f.fs.volume.space.handleDiskFull()
		time.Sleep(diskFullRetryInterval)
	}
	return err
}

// runScheduled runs an operation that writes the table's dirty bytes.
func (f *mainStoreFile) runScheduled(operation func() error) error {
	defer func() { f.dirtyBytes = 0 }()
	if f.isFlushBehindWAL() {
		return operation()
	}
	return f.fs.volume.queue.Run(context.Background(), scheduler.Request{Class: scheduler.ClassMaintenance, CostBytes: f.dirtyBytes}, operation)
}
