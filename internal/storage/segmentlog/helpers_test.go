package segmentlog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/localfile"
	"github.com/milvale/sidelog/internal/storage/disk"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

const (
	testDirectory    = "/db"
	testSegmentBytes = 64 << 10
)

// modelEntry determines the value of an entry.
type modelEntry struct{ version, sizeBytes int }

func (e modelEntry) makeValue() []byte {
	return bytes.Repeat(fmt.Appendf(nil, "%d,", e.version), e.sizeBytes)[:e.sizeBytes]
}

type modelGroup struct {
	first   uint64
	entries []modelEntry
}

func (g modelGroup) getNext() uint64 { return g.first + uint64(len(g.entries)) }

// testLog is a Log on the fault layer, with a model of its groups.
type testLog struct {
	*Log
	t                                   *testing.T
	fs                                  *faultfs.FS
	config                              Config
	failure                             atomic.Pointer[error]
	space                               atomic.Pointer[Space]
	transaction                         Transaction
	scheduledReadCount, droppedRowBytes atomic.Int64
	version                             int
	groups                              map[uint64]modelGroup
	// omitsTailRecords makes commit write like a release that has no tail file.
	omitsTailRecords bool
	// omitsSummaries makes it write transactions of format 2, and endsWithEmptyTransaction commits of format 3 as release a8ff57eb did.
	omitsSummaries, endsWithEmptyTransaction bool
}

func newTestLog(t *testing.T, base vfs.FS) *testLog {
	l := &testLog{t: t, fs: faultfs.New(base, 1), groups: map[uint64]modelGroup{}}
	l.space.Store(&Space{AvailableBytes: 1 << 40})
	l.config = Config{
		FS: l.fs, Directory: testDirectory, SegmentBytes: testSegmentBytes, CheckpointEntryCount: 1 << 20, MaxOpenFileCount: 3, DisableMaintenance: true,
		Logger: slog.New(slog.DiscardHandler), GetSpace: func() Space { return *l.space.Load() },
		Fail:          func(err error) { l.failure.CompareAndSwap(nil, &err) },
		ScheduleRead:  func(_ context.Context, _ int64, read func() error) error { l.scheduledReadCount.Add(1); return read() },
		OnRowsDropped: func(sizeBytes int64) { l.droppedRowBytes.Add(sizeBytes) },
		GetFailure: func() error {
			if err := l.failure.Load(); err != nil {
				return *err
			}
			return nil
		},
	}
	t.Cleanup(l.close)
	return l
}

func startTestLog(t *testing.T) *testLog {
	l := newTestLog(t, vfs.NewMem())
	require.NoError(t, l.open())
	return l
}

type silentLogger struct{ pebble.Logger }

func (silentLogger) Infof(string, ...any) {}

func (l *testLog) open() error {
	l.openPebble()
	return l.openLog()
}

func (l *testLog) openPebble() {
	err := sidestore.CreateDirectory(l.fs, l.config.Directory, 0o700)
	require.NoError(l.t, err)
	l.config.DB, err = pebble.Open(l.config.Directory, &pebble.Options{
		// The writer of the default table format pools channels, which must not pass from one synctest bubble to another.
		FormatMajorVersion: pebble.FormatValueSeparation,

		FS: l.fs, ReadOnly: l.config.ReadOnly, MemTableSize: 1 << 20, Logger: silentLogger{pebble.DefaultLogger},
	})
	require.NoError(l.t, err)
}

func (l *testLog) openLog() (err error) {
	require.NoError(l.t, localfile.SyncDirectoryFS(l.fs, l.config.Directory))
	if l.Log, err = Open(l.config); err != nil {
		require.NoError(l.t, l.config.DB.Close())
		return err
	}
	if !l.IsActive() {
		return l.Activate(7)
	}
	return nil
}

func (l *testLog) close() {
	if l.Log != nil {
		require.NoError(l.t, l.Close())
		require.NoError(l.t, l.config.DB.Close())
		l.Log = nil
	}
}

// loadCrashImage returns a log, not yet open, on what a power loss would leave.
func (l *testLog) loadCrashImage(seed uint64) *testLog {
	image, err := l.fs.CrashImage(seed)
	require.NoError(l.t, err)
	restarted := newTestLog(l.t, image)
	restarted.groups = maps.Clone(l.groups)
	return restarted
}

func (l *testLog) addEntries(groupID uint64, count, sizeBytes int) {
	group := l.groups[groupID]
	group.first = max(group.first, 1)
	for range count {
		l.version++
		entry := modelEntry{l.version, sizeBytes}
		l.transaction.AddEntry(groupID, group.getNext(), nil, entry.makeValue())
		group.entries = append(group.entries, entry)
	}
	l.groups[groupID] = group
}

func (l *testLog) dropPrefix(groupID uint64, count int) {
	if group := l.groups[groupID]; count > 0 {
		l.transaction.DropEntries(groupID, group.first, group.first+uint64(count)-1)
		l.groups[groupID] = modelGroup{group.first + uint64(count), group.entries[count:]}
	}
}

