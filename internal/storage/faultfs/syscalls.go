package faultfs

// A writable file hides its descriptor, so it offers the system calls that the
// side store would make with one: O_DIRECT, fallocate and ftruncate.

import (
	"os"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SetDirectIO makes ReadAt and WriteAt require the alignment of O_DIRECT. As on a
// device with a write cache, a direct write is not durable before a sync.
func (f *file) SetDirectIO(enabled bool) error {
	f.isDirect.Store(enabled)
	return nil
}

func (f *file) checkAlignment(operation Operation, buffer []byte, offset int64) error {
	address := int64(uintptr(unsafe.Pointer(unsafe.SliceData(buffer))))
	if f.isDirect.Load() && (address|offset|int64(len(buffer)))%BlockBytes != 0 {
		return &os.PathError{Op: string(operation), Path: f.name, Err: syscall.EINVAL}
	}
	return nil
}

// Allocate takes space for sizeBytes, and extends a shorter file with zeros.
func (f *file) Allocate(sizeBytes int64) error {
	return f.changeContent(OperationPreallocate, 0, sizeBytes, func(c *content) error {
		if err := f.allocateSpace(OperationPreallocate, sizeBytes); err != nil || sizeBytes <= c.sizeBytes {
			return err
		}
		if err := f.base.Preallocate(0, sizeBytes); err != nil {
			return err
		}
		if _, err := f.getBase().WriteAt([]byte{0}, sizeBytes-1); err != nil {
			return err
		}
		c.recordWrite(c.sizeBytes, sizeBytes)
		f.setDirty(true)
		return nil
	})
}

// Truncate shortens the file to sizeBytes.
func (f *file) Truncate(sizeBytes int64) error {
	return f.changeContent(OperationTruncate, sizeBytes, 0, func(c *content) error {
		if sizeBytes > c.sizeBytes {
			return &os.PathError{Op: string(OperationTruncate), Path: f.name, Err: syscall.EINVAL}
		}
		if err := f.truncateBase(sizeBytes); err != nil {
			return err
		}
		c.recordTruncation(sizeBytes)
		f.freeSpace(sizeBytes)
		f.setDirty(true)
		return nil
	})
}

// truncateBase replaces an in-memory file, which cannot shrink. All open handles then use the new one.
func (f *file) truncateBase(sizeBytes int64) error {
	if !f.fs.inMemory {
		return os.NewSyscallError("ftruncate", syscall.Ftruncate(int(f.base.Fd()), sizeBytes))
	}
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	name, exists := f.fs.findPath(f.node)
	if !exists {
		return &os.PathError{Op: string(OperationTruncate), Path: f.name, Err: syscall.ENOENT}
	}
	if err := f.fs.replaceContent(f.node, name, outcome{sizeBytes: sizeBytes}); err != nil {
		return err
	}
	replacement, err := f.fs.base.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
	if err == nil {
		f.node.replacement.Store(&replacement)
	}
	return err
}

// linkedFileInfo adds the link count that an in-memory base lacks.
type linkedFileInfo struct {
	vfs.FileInfo
	status syscall.Stat_t
}

func (i *linkedFileInfo) Sys() any { return &i.status }

// addLinkCount leaves info unchanged for a file that existed before New, whose other names are unknown.
func (fs *FS) addLinkCount(name string, info vfs.FileInfo) vfs.FileInfo {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	e, err := fs.findEntry(name)
	if err != nil {
		return info
	}
	node := e.directory.children[e.name]
	if node == nil || !node.hasKnownLinks {
		return info
	}
	linked := &linkedFileInfo{FileInfo: info}
	for range node.links { // The type of Nlink depends on the platform.
		linked.status.Nlink++
	}
	return linked
}
