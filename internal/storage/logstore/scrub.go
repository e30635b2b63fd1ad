package logstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/disk"
)

// damagedEntryBytes is what a scrub counts for an entry that it cannot read.
const damagedEntryBytes = 4096

// ScrubResult describes one step of a scrub.
type ScrubResult struct {
	// Damaged is in ascending order.
	Damaged []*pb.EntryRange
	// NextIndex starts the next step. It is 0 at the end of the log.
	NextIndex             uint64
	ReadBytes, EntryCount int
}

// ScrubEntries checks the group's stored entries from firstIndex on, until it has read maxBytes. Any goroutine may call it.
func (s *Store) ScrubEntries(groupID, firstIndex uint64, maxBytes int) (result ScrubResult, err error) {
	view, err := s.segments.OpenView(groupID, firstIndex)
	if err != nil {
		return result, err
	}
	defer view.Close()
	countEntry := func(index uint64, sizeBytes int) (proceed bool) {
		result.EntryCount++
		if result.ReadBytes += sizeBytes; result.ReadBytes >= maxBytes {
			result.NextIndex = index + 1
		}
		return result.NextIndex == 0
	}
	view.OnDamage = func(damage *DamagedEntryError) bool {
		result.Damaged = appendIndex(result.Damaged, damage.Index)
		return countEntry(damage.Index, damagedEntryBytes)
	}
	err = s.visitStored(&view, firstIndex, math.MaxUint64, func(index uint64, value []byte) (bool, error) { return countEntry(index, len(value)), nil })
	return result, err
}

// ScrubSegmentBatch reads one batch of segments sequentially, and returns by group the entries in transactions that are altered or
// unreadable, even with an error. ScrubEntries tells which of them are damaged. pace is as in ScrubIndex.
// endNumber and nextEndNumber are as in segmentlog.Log.ScrubBatch.
// Each batch also scans the index, so it holds at least twice the index's size.
func (s *Store) ScrubSegmentBatch(endNumber uint64, pace func(sizeBytes int) error) (suspects map[uint64][]*pb.EntryRange, nextEndNumber uint64, err error) {
	const minBatchBytes = 1 << 30
	suspects, err = collectSuspects(func(visit entryVisitFunc) (err error) {
		nextEndNumber, err = s.segments.ScrubBatch(endNumber, max(minBatchBytes, 2*s.GetTableBytes()), pace, visit)
		return err
	})
	return suspects, nextEndNumber, err
}

// ListSuspectEntries is ScrubSegmentBatch for the segments whose first damage a read, a rewrite,
// the start or a scrub has met since the last call. Without any, it does no I/O.
func (s *Store) ListSuspectEntries(pace func(sizeBytes int) error) (map[uint64][]*pb.EntryRange, error) {
	return collectSuspects(func(visit entryVisitFunc) error { return s.segments.ScrubNewDamage(pace, visit) })
}

type entryVisitFunc = func(groupID, index uint64)

func collectSuspects(scrub func(entryVisitFunc) error) (map[uint64][]*pb.EntryRange, error) {
	suspects := map[uint64][]*pb.EntryRange{}
	err := scrub(func(groupID, index uint64) { suspects[groupID] = appendIndex(suspects[groupID], index) })
	for _, ranges := range suspects {
		slices.SortFunc(ranges, func(a, b *pb.EntryRange) int { return cmp.Compare(a.First, b.First) })
	}
	return suspects, err
}

// appendIndex adds index to the last range if it is adjacent, or else as a new one.
func appendIndex(ranges []*pb.EntryRange, index uint64) []*pb.EntryRange {
	if count := len(ranges); count > 0 && ranges[count-1].Last+1 == index {
		ranges[count-1].Last = index
		return ranges
	}
	return append(ranges, &pb.EntryRange{First: index, Last: index})
}

