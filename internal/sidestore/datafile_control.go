package sidestore

import "github.com/cockroachdb/pebble/v2/vfs"

// descriptorlessFile offers, as methods, the system calls that vfs.File lacks.
// The files of the fault layer do, so fault tests take the same paths as a real disk.
type descriptorlessFile interface {
	SetDirectIO(enabled bool) error
	Allocate(sizeBytes int64) error
	Truncate(sizeBytes int64) error
}

func asDescriptorless(file vfs.File) (descriptorlessFile, bool) {
	methods, ok := file.(descriptorlessFile)
	return methods, ok && file.Fd() == vfs.InvalidFd
}

func setDirectIO(file vfs.File, enabled bool) error {
	if methods, ok := asDescriptorless(file); ok {
		return methods.SetDirectIO(enabled)
	}
	return callFcntlDirect(file, enabled)
}

func allocateBlocks(file vfs.File, sizeBytes int64) error {
	if methods, ok := asDescriptorless(file); ok {
		return methods.Allocate(sizeBytes)
	}
	return callFallocate(file, sizeBytes)
}

func truncateFile(file vfs.File, sizeBytes int64) error {
	if methods, ok := asDescriptorless(file); ok {
		return methods.Truncate(sizeBytes)
	}
	return callFtruncate(file, sizeBytes)
}
