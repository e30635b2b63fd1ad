package disk

import (
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/milvale/sidelog/internal/localfile"
)

const (
	ballastFileName = "ballast"
	maxBallastBytes = 16 << 20
	// The start ballast is for a start on a full disk, after the running node has spent the other.
	// It is released in steps, so that the program which filled the disk cannot take the rest.
	startBallastFileName  = "ballast.start"
	startBallastStepBytes = 8 << 10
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

// RetryWithBallast repeats operation if it hit a full disk and removing a ballast
// of the data directory freed space. It needs no open Volume.
func RetryWithBallast(fs vfs.FS, directory string, operation func() error) error {
	err := operation()
	for _, name := range []string{ballastFileName, startBallastFileName} {
		if IsFull(err) && fs.Remove(fs.PathJoin(directory, name)) == nil && localfile.SyncDirectoryFS(fs, directory) == nil {
			err = operation()
		}
	}
	return err
}

// measureBytes asks the file system each time, because an operator may delete the file.
func (b *ballast) measureBytes() int64 {
	info, err := b.fs.Stat(b.path)
	if err != nil {
		return 0
	}
	return info.Size()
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
		if err = callFallocate(file, sizeBytes); errors.Is(err, errors.ErrUnsupported) {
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
		if err = AllocateBlocks(file, sizeBytes); errors.Is(err, errors.ErrUnsupported) {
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
func (b *ballast) shrinkFile(releasedBytes int64) bool {
	b.token <- struct{}{}
	defer func() { <-b.token }()
	sizeBytes := b.measureBytes()
	if sizeBytes == 0 {
		return false
	}
	err := truncateDurably(b.fs, b.path, max(sizeBytes-RoundUpToBlock(releasedBytes), 0))
	if errors.Is(err, errors.ErrUnsupported) {
		err = b.fs.Remove(b.path)
	}
	return err == nil
}

func computeBallastBytes(quota, disk spaceLimit) int64 {
	return min(quota.unitBytes/2, disk.unitBytes/2, maxBallastBytes)
}

// fillStartBallast creates the start ballast if it is missing or nearly spent.
func (a *Account) fillStartBallast() {
	a.mu.Lock()
	sizeBytes := computeBallastBytes(a.getLimitsLocked()) / 4
	a.mu.Unlock()
	if a.startBallast.measureBytes() < min(sizeBytes, maxWrittenBallastBytes) {
		a.startBallast.shrinkFile(sizeBytes)
	}
	a.startBallast.createFile(sizeBytes)
}
