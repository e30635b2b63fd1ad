package disk

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/milvale/sidelog/internal/localfile"
)

// Dropped entries share their files with live ones, so freeing them starts with a copy.
// The rewrite ballast holds the room for the copy of one segment (I15). On a full disk the copy
// overwrites this file, and a freed segment replaces it, so that another program gets none of its blocks.
// A file system that copies on write cannot reuse blocks, so there the copy releases the ballast in steps.

const minSegmentBytes, maxSegmentBytes = 8 << 10, 32 << 20

// GetSegmentBytes returns the size of the main store's segments on a disk of capacityBytes.
func GetSegmentBytes(capacityBytes int64) int64 {
	return max(minSegmentBytes, min(maxSegmentBytes, capacityBytes/64))
}

// getMaxRewriteBallastBytes adds a quarter of a segment for the commit and the checkpoints around the copy.
func getMaxRewriteBallastBytes(capacityBytes int64) int64 {
	return GetSegmentBytes(capacityBytes) * 5 / 4
}

// BorrowRewriteBallast renames the ballast to path and opens it for a rewrite. It returns nil if the rewrite must create a file instead.
func (v *Volume) BorrowRewriteBallast(path string) (file vfs.File, sizeBytes int64) {
	a, b := v.space, &v.space.rewriteBallast
	if v.GetSpaceLevel() == SpaceOK || a.hasFailedOverwrite.Load() || a.measureFreeBytes() >= getMaxRewriteBallastBytes(v.GetCapacityBytes()) {
		return nil, 0
	}
	defer b.lock()()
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
	borrowed := &borrowedFile{&mainStoreFile{File: file, fs: &mainStoreFS{FS: v.overlay, volume: v}, category: SurvivorCategory}, newBallast(b.fs, path, b.logger)}
	a.borrowedBallasts.Store(path, &borrowed.ballast)
	return borrowed, sizeBytes
}

// borrowedFile is a segment whose unwritten end is still a ballast.
type borrowedFile struct {
	*mainStoreFile
	ballast ballast
}

func (f *borrowedFile) Write(data []byte) (int, error) {
	endBytes, unlock := f.sizeBytes+int64(len(data)), f.ballast.lock()
	f.ballast.keptBytes.Store(RoundUpToBlock(endBytes))
	unlock()
	isOverwrite := endBytes <= f.ballast.measureBytes()
	writtenCount, err := f.mainStoreFile.Write(data)
	if IsFull(err) && isOverwrite {
		f.fs.volume.space.hasFailedOverwrite.Store(true)
	}
	return writtenCount, err
}

// shrinkBorrowedBallast reports whether any loan had an unwritten end. During a second rewrite, only that of the first may have one.
func (r *reserve) shrinkBorrowedBallast(releasedBytes int64) bool {
	for _, value := range r.borrowedBallasts.Range {
		if value.(*ballast).shrinkFile(releasedBytes) {
			return true
		}
	}
	return false
}

// endLoan precedes any other change of the segment at path. A concurrent release would extend it, or create it again.
func (r *reserve) endLoan(path string) {
	if value, exists := r.borrowedBallasts.LoadAndDelete(path); exists {
		b := value.(*ballast)
		defer b.lock()()
		b.keptBytes.Store(unlimitedBytes)
	}
}

// ReplaceRewriteBallast renames the obsolete segment at path to the ballast if that gains room, and reports whether it did.
func (v *Volume) ReplaceRewriteBallast(path string) bool {
	if v.space.endLoan(path); v.GetSpaceLevel() == SpaceOK {
		return false
	}
	b, maxBytes := &v.space.rewriteBallast, RoundUpToBlock(getMaxRewriteBallastBytes(v.GetCapacityBytes()))
	sizeBytes, err := GetUnsharedSize(b.fs, path)
	unlock := b.lock()
	isReplaced := err == nil && b.measureBytes() < min(sizeBytes, maxBytes) && b.fs.Rename(path, b.path) == nil
	unlock()
	if isReplaced {
		if sizeBytes > maxBytes {
			b.shrinkFile(sizeBytes - maxBytes)
		}
		v.space.restoreBallasts()
	}
	return isReplaced
}

// ReleaseSegmentEnd frees the blocks after the first keptBytes of a file from BorrowRewriteBallast.
func (v *Volume) ReleaseSegmentEnd(path string, keptBytes int64) error {
	v.space.endLoan(path)
	info, err := v.config.FS.Stat(path)
	if err != nil || info.Size() <= RoundUpToBlock(keptBytes) {
		return err
	}
	defer v.space.restoreBallasts()
	return truncateDurably(v.config.FS, path, RoundUpToBlock(keptBytes))
}
