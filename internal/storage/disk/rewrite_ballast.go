package disk

import (
	"math/bits"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/milvale/sidelog/internal/localfile"
)

// Dropped entries share their files with live ones, so freeing them starts with a copy.
// The rewrite ballast holds the room for the copy of one segment (I15). On a full disk the copy
// overwrites this file, and a freed segment replaces it, so that another program gets none of its blocks.
// A file system that copies on write cannot reuse blocks, so there the copy releases the ballast in steps.

const (
	rewriteBallastFileName = "ballast.rewrite"
	maxSegmentBytes        = 32 << 20
	minSegmentBytes        = 8 << 10
	// rewriteBallastStepCount is the number of steps that release the whole ballast.
	rewriteBallastStepCount = 32
)

// GetSegmentBytes returns the size of the main store's segments on a disk of capacityBytes.
func GetSegmentBytes(capacityBytes int64) int64 {
	return max(minSegmentBytes, min(maxSegmentBytes, capacityBytes/64))
}

// getMaxRewriteBallastBytes adds a quarter of a segment for the commit and the checkpoints around the copy.
func getMaxRewriteBallastBytes(capacityBytes int64) int64 {
	return GetSegmentBytes(capacityBytes) * 5 / 4
}

// getRewriteBallastBytes returns the size that the rewrite ballast should have, and that of one step.
func (a *Account) getRewriteBallastBytes() (sizeBytes, stepBytes int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	sizeBytes = getMaxRewriteBallastBytes(min(a.maxDiskBytes, a.diskTotalBytes))
	// No copy exceeds the main store. Rounding up to a power of two makes growth rare.
	mainStoreBytes := a.getMainStoreBytesLocked()
	sizeBytes = min(sizeBytes, min(mainStoreBytes, 1)<<bits.Len64(uint64(mainStoreBytes)))
	return RoundUpToBlock(sizeBytes), max(startBallastStepBytes, sizeBytes/rewriteBallastStepCount)
}

// releaseRewriteStep reports whether it freed space.
func (a *Account) releaseRewriteStep() bool {
	_, stepBytes := a.getRewriteBallastBytes()
	return a.rewriteBallast.shrinkFile(stepBytes)
}

// BorrowRewriteBallast renames the ballast to path and opens it for a rewrite. It returns nil if the rewrite must create a file instead.
func (v *Volume) BorrowRewriteBallast(path string) (file vfs.File, sizeBytes int64) {
	a, b := v.space, &v.space.rewriteBallast
	if v.GetSpaceLevel() == SpaceOK || a.hasFailedOverwrite.Load() || a.measureFreeBytes() >= getMaxRewriteBallastBytes(v.GetCapacityBytes()) {
		return nil, 0
	}
	b.token <- struct{}{}
	defer func() { <-b.token }()
	sizeBytes, err := GetUnsharedSize(b.fs, b.path)
	if err != nil || b.fs.Rename(b.path, path) != nil {
		return nil, 0
	}
	// If the former name returned after a crash, a release of the ballast would cut off entries.
	if err = localfile.SyncDirectoryFS(b.fs, a.directory); err == nil {
		file, err = b.fs.OpenReadWrite(path, SurvivorCategory)
	}
	if err != nil {
		_ = b.fs.Rename(path, b.path) // Otherwise the creation of path unlinks the file.
		return nil, 0
	}
	return &mainStoreFile{File: file, fs: &mainStoreFS{FS: v.overlay, volume: v}, category: SurvivorCategory, borrowedBytes: sizeBytes}, sizeBytes
}

// ReplaceRewriteBallast renames the obsolete segment at path to the ballast if that gains room, and reports whether it did.
func (v *Volume) ReplaceRewriteBallast(path string) bool {
	if v.GetSpaceLevel() == SpaceOK {
		return false
	}
	b, maxBytes := &v.space.rewriteBallast, RoundUpToBlock(getMaxRewriteBallastBytes(v.GetCapacityBytes()))
	sizeBytes, err := GetUnsharedSize(b.fs, path)
	b.token <- struct{}{}
	isReplaced := err == nil && b.measureBytes() < min(sizeBytes, maxBytes) && b.fs.Rename(path, b.path) == nil
	<-b.token
	if isReplaced {
		b.shrinkFileAbove(sizeBytes, maxBytes)
		v.space.restoreBallasts()
	}
	return isReplaced
}

// ReleaseSegmentEnd frees the blocks after the first keptBytes of a file from BorrowRewriteBallast.
func (v *Volume) ReleaseSegmentEnd(path string, keptBytes int64) error {
	info, err := v.config.FS.Stat(path)
	if err != nil || info.Size() <= RoundUpToBlock(keptBytes) {
		return err
	}
	defer v.space.restoreBallasts()
	return truncateDurably(v.config.FS, path, RoundUpToBlock(keptBytes))
}
