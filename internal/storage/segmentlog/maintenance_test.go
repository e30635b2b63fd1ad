package segmentlog

import (
	"hash/crc32"
	"io"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/faultfs"
)

// startMaintainedLog needs virtual time. It also returns the count of bytes written to segments.
func startMaintainedLog(t *testing.T) (*testLog, *atomic.Int64) {
	l, writtenBytes := newTestLog(t, vfs.NewMem()), &atomic.Int64{}
	l.config.DisableMaintenance, l.config.SegmentBytes = false, 512<<10
	l.fs.SetObserver(func(event faultfs.Event) {
		if event.Operation == faultfs.OperationWrite && strings.Contains(event.Path, "segment-") {
			writtenBytes.Add(event.SizeBytes)
		}
	})
	require.NoError(t, l.open())
	return l, writtenBytes
}

// requireBoundedGarbage allows eight segments, which are 256 MiB at their full size, or a quarter of the live bytes.
func (l *testLog) requireBoundedGarbage() {
	liveBytes := l.sumLiveBytes()
	require.LessOrEqual(l.t, l.GetSizeBytes()-liveBytes, max(8*l.config.SegmentBytes, liveBytes/4))
}

func TestGarbageIsBoundedWithin30Seconds(t *testing.T) {
	t.Parallel()
	for _, droppedGroupCount := range []uint64{3, 7, 10} {
		synctest.Test(t, func(t *testing.T) {
			l, _ := startMaintainedLog(t)
			for range 400 {
				for groupID := range uint64(10) {
					l.addEntries(1+groupID, 1, 7900)
				}
				l.commit()
			}
			for groupID := range droppedGroupCount {
				l.dropPrefix(1+groupID, 400)
			}
			for range 60 {
				l.addEntries(11, 1, 100)
				l.commit()
				time.Sleep(time.Second / 2)
			}
			l.requireBoundedGarbage()
			l.requireConsistent()
		})
	}
}

// Every segment has survivors, so none is freed without a rewrite.
func TestFloodBesideKeptLogIsWrittenOnce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const entryBytes, commitCount = 60_000, 1000
		l, writtenBytes := startMaintainedLog(t)
		random := rand.New(rand.NewPCG(1, 0))
		for range commitCount {
			groupID := 2 + random.Uint64N(4)
			l.addEntries(1, 1, 200)
			l.addEntries(groupID, 1, entryBytes)
			if count := len(l.groups[groupID].entries); count > 8 {
				l.dropPrefix(groupID, count-2)
			}
			l.commit()
			time.Sleep(time.Millisecond)
			require.Less(t, l.GetSizeBytes(), 20*l.config.SegmentBytes)
		}
		require.Less(t, float64(writtenBytes.Load())/(entryBytes*commitCount), 1.15)
		l.requireConsistent()
	})
}

func TestIdleLogFreesItsRecycledAndLastSegments(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l, _ := startMaintainedLog(t)
		l.commitTransactions(1000)
		l.dropPrefix(1, 999)
		l.commit()
		time.Sleep(30 * time.Second)
		require.Less(t, l.GetSizeBytes(), int64(2*pageBytes))
		l.requireConsistent()
	})
}

func TestReplayIsBounded(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l, _ := startMaintainedLog(t)
		for range 100 {
			l.addEntries(1, 100, 2000)
			l.commit()
			synctest.Wait()
		}
		image := l.loadCrashImage(1)
		require.NoError(t, image.open())
		require.LessOrEqual(t, image.active.transactionBytes, checkpointSegmentCount*l.config.SegmentBytes)
		image.requireConsistent()
	})
}

func TestRewriteSchedulesOnlyTheScansThatReachTheDisk(t *testing.T) {
	t.Parallel()
	for _, readDelay := range []time.Duration{0, cachedScanTime} {
		synctest.Test(t, func(t *testing.T) {
			l := newTestLog(t, vfs.NewMem())
			l.config.SegmentBytes = 8 * scanStepBytes
			require.NoError(t, l.open())
			l.commitTransactions(4 * scanStepBytes / pageBytes)
			rule := faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationRead}, PathPattern: "segment-*", Delay: readDelay}
			if readDelay > 0 {
				require.NoError(t, l.fs.SetFaults(faultfs.Faults{Rules: []faultfs.Rule{rule}}))
			}
			l.compact()
			require.Equal(t, readDelay > 0, l.scheduledReadCount.Load() > 0)
			l.requireConsistent()
		})
	}
}

func TestDroppedRowsAreReported(t *testing.T) {
	const entryCount = 10_000
	l := startTestLog(t)
	l.addEntries(1, entryCount, 1)
	l.commit()
	l.writeCheckpoint()
	require.Zero(t, l.droppedRowBytes.Load())
	l.requireNoLeak()
	require.InDelta(t, 2*entryCount, l.droppedRowBytes.Load(), entryCount/5)
}

func TestRecyclingLeavesAHardLinkedSegmentUnchanged(t *testing.T) {
	l := startTestLog(t)
	l.commitTransactions(2 * transactionsPerSegment)
	path := l.listSegmentPaths()[0]
	l.dropPrefix(1, 2*transactionsPerSegment)
	l.commit()
	l.writeCheckpoint()
	require.Equal(t, path, l.recycledSegments[0].path)
	require.NoError(t, l.fs.Link(path, "/copy"))
	computeChecksum := func() uint32 {
		file, err := l.fs.Open("/copy")
		require.NoError(t, err)
		defer file.Close()
		data, err := io.ReadAll(file)
		require.NoError(t, err)
		return crc32.ChecksumIEEE(data)
	}
	expected := computeChecksum()
	l.commitTransactions(3 * transactionsPerSegment)
	require.Equal(t, expected, computeChecksum())
	require.NotContains(t, l.listSegmentPaths(), path)
	image := l.loadCrashImage(1)
	require.NoError(t, image.open())
	image.requireConsistent()
}
