package sidestore

import (
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	ballastFileName = "ballast"
	maxBallastBytes = 16 << 20
	// maxWrittenBallastBytes applies without fallocate, where every byte must be written.
	maxWrittenBallastBytes = 256 << 10
)

// ballast is a file whose removal gives the main store room for votes and
// truncations after another program has filled the file system.
type ballast struct {
	fs     vfs.FS
	path   string
	logger *slog.Logger
	// token guards exists. It is a channel because it is held across I/O.
	token  chan struct{}
	exists bool
}

func newBallast(fs vfs.FS, directory string, logger *slog.Logger) ballast {
	b := ballast{fs: fs, path: fs.PathJoin(directory, ballastFileName), logger: logger, token: make(chan struct{}, 1)}
	info, err := fs.Stat(b.path)
	b.exists = err == nil && info.Size() > 0
	return b
}

// createFile does nothing if the file exists. After a failure the next poll calls it again.
func (b *ballast) createFile(sizeBytes int64) {
	b.token <- struct{}{}
	defer func() { <-b.token }()
	if b.exists {
		return
	}
	file, err := b.fs.Create(b.path, vfs.WriteCategoryUnspecified)
	if err == nil {
		if err = callFallocate(file, sizeBytes); errors.Is(err, errors.ErrUnsupported) {
			_, err = file.Write(make([]byte, min(sizeBytes, maxWrittenBallastBytes)))
		}
		err = errors.Join(err, file.Close())
	}
	if b.exists = err == nil; !b.exists {
		b.logger.Debug("cannot create the ballast file", "path", b.path, "error", err)
	}
}

// removeFile reports whether it freed space.
func (b *ballast) removeFile() bool {
	b.token <- struct{}{}
	defer func() { <-b.token }()
	if !b.exists {
		return false
	}
	err := b.fs.Remove(b.path)
	if b.exists = err != nil && !isMissing(err); err == nil {
		b.logger.Warn("the file system is full; removed the ballast file", "path", b.path)
	}
	return err == nil
}
