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
	// token orders creations and removals. It is a channel because it is held across I/O.
	token chan struct{}
}

func newBallast(fs vfs.FS, directory string, logger *slog.Logger) ballast {
	return ballast{fs: fs, path: fs.PathJoin(directory, ballastFileName), logger: logger, token: make(chan struct{}, 1)}
}

// RetryWithBallast repeats operation once if it hit a full disk and removing the ballast
// of the data directory freed space. It needs no open Store.
func RetryWithBallast(fs vfs.FS, directory string, operation func() error) error {
	err := operation()
	if isDiskFull(err) && fs.Remove(fs.PathJoin(directory, ballastFileName)) == nil {
		return operation()
	}
	return err
}

// exists asks the file system each time, because an operator may delete the file.
func (b *ballast) exists() bool {
	info, err := b.fs.Stat(b.path)
	return err == nil && info.Size() > 0
}

// createFile does nothing if the file exists. After a failure the next poll calls it again.
func (b *ballast) createFile(sizeBytes int64) {
	b.token <- struct{}{}
	defer func() { <-b.token }()
	if b.exists() {
		return
	}
	file, err := b.fs.Create(b.path, vfs.WriteCategoryUnspecified)
	if err == nil {
		if err = callFallocate(file, sizeBytes); errors.Is(err, errors.ErrUnsupported) {
			_, err = file.Write(make([]byte, min(sizeBytes, maxWrittenBallastBytes)))
		}
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		b.logger.Debug("cannot create the ballast file", "path", b.path, "error", err)
	}
}

// removeFile reports whether it freed space.
func (b *ballast) removeFile() bool {
	b.token <- struct{}{}
	defer func() { <-b.token }()
	if !b.exists() || b.fs.Remove(b.path) != nil {
		return false
	}
	b.logger.Warn("the file system is full; removed the ballast file", "path", b.path)
	return true
}
