package logstore

import (
	"context"
	"io"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
	"go.etcd.io/raft/v3/raftpb"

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

// scanDirectory fails if a file cannot be opened, which need not be lasting and so is no proof of a loss.
func (s *Salvage) scanDirectory(ctx context.Context, directory string) error {
	d := &directoryScan{ctx: ctx, salvage: s}
	d.segments = segmentlog.Salvager{FS: s.fs, IsPlausibleEntry: isPlausibleEntry, VisitEntry: s.addSegmentEntry, VisitBatch: d.scanBatch}
	names, err := s.fs.List(directory)
	if err == nil {
		err = d.scanWALs(directory)
	}
	// The segments come last, because they need the salt.
	for _, isTablePass := range []bool{true, false} {
		for _, name := range names {
			if err == nil && strings.HasSuffix(name, ".sst") == isTablePass {
				err = d.scanPath(s.fs.PathJoin(directory, name), isTablePass)
			}
		}
	}
	return err
}

func isPlausibleEntry(index uint64, value []byte) bool {
	header, _, err := decodeEntryHeader(index, value)
	return err == nil && header.entryType <= uint64(raftpb.EntryConfChange) && header.commit <= index
}

func (d *directoryScan) scanPath(path string, isTable bool) error {
	info, err := d.salvage.fs.Stat(path)
	switch {
	case err != nil:
		return err
	case d.ctx.Err() != nil:
		return context.Cause(d.ctx)
	case info.IsDir(): // A store that was restored and lost again.
		return d.salvage.scanDirectory(d.ctx, path)
	}
	file, err := d.salvage.fs.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if isTable {
		return d.scanTable(file, path)
	}
	return d.segments.ScanFile(file, path, info.Size())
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
		return nil
	}
	defer table.Close()
	for _, prefix := range salvagedPrefixes {
		// An iterator stops at a damaged block, so a second one approaches that block from the end.
		for _, isBackward := range []bool{false, true} {
			damage, err := d.scanTablePrefix(table, prefix, isBackward)
			if err != nil {
				return err
			} else if damage == nil {
				break
			}
			d.logDamage(path, damage)
		}
	}
	return nil
}

func (d *directoryScan) scanTablePrefix(table *sstable.Reader, prefix byte, isBackward bool) (damage, err error) {
	iterator, damage := table.NewIter(sstable.NoTransforms, []byte{prefix}, []byte{prefix + 1}, sstable.AssertNoBlobHandles)
	if damage != nil {
		return damage, nil
	}
	defer iterator.Close()
	pair, advance := iterator.SeekGE([]byte{prefix}, 0), iterator.Next
	if isBackward {
		pair, advance = iterator.SeekLT([]byte{prefix + 1}, 0), iterator.Prev
	}
	for ; pair != nil && err == nil; pair = advance() {
		if value, _, damage := pair.Value(nil); damage == nil {
			err = d.addPair(pair.Kind(), pair.K.UserKey, value)
		}
	}
	return iterator.Error(), err
}

// scanWALs reads each WAL up to its first invalid record. From format 2 on, the segments repeat its batches.
func (d *directoryScan) scanWALs(directory string) error {
	logs, err := wal.Scan(wal.Dir{FS: d.salvage.fs, Dirname: directory})
	for _, log := range logs {
		reader := log.OpenForRead()
		for err == nil {
			record, _, readError := reader.NextRecord()
			if readError != nil {
				break
			}
			if batch, readError := io.ReadAll(record); readError == nil {
				err = d.scanBatch(batch)
			}
		}
		_ = reader.Close()
	}
	return err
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
	d.salvage.index.config.Logger.Warn("skipping a damaged part of a lost store", "path", path, "error", cause.Error())
}
