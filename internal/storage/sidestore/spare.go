package sidestore

// A released file is kept for a few seconds as a spare if uploads are running, and
// the next upload of a similar size overwrites it. That saves freeing and
// allocating its blocks. With the discard mount option, freeing can take as long
// as writing, and WAL syncs wait for it.
//
// A spare is an orphan, so its name is durably unreferenced (I2). If a crash
// undoes its rename, Recover removes the old name whatever it then holds.

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/milvale/sidelog/internal/storage/disk"
)

const (
	// spareTimeout is how long a spare waits for an upload. With maxUnlinkDelay, a
	// truncated file is gone within 9 s.
	spareTimeout  = 4 * time.Second
	maxSpareCount = 4096
	// Spares take at most 1/spareSpaceDivisor of the space that is left for imports.
	spareSpaceDivisor = 16
	// minSpareHeadroomBytes keeps spares from being why an import is refused.
	minSpareHeadroomBytes = 2 << 30
)

// spareList is guarded by Store.mu.
type spareList struct {
	// files is sorted by size.
	files      []*orphan
	totalBytes int64
}

func (l *spareList) findPosition(sizeBytes int64) int {
	index, _ := slices.BinarySearchFunc(l.files, sizeBytes, func(file *orphan, sizeBytes int64) int {
		return cmp.Compare(file.chargedBytes, sizeBytes)
	})
	return index
}

func (l *spareList) removeFile(index int) *orphan {
	file := l.files[index]
	l.files = slices.Delete(l.files, index, index+1)
	l.totalBytes -= file.chargedBytes
	return file
}

// takeNearest returns the spare whose size is nearest to sizeBytes, or nil. It
// leaves one of more than twice that size, most of which would be freed.
//
// A small file never grows. Each growth adds an extent, which is one more device
// request for every later write of the file and for its removal.
func (l *spareList) takeNearest(sizeBytes int64, isSmall bool) *orphan {
	index := l.findPosition(sizeBytes)
	maxExcessBytes, mayGrow := sizeBytes, index > 0 && !isSmall
	if mayGrow {
		maxExcessBytes = sizeBytes - l.files[index-1].chargedBytes
	}
	switch {
	case index < len(l.files) && l.files[index].chargedBytes-sizeBytes < maxExcessBytes:
		return l.removeFile(index)
	case mayGrow:
		return l.removeFile(index - 1)
	default:
		return nil
	}
}

// addSpareLocked reports whether it kept file, the last name of an intact payload.
// The time for which a pin has kept the file since releaseTime counts towards spareTimeout.
func (s *Store) addSpareLocked(file *orphan, releaseTime time.Time) bool {
	timeout := time.Until(releaseTime.Add(spareTimeout))
	spares, headroomBytes := &s.spares, s.space.GetImportHeadroomBytes()
	if s.ctx.Err() != nil || timeout <= 0 || len(s.writers) == 0 || len(spares.files) >= maxSpareCount ||
		headroomBytes < minSpareHeadroomBytes || spares.totalBytes+file.chargedBytes > headroomBytes/spareSpaceDivisor {
		return false
	}
	file.queueTime = time.Now()
	s.orphans[file.name] = file
	spares.files = slices.Insert(spares.files, spares.findPosition(file.chargedBytes), file)
	spares.totalBytes += file.chargedBytes
	time.AfterFunc(timeout, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if index := slices.Index(spares.files, file); index >= 0 {
			s.dropSpareLocked(spares.removeFile(index))
		}
	})
	return true
}

// dropSpareLocked queues the unlink of a former spare, unless Link has taken its name.
func (s *Store) dropSpareLocked(file *orphan) {
	if s.orphans[file.name] == file {
		s.queueUnlinkLocked(file)
	}
}

func (s *Store) dropAllSparesLocked() {
	for len(s.spares.files) > 0 {
		s.dropSpareLocked(s.spares.removeFile(len(s.spares.files) - 1))
	}
}

// reuseSpare renames a spare to stagedName and opens it, with at most sizeBytes of obsolete
// content. It returns nil if no spare is suitable, and may then leave a file at stagedName.
func (s *Store) reuseSpare(ctx context.Context, stagedName string, sizeBytes int64) vfs.File {
	if s.createPermit.Acquire(ctx, 1) != nil {
		return nil
	}
	file, spareBytes := s.takeSpare(stagedName, sizeBytes)
	// The truncation may wait for a discard, which must not delay other uploads.
	s.createPermit.Release(1)
	if file == nil || spareBytes <= sizeBytes {
		return file
	}
	// A size within a block makes the file system read and zero that block, which a small file has in the page cache.
	if sizeBytes > s.config.MaxCachedBytes {
		sizeBytes &^= disk.BlockBytes - 1
	}
	if disk.TruncateFile(file, sizeBytes) != nil {
		_ = file.Close() // Nothing was written.
		return nil
	}
	return file
}

func (s *Store) takeSpare(stagedName string, sizeBytes int64) (file vfs.File, spareBytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	spare := s.spares.takeNearest(disk.RoundUpToBlock(sizeBytes), sizeBytes <= s.config.MaxCachedBytes)
	if spare == nil {
		return nil, 0
	}
	if spare.busy || s.orphans[spare.name] != spare || s.runIOLocked(&spare.busy, func() (err error) {
		if spareBytes, err = disk.GetUnsharedSize(s.fs, s.getPath(spare.name)); err == nil {
			file, err = s.fs.ReuseForWrite(s.getPath(spare.name), s.getPath(stagedName), writeCategory)
		}
		return err
	}) != nil {
		s.dropSpareLocked(spare)
		return nil, 0
	}
	delete(s.orphans, spare.name)
	s.space.AddSideBytes(-spare.chargedBytes)
	return file, spareBytes
}
