package sidestore

import (
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/milvale/sidelog/internal/storage/disk"
)

const (
	defaultMaxCachedBytes = 4 << 20
	// cachedPeriod is how long after its sync a payload of up to Config.MaxCachedBytes is read through the page cache.
	cachedPeriod = 30 * time.Second
)

// dataFile does chunk I/O with O_DIRECT, which saves a copy, or through the page
// cache. In both modes a write reaches the device under its scheduler permit.
type dataFile struct {
	vfs.File
	isDirect atomic.Bool
}

// newDataFile uses the page cache if isCached is set or the file system has no O_DIRECT.
func newDataFile(file vfs.File, isCached bool) *dataFile {
	f := &dataFile{File: file}
	f.isDirect.Store(!isCached && disk.SetDirectIO(file, true) == nil)
	return f
}

func (f *dataFile) disableDirectIO() error {
	if !f.isDirect.Load() {
		return nil
	}
	if err := disk.SetDirectIO(f.File, false); err != nil {
		return err
	}
	f.isDirect.Store(false)
	return nil
}

// runWithFallback repeats operation without O_DIRECT if the file system
// accepted the flag but refuses the transfer.
func (f *dataFile) runWithFallback(operation func() error) error {
	wasDirect := f.isDirect.Load()
	err := operation()
	if wasDirect && errors.Is(err, syscall.EINVAL) && f.disableDirectIO() == nil {
		return operation()
	}
	return err
}

// writeBlocks returns when data has reached the device. With O_DIRECT, its
// address, its length and offset must be aligned.
func (f *dataFile) writeBlocks(data []byte, offset int64) error {
	return f.runWithFallback(func() error {
		if _, err := f.WriteAt(data, offset); err != nil || f.isDirect.Load() {
			return err
		}
		return disk.WriteBack(f.File, offset, int64(len(data)))
	})
}

// writeTail writes a final partial block through the page cache. No other write may be in flight.
func (f *dataFile) writeTail(data []byte, offset int64) error {
	if err := f.disableDirectIO(); err != nil {
		return err
	}
	_, err := f.WriteAt(data, offset)
	return err
}

// readChunk fills chunk, or returns ErrDamaged if the file is too short.
func (f *dataFile) readChunk(chunk *Chunk, offset int64) error {
	return f.runWithFallback(func() error {
		data := chunk.Bytes()
		if f.isDirect.Load() {
			data = data[:disk.RoundUpToBlock(int64(len(data)))]
		}
		switch readCount, err := f.ReadAt(data, offset); {
		case readCount >= len(chunk.Bytes()):
			return nil
		case err != nil && !errors.Is(err, io.EOF):
			return err
		default:
			return fmt.Errorf("%w: read %d bytes at offset %d, expected %d", ErrDamaged, readCount, offset, len(chunk.Bytes()))
		}
	})
}
