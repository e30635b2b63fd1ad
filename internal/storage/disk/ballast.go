package disk

import (
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/milvale/sidelog/internal/localfile"
)

const (
	ballastFileName                = "ballast"
	maxBallastBytes                = 16 << 20
	minExtentBytes, maxExtentCount = 32 << 10, 64
	// maxWrittenBallastBytes applies without fallocate, where every byte must be written.
	maxWrittenBallastBytes = 256 << 10
	// maxGrowthBytes is how much of the rewrite ballast one poll writes without fallocate.
	maxGrowthBytes = 4 << 20
)

// ballast is a file whose removal gives the main store room for votes and
// truncations after another program has filled the file system.
type ballast struct {
	fs     vfs.FS
	path   string
	logger *slog.Logger
	// token orders creations and removals. It is a channel because it is held across I/O.
	token chan struct{}
}

func newBallast(fs vfs.FS, path string, logger *slog.Logger) ballast {
	return ballast{fs: fs, path: path, logger: logger, token: make(chan struct{}, 1)}
}

// RetryWithBallast repeats operation while it hits a full disk and a ballast of the data directory can free more. It needs no
// open Volume. The steps double, because XFS needs room for a whole transaction.
func RetryWithBallast(fs vfs.FS, directory string, operation func() error) error {
	err := operation()
	for IsFull(err) && releaseInode(fs, directory) {
		err = operation()
	}
	if IsFull(err) && fs.Remove(fs.PathJoin(directory, ballastFileName)) == nil && localfile.SyncDirectoryFS(fs, directory) == nil {
		err = operation()
	}
	for _, name := range []string{startBallastFileName, compactionBallastFileName, rewriteBallastFileName} {
		b := newBallast(fs, fs.PathJoin(directory, name), nil)
		for stepBytes := int64(startBallastStepBytes); IsFull(err) && b.shrinkFile(stepBytes); stepBytes *= 2 {
			err = operation()
		}
	}
	return err
}

// RemoveBallasts frees the space that a volume which is no longer used has reserved.
func RemoveBallasts(fs vfs.FS, directory string) {
	for _, name := range []string{ballastFileName, startBallastFileName, inodeBallastDirectoryName} {
		_ = fs.RemoveAll(fs.PathJoin(directory, name)) // What remains is harmless.
	}
}

// measureBytes asks the file system each time, because an operator may delete the file.
func (b *ballast) measureBytes() int64 {
	info, err := b.fs.Stat(b.path)
	if err != nil {
		return 0
	}
	return info.Size()
}

// allocateExtents extends file from fromBytes to sizeBytes in steps, because Btrfs frees nothing of a partly truncated extent.
func allocateExtents(file vfs.File, fromBytes, sizeBytes int64, allocate func(vfs.File, int64, int64) error) (err error) {
	for stepBytes := max(minExtentBytes, RoundUpToBlock(sizeBytes/maxExtentCount)); err == nil && fromBytes < sizeBytes; fromBytes += stepBytes {
		err = allocate(file, fromBytes, min(fromBytes+stepBytes, sizeBytes))
	}
	return err
}

// createFile does nothing if the file exists. After a failure the next poll calls it again.
func (b *ballast) createFile(sizeBytes int64) {
	b.token <- struct{}{}
	defer func() { <-b.token }()
	if b.measureBytes() > 0 {
		return
	}
	file, err := b.fs.Create(b.path, vfs.WriteCategoryUnspecified)
	if err == nil {
		if err = allocateExtents(file, 0, sizeBytes, callFallocate); errors.Is(err, errors.ErrUnsupported) {
			_, err = file.Write(make([]byte, min(sizeBytes, maxWrittenBallastBytes)))
		}
		// A start after a power loss may need the space.
		err = errors.Join(err, file.Sync(), file.Close(), localfile.SyncDirectoryFS(b.fs, b.fs.PathDir(b.path)))
	}
	if err != nil {
		b.logger.Debug("cannot create the ballast file", "path", b.path, "error", err)
	}
}

// growFile extends the file to sizeBytes, or creates it. After a failure the next poll calls it again.
func (b *ballast) growFile(sizeBytes int64) {
	b.token <- struct{}{}
	defer func() { <-b.token }()
	file, err := b.fs.OpenReadWrite(b.path, vfs.WriteCategoryUnspecified)
	if err == nil {
		if err = allocateExtents(file, b.measureBytes(), sizeBytes, allocateBlocksFrom); errors.Is(err, errors.ErrUnsupported) {
			currentBytes := min(b.measureBytes(), sizeBytes)
			_, err = file.WriteAt(make([]byte, min(sizeBytes-currentBytes, maxGrowthBytes)), currentBytes)
		}
		err = errors.Join(err, file.Sync(), file.Close(), localfile.SyncDirectoryFS(b.fs, b.fs.PathDir(b.path)))
	}
	if err != nil {
		b.logger.Debug("cannot extend the ballast file", "path", b.path, "error", err)
	}
}

// removeFile reports whether it freed space.
func (b *ballast) removeFile() bool {
	b.token <- struct{}{}
	defer func() { <-b.token }()
	if b.measureBytes() == 0 || b.fs.Remove(b.path) != nil {
		return false
	}
	b.logger.Warn("the file system is full; removed the ballast file", "path", b.path)
	return true
}

// shrinkFile frees releasedBytes or whatever is left, and reports whether it freed space.
func (b *ballast) shrinkFile(releasedBytes int64) bool { return b.shrinkFileAbove(releasedBytes, 0) }

// shrinkFileAbove is shrinkFile for the bytes after the first keptBytes.
func (b *ballast) shrinkFileAbove(releasedBytes, keptBytes int64) bool {
	b.token <- struct{}{}
	defer func() { <-b.token }()
	sizeBytes := b.measureBytes()
	if sizeBytes <= keptBytes {
		return false
	}
	err := truncateDurably(b.fs, b.path, max(sizeBytes-RoundUpToBlock(releasedBytes), keptBytes))
	if errors.Is(err, errors.ErrUnsupported) {
		err = b.fs.Remove(b.path)
	}
	return err == nil
}

func computeBallastBytes(quota, disk spaceLimit) int64 {
	return min(quota.unitBytes/2, disk.unitBytes/2, maxBallastBytes)
}

func (a *Account) getBallastBytes() int64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return computeBallastBytes(a.getLimitsLocked())
}

// fillBallast extends b towards sizeBytes, and leaves marginBytes free.
func (a *Account) fillBallast(b *ballast, sizeBytes, marginBytes int64) {
	currentBytes := b.measureBytes()
	if sizeBytes = min(sizeBytes, currentBytes+a.measureFreeBytes()-marginBytes) &^ (BlockBytes - 1); sizeBytes > currentBytes {
		b.growFile(sizeBytes)
	}
}

// lockFilling keeps other goroutines from extending the ballasts.
func (a *Account) lockFilling() (unlock func()) {
	a.fillToken <- struct{}{}
	return func() { <-a.fillToken }
}