// ScrubIndex checks every block of Pebble's tables, bypassing all caches, and describes
// each damaged table that it cannot correct. That does not stop the store. pace precedes each read, and its error ends the scrub.
func (s *Store) ScrubIndex(ctx context.Context, pace func(sizeBytes int) error) (damagedTables []string, err error) {
	paths, err := s.listTablePaths()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	for _, path := range paths {
		checkErr := s.checkTable(ctx, path, func(sizeBytes int) error {
			if err := pace(sizeBytes); err != nil {
				cancel(err)
			}
			return ctx.Err()
		})
		if checkErr == nil {
			continue
		}
		if disk.IsResourceExhausted(checkErr) {
			return damagedTables, checkErr
		}
		// A compaction may have replaced the table.
		current, err := s.listTablePaths()
		if err := errors.Join(context.Cause(ctx), err); err != nil {
			return damagedTables, err
		}
		if slices.Contains(current, path) && !s.tryCorrectTable(path) {
			damagedTables = append(damagedTables, fmt.Sprintf("%s: %v", path, checkErr))
		}
	}
	return damagedTables, nil
}

// CheckTables is ScrubIndex at the rate that the disk scheduler grants.
func (s *Store) CheckTables(ctx context.Context) (damagedTables []string, err error) {
	scan := disk.Scan{Volume: s.getVolume()}
	defer scan.Suspend()
	return s.ScrubIndex(ctx, func(sizeBytes int) error {
		scan.AddBytes(sizeBytes)
		return nil
	})
}

func (s *Store) tryCorrectTable(path string) bool {
	if s.config.ReadOnly {
		return false
	}
	isCorrected, _ := correctTable(s.config.FS, path) // The caller reports the table instead.
	if isCorrected {
		s.config.Logger.Warn("corrected an altered byte", "path", path)
	}
	return isCorrected
}

func (s *Store) listTablePaths(options ...pebble.SSTablesOption) (paths []string, err error) {
	levels, err := s.db.SSTables(options...)
	for _, table := range slices.Concat(levels...) {
		paths = append(paths, s.getTablePath(table))
	}
	return paths, err
}

func (s *Store) getTablePath(table pebble.SSTableInfo) string {
	return s.config.FS.PathJoin(s.config.Directory, DirectoryName, table.BackingSSTNum.String()+".sst")
}

func (s *Store) checkTable(ctx context.Context, path string, pace func(sizeBytes int) error) error {
	disk.DropPageCache(s.config.FS, path)
	file, err := s.config.FS.Open(path)
	if err != nil {
		return err
	}
	return s.readTable(ctx, pacedFile{file, pace}, (*sstable.Reader).ValidateBlockChecksums)
}

// checkTableRange reads the table's blocks within bounds from the device. addBytes receives the size of each value.
func (s *Store) checkTableRange(path string, bounds *pebble.IterOptions, addBytes func(sizeBytes int)) error {
	file, err := s.config.FS.Open(path)
	if err != nil {
		return err
	}
	return s.readTable(context.Background(), disk.BypassPageCache(file), func(reader *sstable.Reader) error {
		iterator, err := reader.NewIter(sstable.NoTransforms, bounds.LowerBound, bounds.UpperBound, sstable.AssertNoBlobHandles)
		if err != nil {
			return err
		}
		for pair := iterator.SeekGE(bounds.LowerBound, 0); pair != nil; pair = iterator.Next() {
			addBytes(pair.V.Len())
		}
		return errors.Join(iterator.Error(), iterator.Close())
	})
}

// readTable passes read a reader without a block cache, and closes file.
func (s *Store) readTable(ctx context.Context, file vfs.File, read func(*sstable.Reader) error) error {
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	options := s.makePebbleOptions()
	options.EnsureDefaults()
	reader, err := sstable.NewReader(ctx, readable, options.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(read(reader), reader.Close())
}

type pacedFile struct {
	vfs.File
	pace func(sizeBytes int) error
}

func (f pacedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := f.pace(len(buffer)); err != nil {
		return 0, err
	}
	return f.File.ReadAt(buffer, offset)
}
