package faultfs

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
)

// BadBlock names the 4 KiB block of the file at Path that contains Offset.
type BadBlock struct {
	Path   string `json:"path"`
	Offset int64  `json:"offset"`
}

// AddBadBlocks makes every read that overlaps one of blocks fail with EIO. Like a
// bad sector, a block follows its file through renames, and a write to it makes it
// readable again. SetFaults does not affect it. A file that does not exist is skipped.
func (fs *FS) AddBadBlocks(blocks []BadBlock) error {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for _, block := range blocks {
		if block.Offset < 0 {
			return fmt.Errorf("offset %d of a bad block is negative", block.Offset)
		}
		if node, err := fs.findInode(block.Path); err == nil {
			node.badBlockOffsets = append(node.badBlockOffsets, block.Offset-block.Offset%BlockBytes)
		} else if !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return nil
}

func matchOverlappingBlocks(offset int64, length int) func(blockOffset int64) bool {
	return func(blockOffset int64) bool {
		return max(offset, blockOffset) < min(offset+int64(length), blockOffset+BlockBytes)
	}
}

func (f *file) checkReadable(offset int64, length int) error {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	if slices.ContainsFunc(f.node.badBlockOffsets, matchOverlappingBlocks(offset, length)) {
		return &os.PathError{Op: string(OperationRead), Path: f.name, Err: syscall.EIO}
	}
	return nil
}

func (f *file) removeBadBlocks(offset int64, length int) {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	f.node.badBlockOffsets = slices.DeleteFunc(f.node.badBlockOffsets, matchOverlappingBlocks(offset, length))
}
