package faultfs

import (
	"errors"
	"fmt"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// space enforces the limit that Faults.CapacityBytes or Faults.FreeBytes sets.
type space struct {
	// allocatedBytes is the net growth of all files since New; it can be negative.
	allocatedBytes int64
	limited        bool
	// maxAllocatedBytes is the value of allocatedBytes at which the disk is full.
	maxAllocatedBytes int64
	// totalBytes is 0 if the base's own total applies.
	totalBytes int64
}

func (s *space) getFreeBytes() int64 { return max(s.maxAllocatedBytes-s.allocatedBytes, 0) }

// allocateSpace grows the file's allocation to end, or fails with ENOSPC.
func (f *file) allocateSpace(operation Operation, end int64) error {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	growthBytes := end - f.node.allocatedBytes
	if growthBytes <= 0 || len(f.node.links) == 0 {
		return nil
	}
	if f.fs.space.limited && growthBytes > f.fs.space.getFreeBytes() {
		return &os.PathError{Op: string(operation), Path: f.name, Err: syscall.ENOSPC}
	}
	f.node.allocatedBytes = end
	f.fs.space.allocatedBytes += growthBytes
	return nil
}

// freeSpace shrinks the file's allocation to end.
func (f *file) freeSpace(end int64) {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	if end < f.node.allocatedBytes && len(f.node.links) > 0 {
		f.fs.space.allocatedBytes -= f.node.allocatedBytes - end
		f.node.allocatedBytes = end
	}
}

// setSpaceLimit requires fs.mu.
func (fs *FS) setSpaceLimit(faults Faults) error {
	limit := space{allocatedBytes: fs.space.allocatedBytes}
	switch {
	case faults.FreeBytes != nil:
		limit.limited, limit.maxAllocatedBytes = true, limit.allocatedBytes+*faults.FreeBytes
	case faults.CapacityBytes > 0:
		if faults.CapacityDirectory == "" && !fs.inMemory {
			return errors.New("capacity_bytes requires capacity_directory on a real file system")
		}
		usedBytes, err := fs.measureTree(faults.CapacityDirectory, map[*inode]bool{})
		if err != nil {
			return fmt.Errorf("measure capacity_directory %q: %w", faults.CapacityDirectory, err)
		}
		limit.limited, limit.totalBytes = true, faults.CapacityBytes
		limit.maxAllocatedBytes = limit.allocatedBytes + faults.CapacityBytes - usedBytes
	}
	fs.space = limit
	return nil
}

// measureTree returns the bytes allocated at or below name, counting each inode once.
func (fs *FS) measureTree(name string, visited map[*inode]bool) (int64, error) {
	node, err := fs.findInode(name)
	if err != nil || visited[node] {
		return 0, err
	}
	visited[node] = true
	if !node.isDirectory() {
		return node.allocatedBytes, nil
	}
	children, err := fs.base.List(name)
	if err != nil {
		return 0, err
	}
	var totalBytes int64
	for _, child := range children {
		childBytes, err := fs.measureTree(fs.PathJoin(name, child), visited)
		if err != nil {
			return 0, err
		}
		totalBytes += childBytes
	}
	return totalBytes, nil
}

// inMemoryDiskBytes is the size reported for a base that has no disk usage of its own.
const inMemoryDiskBytes = 1 << 40

// GetDiskUsage implements vfs.FS. It reflects the space limit in Faults.
func (fs *FS) GetDiskUsage(path string) (usage vfs.DiskUsage, err error) {
	err = fs.runPowered(func() error {
		usage, err = fs.base.GetDiskUsage(path)
		if errors.Is(err, vfs.ErrUnsupported) {
			usage, err = vfs.DiskUsage{AvailBytes: inMemoryDiskBytes, TotalBytes: inMemoryDiskBytes}, nil
		}
		return err
	})
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if err != nil || !fs.space.limited {
		return usage, err
	}
	if fs.space.totalBytes > 0 {
		usage.TotalBytes = uint64(fs.space.totalBytes)
	}
	usage.AvailBytes = min(usage.AvailBytes, usage.TotalBytes, uint64(fs.space.getFreeBytes()))
	usage.UsedBytes = usage.TotalBytes - usage.AvailBytes
	return usage, nil
}
