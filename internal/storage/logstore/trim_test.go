package logstore

import (
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/disk"
	"github.com/milvale/sidelog/internal/storage/faultfs"
)

const trimRecordCount, trimRecordBytes = 10, 10_000

// startTrimNode returns a node on which each group from ID 2 on has one batch, truncated before firstOffset.
func startTrimNode(t *testing.T, diskBytes int64, groupCount, firstOffset int) *testNode {
	n := newTestNode(t, vfs.NewMem(), 1)
	n.createTruncatedBatches(diskBytes, groupCount, firstOffset)
	return n
}

func (n *testNode) createTruncatedBatches(diskBytes int64, groupCount, firstOffset int) {
	n.disableMaintenance, n.maxSideBytes = true, diskBytes
	n.t.Cleanup(n.close)
	n.open()
	sizes := strings.Repeat(fmt.Sprint(",", trimRecordBytes), trimRecordCount)[1:]
	for groupID := 2; groupID < 2+groupCount; groupID++ {
		n.runScript(fmt.Sprintf("create g%[1]d\nappend g%[1]d index=2 term=2 %[2]s\ncommit\ntruncate g%[1]d before=%[3]d\ncommit", groupID, sizes, firstOffset))
	}
}

// trimEntries returns a Trimmer after the two passes that a trim takes.
func (n *testNode) trimEntries() *Trimmer {
	trimmer := NewTrimmer(n.store)
	for range 2 {
		require.NoError(n.t, trimmer.TrimIfDue(n.t.Context()))
	}
	return trimmer
}

func readFirstEntry(t *testing.T, store *Store, groupID uint64) *Entry {
	entry, err := store.readEntry(groupID, 2)
	require.NoError(t, err)
	return entry
}

func (n *testNode) recountFirstEntry() *pb.ReplicaCheck {
	check, err := n.store.Recount(2, 2, 2, nil)
	require.NoError(n.t, err)
	require.Empty(n.t, check.Errors)
	return check
}

func TestPowerLossDuringATrimKeepsTheRetainedRecords(t *testing.T) {
	skipEnumerationInRaceBuild(t)
	t.Parallel()
	n := startTrimNode(t, 2<<20, 1, 8)
	expected, err := readFirstEntry(t, n.store, 2).marshalTrimmedBody(8)
	require.NoError(t, err)
	var mutex sync.Mutex
	var images []*vfs.MemFS
	n.fs.SetObserver(func(faultfs.Event) {
		mutex.Lock()
		defer mutex.Unlock()
		for range 2 {
			if image, err := n.fs.CrashImage(uint64(len(images))); assert.NoError(t, err) {
				images = append(images, image)
			}
		}
	})
	n.trimEntries()
	n.runScript("compact\nclose")
	n.fs.SetObserver(nil)
	trimmedEnds := map[uint64]bool{}
	for _, image := range images {
		store, err := Open(Config{FS: image, Directory: dataDirectory, MustExist: true, ReadOnly: true, Logger: slog.New(slog.DiscardHandler)})
		require.NoError(t, err)
		entry := readFirstEntry(t, store, 2)
		actual, err := entry.marshalTrimmedBody(8)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		requireExactRecount(t, store, image, 2, Size{InlineBytes: 2 * trimRecordBytes})
		trimmedEnds[entry.GetTrimmedEnd()] = true
		require.NoError(t, store.Close())
	}
	require.Equal(t, map[uint64]bool{0: true, 8: true}, trimmedEnds)
}

func TestChecksumCoversExactlyTheRetainedRecordsOfTheFirstEntry(t *testing.T) {
	t.Parallel()
	n := startTrimNode(t, 2<<20, 1, 8)
	original, expected := readFirstEntry(t, n.store, 2), n.recountFirstEntry()
	require.True(t, expected.HasLogChecksum)
	require.EqualValues(t, 8, expected.ChecksumFirstOffset)
	n.trimEntries()
	trimmed := readFirstEntry(t, n.store, 2)
	require.EqualValues(t, 8, trimmed.GetTrimmedEnd())
	require.Equal(t, expected.String(), n.recountFirstEntry().String())

	n.damageEntries(trimmed)
	records := original.Body.Batches[0].Records
	records[len(records)-1]++
	n.requireRepairedCount(1, original)
	require.NotEqual(t, expected.LogChecksum, n.recountFirstEntry().LogChecksum)
}

