package logstore

import (
	"cmp"
	"context"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"

	"github.com/milvale/sidelog/internal/storage/disk"
	"github.com/milvale/sidelog/internal/storage/segmentlog"
)

// salvagedPrefixes includes the segment log's 'h', which holds its salt.
var salvagedPrefixes = []byte{prefixCheckpoint, prefixEntry, 'h', prefixKey, prefixKeyIndex, prefixState, prefixTombstone, prefixValue}

// directoryScan reads the tables, WALs and segments of one lost main store file by
// file, so it needs no MANIFEST. It skips what is damaged, and writes nothing there.
type directoryScan struct {
	ctx      context.Context
	salvage  *Salvage
	segments segmentlog.Salvager
}

// scanDirectory fails if a file cannot be opened or a read lacks resources, which need not be lasting and so is no proof of a loss.
func (s *Salvage) scanDirectory(ctx context.Context, directory string) error {
	d := &directoryScan{ctx: ctx, salvage: s}
	d.segments = segmentlog.Salvager{FS: s.fs, IsPlausibleEntry: isPlausibleEntry, VisitEntry: s.addSegmentEntry, VisitBatch: d.scanBatch}
	names, err := s.fs.List(directory)
	// The segments come last, because they need the salt.
	for _, isPebblePass := range []bool{true, false} {
		for _, name := range names {
			if _, _, isWAL := wal.ParseLogFilename(name); err == nil && (isWAL || strings.HasSuffix(name, tableSuffix)) == isPebblePass {
				err = d.scanPath(s.fs.PathJoin(directory, name), isWAL)
			}
		}
	}
	return err
}

func isPlausibleEntry(index uint64, value []byte) bool {
	header, _, err := decodeEntryHeader(index, value)
	return err == nil && header.entryType <= uint64(EntryMembershipChange) && header.commit <= index
}

func (d *directoryScan) scanPath(path string, isWAL bool) error {
	info, err := d.salvage.fs.Stat(path)
	switch {
	case err != nil:
		return err
	case d.ctx.Err() != nil:
		return context.Cause(d.ctx)
	case info.IsDir(): // A store that was restored and lost again.
		return d.salvage.scanDirectory(d.ctx, path)
	}
	opened, err := d.salvage.fs.Open(path)
	if err != nil {
		return err
	}
	defer opened.Close()
	file := &disk.ScannedFile{File: opened}
	switch {
	case isWAL:
		err = d.scanWAL(file, info.Size())
	case strings.HasSuffix(path, tableSuffix):
		err = d.scanTable(file, path)
	default:
		err = d.segments.ScanFile(file, path, info.Size())
	}
	return cmp.Or(file.ResourceErr, err)
}

// borrowedFile keeps a table reader from closing its file.
type borrowedFile struct{ vfs.File }

func (borrowedFile) Close() error { return nil }

func (d *directoryScan) scanTable(file vfs.File, path string) error {
	readable, err := sstable.NewSimpleReadable(borrowedFile{file})
	if err != nil {
		return err
	}
	table, err := sstable.NewReader(d.ctx, readable, pebble.DefaultOptions().MakeReaderOptions())
	if err != nil {
		d.logDamage(path, err)
		_, err = d.scanDataBlocks(file, 0)
		return err
	}
	defer table.Close()
	for _, prefix := range salvagedPrefixes {
		if damage, err := d.scanTablePrefix(table, prefix); err != nil {
			return err
		} else if damage != nil {
			d.logDamage(path, damage)
			return d.scanDamagedTable(file, table)
		}
	}
	return nil
}

// scanDamagedTable reads the data blocks up to the first damaged one, and all later ones if the index locates them.
func (d *directoryScan) scanDamagedTable(file vfs.File, table *sstable.Reader) error {
	endOffset, err := d.scanDataBlocks(file, 0)
	if layout, damage := table.Layout(); damage == nil {
		for _, handle := range layout.Data {
			if err == nil && int64(handle.Offset) > endOffset {
				endOffset, err = d.scanDataBlocks(file, int64(handle.Offset))
			}
		}
	}
	return err
}

func (d *directoryScan) scanTablePrefix(table *sstable.Reader, prefix byte) (damage, err error) {
	iterator, damage := table.NewIter(sstable.NoTransforms, []byte{prefix}, []byte{prefix + 1}, sstable.AssertNoBlobHandles)
	if damage != nil {
		return damage, nil
	}
	defer iterator.Close()
	for pair := iterator.SeekGE([]byte{prefix}, 0); pair != nil && err == nil; pair = iterator.Next() {
		if value, _, damage := pair.Value(nil); damage == nil {
			err = d.addPair(pair.Kind(), pair.K.UserKey, value)
		}
	}
	return iterator.Error(), err
}

func (d *directoryScan) scanBatch(batch []byte) (err error) {
	for reader := batchrepr.Read(batch); err == nil; {
		kind, key, value, hasPair, _ := reader.Next() // A malformed batch ends like a complete one.
		if !hasPair {
			break
		}
		err = d.addPair(kind, key, value)
	}
	return err
}

func (d *directoryScan) addPair(kind pebble.InternalKeyKind, key, value []byte) error {
	if len(key) == 0 || (kind != pebble.InternalKeyKindSet && kind != pebble.InternalKeyKindSetWithDelete) {
		return nil
	}
	d.segments.ObserveKey(key, value)
	return d.salvage.addValue(key, value)
}

func (d *directoryScan) logDamage(path string, cause error) {
	if !disk.IsResourceExhausted(cause) {
		d.salvage.logger.Warn("skipping a damaged part of a lost store", "path", path, "error", cause.Error())
	}
}
