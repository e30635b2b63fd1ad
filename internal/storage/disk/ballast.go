package disk

import (
	"errors"
	"log/slog"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/milvale/sidelog/internal/localfile"
)

const (
	// A file grows in several extents, because Btrfs frees nothing of a partly truncated one.
	minExtentBytes, maxExtentCount = 32 << 10, 64
	// maxGrowthBytes is how much one call writes without fallocate.
	maxGrowthBytes = 4 << 20
)

// ballast is a file that holds free space.
type ballast struct {
	fs     vfs.FS
	path   string
	logger *slog.Logger
	// token orders the changes of the file. It is a channel because it is held across I/O.
	token chan struct{}
	// keptBytes is the size below which shrinkFile does not go.
	keptBytes atomic.Int64
}

func newBallast(fs vfs.FS, path string, logger *slog.Logger) ballast {
	return ballast{fs: fs, path: path, logger: logger, token: make(chan struct{}, 1)}
}

func (b *ballast) lock() (unlock func()) {
	b.token <- struct{}{}
	return func() { <-b.token }
}

// measureBytes asks the file system each time, because an operator may delete the file.
func (b *ballast) measureBytes() int64 {
	info, err := b.fs.Stat(b.path)
	if err != nil {
		return 0
	}
	return info.Size()
}

func (b *ballast) getReleasableBytes() int64 { return max(b.measureBytes()-b.keptBytes.Load(), 0) }

// growFile extends the file to sizeBytes, or creates it. After a failure the next poll calls it again.
func (b *ballast) growFile(sizeBytes int64) {
	defer b.lock()()
	fromBytes := b.measureBytes()
	if fromBytes >= sizeBytes {
		return
	}
	file, err := b.fs.OpenReadWrite(b.path, vfs.WriteCategoryUnspecified)
	if err == nil {
		for offset, stepBytes := fromBytes, max(minExtentBytes, RoundUpToBlock(sizeBytes/maxExtentCount)); err == nil && offset < sizeBytes; offset += stepBytes {
			err = allocateBlocksFrom(file, offset, min(offset+stepBytes, sizeBytes))
		}
		if errors.Is(err, errors.ErrUnsupported) {
			_, err = file.WriteAt(make([]byte, min(sizeBytes-fromBytes, maxGrowthBytes)), fromBytes)
		}
		// A start after a power loss may need the space.
		err = errors.Join(err, file.Sync(), file.Close(), localfile.SyncDirectoryFS(b.fs, b.fs.PathDir(b.path)))
	}
	if err != nil {
		b.logger.Debug("cannot extend the ballast file", "path", b.path, "error", err)
	}
}

// removeFile reports whether it freed space.
func (b *ballast) removeFile() bool {
	defer b.lock()()
	if b.measureBytes() == 0 || b.fs.Remove(b.path) != nil {
		return false
	}
	b.logger.Warn("the file system is full; removed the ballast file", "path", b.path)
	return true
}

// shrinkFile frees releasedBytes or whatever is left above keptBytes, and reports whether it freed space.
func (b *ballast) shrinkFile(releasedBytes int64) bool {
	defer b.lock()()
	sizeBytes, keptBytes := b.measureBytes(), b.keptBytes.Load()
	if sizeBytes <= keptBytes {
		return false
	}
	err := truncateDurably(b.fs, b.path, max(sizeBytes-RoundUpToBlock(releasedBytes), keptBytes))
	if errors.Is(err, errors.ErrUnsupported) && !isSegment(b.fs, b.path) {
		err = b.fs.Remove(b.path)
	}
	return err == nil
}