func TestRepairFromAReplicaThatHasTruncatedMore(t *testing.T) {
	t.Parallel()
	source, n := startTrimNode(t, 2<<20, 1, 8), startTrimNode(t, 2<<20, 1, 3)
	source.trimEntries()
	n.damageEntries(readFirstEntry(t, n.store, 2))
	n.requireRepairedCount(1, readFirstEntry(t, source.store, 2))
	require.ErrorIs(t, n.store.VisitRecords(2, 2, 2, 3, func(*Entry, Record) bool { return true }), ErrEntryMissing)
	require.False(t, n.recountFirstEntry().HasLogChecksum)

	n.runScript("truncate g2 before=8\ncommit")
	require.Equal(t, source.logs[2].GetSize(), n.logs[2].GetSize())
	require.Equal(t, source.recountFirstEntry().String(), n.recountFirstEntry().String())
}

// I15: the originals are freed only after their copies are written.
func TestTrimUsesOnlyAPartOfTheAvailableSpace(t *testing.T) {
	t.Parallel()
	const diskBytes, groupCount, availableBytes = 8 << 20, 24, 2 << 20
	n := startTrimNode(t, diskBytes, groupCount, 2)
	n.files.SetMainStoreBytes(diskBytes - availableBytes)
	require.False(t, n.files.GetSpace().IsCritical)
	n.runCommand("checkpoint")
	sizeBytes := n.store.segments.GetSizeBytes()
	trimmer := n.trimEntries()
	require.LessOrEqual(t, n.store.segments.GetSizeBytes()-sizeBytes, int64(availableBytes/2))

	n.files.SetMainStoreBytes(0)
	require.NoError(t, trimmer.TrimIfDue(t.Context()))
	for groupID := range n.logs {
		require.EqualValues(t, 2, readFirstEntry(t, n.store, groupID).GetTrimmedEnd())
	}
}

// I15: the copies together exceed the reserve, so each original must be freed before the later copies.
func TestTrimNeedsNoAvailableSpace(t *testing.T) {
	t.Parallel()
	const diskBytes, groupCount = 16 << 20, 48
	for _, isFileSystemFull := range []bool{false, true} {
		for _, firstOffset := range []int{2, trimRecordCount - 1} {
			t.Run(fmt.Sprintf("isFileSystemFull=%t,firstOffset=%d", isFileSystemFull, firstOffset), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					n := newTestNode(t, vfs.NewMem(), 1)
					n.maxMainBytes = diskBytes
					n.createTruncatedBatches(diskBytes, groupCount, firstOffset)
					n.runCommand("compact")
					n.files.SetMainStoreBytes(diskBytes)
					time.Sleep(2 * time.Second) // The ballast grows.
					if isFileSystemFull {
						n.fillDisk(0)
						time.Sleep(2 * time.Second)
					}
					require.Zero(t, n.files.GetSpace().AvailableBytes)
					var peakBytes atomic.Int64
					n.fs.SetObserver(func(event faultfs.Event) {
						if event.Operation == faultfs.OperationRemove && strings.Contains(event.Path, disk.SegmentPrefix) {
							peakBytes.Store(max(peakBytes.Load(), n.store.segments.GetSizeBytes()))
						}
					})
					sizeBytes := n.store.segments.GetSizeBytes()
					n.trimEntries()
					n.fs.SetObserver(nil)
					require.LessOrEqual(t, n.store.segments.GetSizeBytes(), sizeBytes-int64(groupCount*firstOffset*trimRecordBytes)*3/4)
					require.LessOrEqual(t, peakBytes.Load(), sizeBytes+disk.GetSegmentBytes(diskBytes))

					require.NoError(t, n.fs.SetFaults(faultfs.Faults{}))
					n.runScript("close\nopen")
					for groupID := range n.logs {
						requireExactRecount(t, n.store, n.fs, groupID, n.models[groupID].countSize())
					}
				})
			})
		}
	}
}

func TestLocateRecordReturnsTheOriginalTimeOfARestoredRecord(t *testing.T) {
	t.Parallel()
	n := startTestNode(t)
	n.runScript("create g2\ncommit")
	batch := &pb.Batch{RecordCount: 1, Records: pb.AppendRecord(nil, nil, nil)}
	data, err := (&pb.Entry{TimeUnixMs: 2000, RestoredTimeUnixMs: new(int64(1000)), Batches: []*pb.Batch{batch}}).MarshalVT()
	require.NoError(t, err)
	log := n.logs[2]
	require.NoError(t, log.Append([]RaftEntry{{Index: 2, Term: 2, Data: data}}))
	require.NoError(t, n.store.Commit(log.TakeWrite()))
	_, timeUnixMs, err := n.store.LocateRecord(2, log.GetBase(), log.GetLast(), 0)
	require.NoError(t, err)
	require.EqualValues(t, 1000, timeUnixMs)
}
