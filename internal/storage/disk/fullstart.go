package disk

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"

	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	// A start needs room for twice its WALs, since a table can exceed its WAL, and for openMarginBytes.
	openMarginBytes = 8 << 20
	// startRoomBytes covers the files of a start on XFS, while another program takes the room of each transaction.
	startRoomBytes = 2 << 20
	// persistMarginBytes stays free for the WAL while the overlay moves to the disk.
	persistMarginBytes   = 16 << 10
	persistRetryInterval = time.Second
	// startSpaceTimeout lets the file system finish its deferred freeing of blocks.
	startSpaceTimeout = 5 * time.Second
)

// ErrNoSpaceToStart ends a start whose write has waited for startSpaceTimeout.
var ErrNoSpaceToStart = errors.New("the volume is full and the ballast files are spent; free some space outside the data directory")

// OpenMainStore calls open, which opens the main store in directory on MainStoreFS. If the
// disk may lack room for the flush of its WALs, new tables stay in memory until there is room.
// Until FinishStart, a write that gets no space fails after startSpaceTimeout.
func (v *Volume) OpenMainStore(directory string, open func() error) error {
	v.space.isStarting.Store(true)
	v.space.startBallast.keptBytes.Store(0)
	if err := v.prepareFullStart(directory); err != nil {
		return fmt.Errorf("prepare %s for a start on a full disk: %w", directory, err)
	}
	if err := open(); err != nil {
		return err
	}
	if v.overlay.isActive.Load() {
		v.goroutines.Go(v.persistOverlay)
	}
	return nil
}

// MayLackRoomToStart reports whether the start is one on a full disk, with less than startRoomBytes in
// the ballasts. The WALs and the MANIFEST are then durable. Only the open function of OpenMainStore may call it.
func (v *Volume) MayLackRoomToStart() bool {
	a := v.space
	return v.overlay.isActive.Load() && a.startBallast.measureBytes()+a.rewriteBallast.measureBytes() < startRoomBytes && v.GetSpaceLevel() >= SpaceExhausted
}

func (v *Volume) prepareFullStart(directory string) error {
	logs, err := wal.Scan(wal.Dir{FS: v.config.FS, Dirname: directory})
	if err != nil || len(logs) == 0 {
		return nil //nolint:nilerr // The main store is new, or its own Open reports the error.
	}
	paths, sizes, walBytes := make([]string, len(logs)), make([]int64, len(logs)), int64(0)
	for i, log := range logs {
		_, paths[i] = log.SegmentLocation(0)
		info, err := v.config.FS.Stat(paths[i])
		if err != nil {
			return err
		}
		sizes[i], walBytes = info.Size(), walBytes+info.Size()
	}
	if v.space.measureFreeBytes() >= 2*walBytes+openMarginBytes && measureInodes(v.config.FS, directory).freeCount >= openInodeCount {
		return nil
	}
	// The WALs become the only durable copy, and Pebble accepts a torn tail only in the
	// newest. The truncations also free the preallocated blocks, which is room for the next WAL.
	last := len(logs) - 1
	if sizes[last], err = findEndOfRecords(logs[last], sizes[last]); err != nil {
		return fmt.Errorf("read %s: %w", paths[last], err)
	}
	for i, path := range paths {
		if err := truncateDurably(v.config.FS, path, sizes[i]); errors.Is(err, errors.ErrUnsupported) {
			return nil
		} else if err != nil {
			return err
		}
	}
	if err := v.writeMainStoreLogsAgain(directory, paths); err != nil {
		return err
	}
	v.config.Logger.Warn("the disk is nearly full; new tables of the main store stay in memory until there is room", "wal_bytes", walBytes)
	return errors.Join(v.config.RemoveStagedFiles(), v.overlay.activate(directory, paths, walBytes))
}

// writeMainStoreLogsAgain makes the WALs and MANIFESTs durable, which an ordinary start replaces.
// A failed sync may have left clean pages that the disk lacks, and another sync would skip those.
func (v *Volume) writeMainStoreLogsAgain(directory string, walPaths []string) error {
	names, err := v.config.FS.List(directory)
	for _, name := range names {
		if path := v.config.FS.PathJoin(directory, name); strings.HasPrefix(name, "MANIFEST-") || slices.Contains(walPaths, path) {
			// A file system that copies on write needs room for it.
			if err := RetryWithBallast(v.config.FS, v.config.Directory, func() error { return writeFileAgain(v.config.FS, path) }); err != nil {
				return fmt.Errorf("write %s again: %w", path, err)
			}
		}
	}
	return err
}

// writeFileAgain overwrites a file with its own bytes, and syncs it. It may be repeated after a failed sync.
func writeFileAgain(fs vfs.FS, path string) error {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = io.Copy(io.NewOffsetWriter(file, 0), file); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// findEndOfRecords returns sizeBytes for a corrupt WAL, so that Pebble reports it.
// It fails after a read error, which Pebble may not get on its own read.
func findEndOfRecords(log wal.LogicalLog, sizeBytes int64) (int64, error) {
	reader := log.OpenForRead()
	defer reader.Close()
	for {
		switch _, offset, err := reader.NextRecord(); {
		case errors.Is(err, io.EOF) || errors.Is(err, record.ErrUnexpectedEOF):
			return offset.Physical, nil
		case IsInvalidRecord(err) || pebble.IsCorruptionError(err):
			return sizeBytes, nil
		case err != nil:
			return 0, err
		}
	}
}

// IsInvalidRecord differs from record.IsInvalidRecord in that it unwraps err, as the error for one flipped bit requires.
func IsInvalidRecord(err error) bool {
	return errors.Is(err, record.ErrInvalidChunk) || errors.Is(err, record.ErrZeroedChunk) || errors.Is(err, record.ErrUnexpectedEOF)
}

func truncateDurably(fs vfs.FS, path string, sizeBytes int64) error {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(TruncateFile(file, sizeBytes), file.Sync(), file.Close())
}

// persistOverlay waits until truncation has freed enough space or shrunk the tables.
func (v *Volume) persistOverlay() {
	for isRunning := true; isRunning; isRunning = wakeup.Sleep(v.ctx, persistRetryInterval) {
		switch err := v.persistOverlayIfItFits(); {
		case !v.overlay.isActive.Load():
			v.config.Logger.Info("the main store's tables are on the disk again")
			v.space.RequestPoll()
			return
		case errors.Is(err, errOverlayUndecided):
			v.config.OnFatal(err)
			return
		case err != nil:
			v.config.Logger.Warn("cannot move the main store's tables to the disk yet", "error", err)
		}
	}
}

// persistOverlayIfItFits may spend the ballasts, because the removal of the replayed WALs returns the space.
func (v *Volume) persistOverlayIfItFits() error {
	defer v.space.lockFilling()()
	missingBytes := v.overlay.getRequiredBytes() + persistMarginBytes - v.space.measureFreeBytes()
	// Without the overlay, flushes need the ballast, so there must be room for all of it.
	hasRoomForBallast := v.space.ballast.measureBytes()+v.overlay.measureDeferredBytes()-missingBytes >= v.space.getBallastBytes()
	if !hasRoomForBallast || measureInodes(v.config.FS, v.config.Directory).freeCount < v.overlay.countFiles()+openInodeCount || !v.space.releaseBytes(missingBytes) {
		return nil
	}
	defer v.space.fillBallastsLocked(restoreMarginBytes)
	if err := v.overlay.persistFiles(); err != nil {
		return err
	}
	v.space.createBallast()
	return nil
}