func (l *testLog) dropSuffix(groupID uint64, count int) {
	if group := l.groups[groupID]; count > 0 {
		l.transaction.DropEntries(groupID, group.getNext()-uint64(count), group.getNext()-1)
		l.groups[groupID] = modelGroup{group.first, slices.Clip(group.entries[:len(group.entries)-count])}
	}
}

func (l *testLog) tryCommit() error {
	batch := l.config.DB.NewBatch()
	defer batch.Close()
	return l.commitBatch(batch)
}

func (l *testLog) commitBatch(batch *pebble.Batch) error {
	if l.omitsSummaries {
		l.lastSummary = nil
	}
	if l.omitsTailRecords {
		return l.commitWithoutTailRecord(batch)
	}
	return l.Commit(&l.transaction, batch)
}

func (l *testLog) commit() { require.NoError(l.t, l.tryCommit()) }

func (l *testLog) writeCheckpoint() { require.NoError(l.t, l.Checkpoint(l.t.Context())) }

func (l *testLog) compact() { require.NoError(l.t, l.Compact(l.t.Context())) }

// compareView compares the view's entries from first on with the model.
func compareView(view *View, first uint64, expected modelGroup) error {
	next := max(first, expected.first)
	err := view.Visit(first, math.MaxUint64, func(index uint64, value []byte) (bool, error) {
		if index != next || index >= expected.getNext() || !bytes.Equal(value, expected.entries[index-expected.first].makeValue()) {
			return false, fmt.Errorf("found entry %d with value %.20q, expected entry %d of [%d, %d)", index, value, next, expected.first, expected.getNext())
		}
		next++
		return true, nil
	})
	if err == nil && next < expected.getNext() {
		return fmt.Errorf("entry %d is missing", next)
	}
	return err
}

func (l *testLog) compareGroup(groupID, first uint64) error {
	view, err := l.OpenView(groupID, first)
	require.NoError(l.t, err)
	defer view.Close()
	group := l.groups[groupID]
	if first == 0 {
		expectedLast := (group.getNext() - 1) * uint64(min(len(group.entries), 1))
		if last, err := view.FindLast(); err != nil || last != expectedLast {
			return fmt.Errorf("the last index is %d, expected %d: %w", last, expectedLast, err)
		}
	}
	return compareView(&view, first, group)
}

func (l *testLog) requireConsistent() {
	for groupID := range l.groups {
		require.NoError(l.t, l.compareGroup(groupID, 0), "group %d", groupID)
	}
}

// requireNoLeak drops all entries. Every live byte must then have been subtracted, exactly once.
func (l *testLog) requireNoLeak() {
	for groupID, group := range l.groups {
		l.dropPrefix(groupID, len(group.entries))
	}
	l.commit()
	l.compact()
	l.requireConsistent()
	require.Empty(l.t, l.listSegmentPaths())
	require.Zero(l.t, l.GetSizeBytes())
}

func (l *testLog) listSegmentPaths() (paths []string) {
	names, err := l.fs.List(testDirectory)
	require.NoError(l.t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.HasPrefix(name, disk.SegmentPrefix) {
			paths = append(paths, testDirectory+"/"+name)
		}
	}
	return paths
}

func (l *testLog) sumLiveBytes() (liveBytes int64) {
	for _, group := range l.groups {
		for _, entry := range group.entries {
			liveBytes += int64(entry.sizeBytes)
		}
	}
	return liveBytes
}

func (l *testLog) flipBit(path string, offset int64) {
	file, err := l.fs.Open(path)
	require.NoError(l.t, err)
	defer file.Close()
	data := make([]byte, 1)
	_, err = file.ReadAt(data, offset)
	require.NoError(l.t, err)
	l.writeAt(path, []byte{data[0] ^ 1}, offset)
}

func (l *testLog) writeAt(path string, data []byte, offset int64) {
	file, err := l.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(l.t, err)
	_, err = file.WriteAt(data, offset)
	require.NoError(l.t, errors.Join(err, file.Sync(), file.Close()))
}

func (l *testLog) injectError(operation faultfs.Operation, pathPattern string) {
	rule := faultfs.Rule{Operations: []faultfs.Operation{operation}, PathPattern: pathPattern, Count: 1, Error: faultfs.EIO}
	require.NoError(l.t, l.fs.SetFaults(faultfs.Faults{Rules: []faultfs.Rule{rule}}))
}

// Commit runs the log's steps of commit.Committer.Commit.
func (l *Log) Commit(transaction *Transaction, batch *pebble.Batch) error {
	synced, err := l.SyncTransaction(transaction, batch)
	if err != nil {
		return err
	}
	recorded, err := synced.SyncRecord()
	if err != nil {
		return err
	}
	return recorded.Publish()
}
