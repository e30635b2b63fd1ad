package faultfs

import (
	"errors"
	"os"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// file is an open file or directory.
type file struct {
	fs       *FS
	base     vfs.File
	node     *inode
	name     string
	writable bool
	position int64
	isDirect atomic.Bool
	// initialReplacement is node.replacement at the time when base was opened.
	initialReplacement *vfs.File
}

var _ vfs.File = (*file)(nil)

// getBase returns the handle with the file's content. Only base has the right position.
func (f *file) getBase() vfs.File {
	if replacement := f.node.replacement.Load(); replacement != f.initialReplacement {
		return *replacement
	}
	return f.base
}

// Close also works after power loss, so that callers can release descriptors.
func (f *file) Close() error { return f.base.Close() }

// Fd hides a writable descriptor: a write through it would bypass the undo log.
func (f *file) Fd() uintptr {
	if f.writable {
		return vfs.InvalidFd
	}
	return f.base.Fd()
}

func (f *file) Stat() (info vfs.FileInfo, err error) {
	err = f.fs.runPowered(func() error {
		info, err = f.getBase().Stat()
		return err
	})
	return info, err
}

func (f *file) Prefetch(offset, length int64) error {
	return f.fs.runPowered(func() error { return f.base.Prefetch(offset, length) })
}

// runOperation injects the faults for one operation on a range, then calls action.
func (f *file) runOperation(operation Operation, offset, length int64, action func() error) error {
	if err := f.fs.beginOperation(Event{Operation: operation, Path: f.name, Offset: offset, SizeBytes: length}); err != nil {
		return err
	}
	return f.fs.runPowered(action)
}

func (f *file) Read(buffer []byte) (count int, err error) {
	err = f.runOperation(OperationRead, f.position, int64(len(buffer)), func() error {
		if err := f.checkReadable(f.position, len(buffer)); err != nil {
			return err
		}
		if base := f.getBase(); base == f.base {
			count, err = base.Read(buffer)
		} else {
			count, err = base.ReadAt(buffer, f.position)
		}
		f.position += int64(count)
		return err
	})
	return count, err
}

func (f *file) ReadAt(buffer []byte, offset int64) (count int, err error) {
	if err := f.checkAlignment(OperationRead, buffer, offset); err != nil {
		return 0, err
	}
	err = f.runOperation(OperationRead, offset, int64(len(buffer)), func() error {
		if err := f.checkReadable(offset, len(buffer)); err != nil {
			return err
		}
		count, err = f.getBase().ReadAt(buffer, offset)
		return err
	})
	return count, err
}

func (f *file) Write(data []byte) (int, error) {
	count, err := f.writeRange(f.position, len(data), func() (int, error) {
		if base := f.getBase(); base != f.base {
			return base.WriteAt(data, f.position)
		}
		return f.base.Write(data)
	})
	f.position += int64(count)
	return count, err
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.checkAlignment(OperationWrite, data, offset); err != nil {
		return 0, err
	}
	return f.writeRange(offset, len(data), func() (int, error) { return f.getBase().WriteAt(data, offset) })
}

// changeContent is runOperation with exclusive use of a writable file's content.
func (f *file) changeContent(operation Operation, offset, length int64, change func(*content) error) error {
	if !f.writable {
		return &os.PathError{Op: string(operation), Path: f.name, Err: syscall.EBADF}
	}
	return f.runOperation(operation, offset, length, func() error {
		f.node.mu.Lock()
		defer f.node.mu.Unlock()
		return change(&f.node.content)
	})
}

func (f *file) writeRange(offset int64, length int, writeToBase func() (int, error)) (count int, err error) {
	err = f.changeContent(OperationWrite, offset, int64(length), func(c *content) error {
		end := offset + int64(length)
		if err := f.allocateSpace(OperationWrite, end); err != nil {
			return err
		}
		if err := c.saveBlocks(f.getBase(), offset, end); err != nil {
			return err
		}
		if count, err = writeToBase(); count > 0 {
			c.recordWrite(offset, offset+int64(count))
			f.setDirty(true)
			f.removeBadBlocks(offset, count)
		}
		return err
	})
	return count, err
}

func (f *file) setDirty(dirty bool) {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	if dirty && (len(f.node.links) > 0 || f.node.retainedHandle != nil) {
		f.fs.dirty[f.node] = struct{}{}
	} else {
		delete(f.fs.dirty, f.node)
	}
}

// Preallocate takes space but, as in vfs.Default, does not change the length.
func (f *file) Preallocate(offset, length int64) error {
	return f.runOperation(OperationPreallocate, offset, length, func() error {
		if err := f.allocateSpace(OperationPreallocate, offset+length); err != nil {
			return err
		}
		return f.base.Preallocate(offset, length)
	})
}

// SyncTo starts writeback on the base and never reports durability.
func (f *file) SyncTo(length int64) (fullSync bool, err error) {
	return false, f.runOperation(OperationSyncTo, 0, length, func() error {
		_, err := f.base.SyncTo(length)
		return err
	})
}

func (f *file) Sync() error { return f.runSync(f.base.Sync) }

func (f *file) SyncData() error { return f.runSync(f.base.SyncData) }

func (f *file) runSync(syncBase func() error) error {
	operation, syncInode := OperationSync, f.syncContent
	if f.node.isDirectory() {
		operation, syncInode = OperationSyncDirectory, f.syncEntries
	}
	if injected := f.fs.beginOperation(Event{Operation: operation, Path: f.name}); injected != nil {
		if errors.Is(injected, ErrPowerLoss) {
			return injected
		}
		syncBase = func() error { return injected }
	}
	return f.fs.runPowered(func() error { return syncInode(syncBase) })
}

func (f *file) syncContent(syncBase func() error) error {
	f.node.mu.Lock()
	defer f.node.mu.Unlock()
	if err := syncBase(); err != nil {
		f.node.content.recordFailedSync()
		return err
	}
	f.node.content.recordSync()
	f.setDirty(len(f.node.content.lost) > 0)
	return nil
}

// syncEntries covers only the changes that were complete when it began.
func (f *file) syncEntries(syncBase func() error) error {
	f.fs.mu.Lock()
	lastSequence := f.fs.editCount
	f.fs.mu.Unlock()
	err := syncBase()
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	f.fs.finishDirectorySync(f.node, lastSequence, err == nil)
	return err
}
