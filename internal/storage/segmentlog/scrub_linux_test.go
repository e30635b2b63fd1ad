package segmentlog

import (
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/disk"
)

func readIOCounters(t *testing.T) procfs.ProcIO {
	process, err := procfs.Self()
	require.NoError(t, err)
	counters, err := process.IO()
	require.NoError(t, err)
	return counters
}

// Only a file system with large folios can fail this test.
func TestTransactionsDirtySinglePagesAfterAScrubOfTheirSegment(t *testing.T) {
	const transactionCount = 32
	directory := t.TempDir()
	l := newTestLog(t, vfs.Default)
	l.config.Directory, l.config.SegmentBytes = directory, 8<<20
	require.NoError(t, l.open())
	l.addEntries(1, 1, 1<<20)
	l.commit()
	// A recycled segment has blocks beyond its last transaction, and no cached page.
	path := l.writer.segment.path
	l.writeAt(path, make([]byte, 4<<20), l.writer.offset)
	l.commitTransactions(1)
	disk.DropPageCache(l.fs, path)
	require.Empty(t, l.listSuspects(false))

	initialBytes := readIOCounters(t).WriteBytes
	l.commitTransactions(transactionCount)
	require.Less(t, (readIOCounters(t).WriteBytes-initialBytes)/transactionCount, uint64(8*pageBytes), "bytes per transaction")
}

// A file system without a device, such as tmpfs, cannot fail this test.
func TestScrubReadsCachedSegmentsFromTheDevice(t *testing.T) {
	l := newTestLog(t, vfs.Default)
	l.config.Directory, l.config.SegmentBytes = t.TempDir(), 8<<20
	require.NoError(t, l.open())
	l.addEntries(1, 4, 1<<20)
	l.commit()
	measureScrub := func() uint64 {
		initialBytes := readIOCounters(t).ReadBytes
		require.Empty(t, l.listSuspects(false))
		return readIOCounters(t).ReadBytes - initialBytes
	}
	cachedBytes := measureScrub()
	disk.DropPageCache(l.fs, l.writer.segment.path)
	require.GreaterOrEqual(t, cachedBytes, min(measureScrub(), 4<<20)/2)
}

// A file system without a device, such as tmpfs, cannot fail this test.
func TestScrubInterleavedEvictsTheSegmentsThatItSkips(t *testing.T) {
	l := newTestLog(t, vfs.Default)
	l.config.Directory, l.config.SegmentBytes = t.TempDir(), 8<<20
	require.NoError(t, l.open())
	l.addEntries(1, 4, 1<<20)
	l.commit()
	skippedPath := l.writer.segment.path
	for l.writer.segment.path == skippedPath {
		l.addEntries(1, 1, 1<<20)
		l.commit()
	}
	measureRead := func() uint64 {
		initialBytes := readIOCounters(t).ReadBytes
		_, err := os.ReadFile(skippedPath)
		require.NoError(t, err)
		return readIOCounters(t).ReadBytes - initialBytes
	}
	measureRead()
	require.Less(t, l.measureInterleavedScrub(), int64(4<<20))
	scrubbedBytes := measureRead()
	disk.DropPageCache(l.fs, skippedPath)
	require.GreaterOrEqual(t, scrubbedBytes, min(measureRead(), 4<<20)/2)
}

// The repair ignores an entry whose cached page is intact.
func TestDamageOnTheDeviceEvictsTheSegmentFromThePageCache(t *testing.T) {
	l := newTestLog(t, vfs.Default)
	l.config.Directory, l.config.SegmentBytes = t.TempDir(), 8<<20
	require.NoError(t, l.open())
	l.addEntries(1, 4, 1<<20)
	l.commit()
	l.damageEntry(1, 2)
	measureVisit := func(readsDevice bool) uint64 {
		view, err := l.OpenView(1, 0)
		require.NoError(t, err)
		defer view.Close()
		view.ReadsDevice, view.OnDamage = readsDevice, func(*DamagedEntryError) bool { return true }
		initialBytes := readIOCounters(t).ReadBytes
		require.NoError(t, view.Visit(0, 4, func(uint64, []byte) (bool, error) { return true, nil }))
		return readIOCounters(t).ReadBytes - initialBytes
	}
	disk.DropPageCache(l.fs, l.writer.segment.path)
	// It is 0 on a file system without a device, such as tmpfs.
	uncachedBytes := min(measureVisit(false), 4<<20)
	require.GreaterOrEqual(t, measureVisit(true), uncachedBytes/2)
	require.GreaterOrEqual(t, measureVisit(false), uncachedBytes/2)
}
