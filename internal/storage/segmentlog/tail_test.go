package segmentlog

import (
	"bytes"
	"io/fs"
	"maps"
	"path"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/localfile"
	"github.com/milvale/sidelog/internal/storage/disk"
	"github.com/milvale/sidelog/internal/storage/faultfs"
)

const (
	tailFilePath  = testDirectory + "/" + TailFileName
	tailFileBytes = 64 << 10
)

// commitWithoutTailRecord commits like a release that has no tail file.
func (l *testLog) commitWithoutTailRecord(batch *pebble.Batch) error {
	defer l.transaction.reset()
	require.NoError(l.t, batch.Set(appliedKey, appendUvarints(nil, l.tail.sequence+1), nil))
	summary, err := l.syncTransaction(&l.transaction, l.tail.sequence+1, batch.Repr())
	require.NoError(l.t, err)
	summaries := []transactionSummary{summary}
	if l.endsWithEmptyTransaction {
		summary, err = l.syncTransaction(&Transaction{}, l.tail.sequence+2, make([]byte, batchrepr.HeaderLen))
		require.NoError(l.t, err)
		summaries = append(summaries, summary)
	}
	return l.publishTransactions(summaries, batch)
}

func (l *testLog) requireVote(number int) {
	_, closer, err := l.GetReader().Get(makeVoteKey(number))
	require.NoError(l.t, err, "vote %d", number)
	require.NoError(l.t, closer.Close())
}

func (l *testLog) truncateFile(path string, sizeBytes int64) {
	file, err := l.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(l.t, err)
	defer file.Close()
	require.NoError(l.t, disk.TruncateFile(file, sizeBytes))
	require.NoError(l.t, file.Sync())
}

// logEndDamages each destroy the transaction at offset of the segment at path.
var logEndDamages = map[string]func(l *testLog, path string, offset int64){
	"flipped header": func(l *testLog, path string, offset int64) { l.flipBit(path, offset) },
	"zeroed to the end": func(l *testLog, path string, offset int64) {
		l.writeAt(path, make([]byte, testSegmentBytes-offset), offset)
	},
	"cut off":    func(l *testLog, path string, offset int64) { l.truncateFile(path, offset) },
	"unreadable": func(l *testLog, _ string, offset int64) { l.addBadPage(offset / pageBytes) },
}

func TestDamagedLastTransactionsKeepTheirVotesAndIndexes(t *testing.T) {
	for name, damage := range logEndDamages {
		for _, damagedCount := range []int64{1, 2} {
			l := startTestLog(t)
			for number := range 4 {
				l.addEntries(1, 1, 1000)
				l.commitVote(number)
			}
			image := l.loadCrashImage(1)
			for index := int64(3); index >= 4-damagedCount; index-- {
				damage(image, l.listSegmentPaths()[0], index*pageBytes)
			}
			// The later starts no longer find those summaries in the tail file.
			for range 3 {
				require.NoError(t, image.open(), name)
				image.requireVote(2)
				image.requireVote(3)
				require.Subset(t, []uint64{3, 4}[2-damagedCount:], image.listDamaged(1), name)
				image.commitTransactions(1)
				image = image.loadCrashImage(1)
			}
		}
	}
}

// On a full disk several transactions share one block.
func TestLossOfAnySuffixOfTheLogIsDetected(t *testing.T) {
	for _, space := range []Space{{AvailableBytes: 1 << 30}, {}} {
		l := startTestLog(t)
		l.space.Store(&space)
		var offsets []int64
		for number := range 6 {
			offsets = append(offsets, int64(l.tail.offset))
			l.addEntries(1, 1, 10)
			l.commitVote(number)
		}
		for index, offset := range offsets {
			for _, name := range []string{"zeroed to the end", "cut off"} {
				image := l.loadCrashImage(uint64(index))
				logEndDamages[name](image, l.listSegmentPaths()[0], offset)
				if err := image.open(); index < len(offsets)-2 {
					require.ErrorIs(t, err, ErrDamaged, "transaction %d", index+1)
				} else {
					require.NoError(t, err)
					require.Len(t, image.listDamaged(1), len(offsets)-index)
					image.requireVote(5)
				}
			}
		}
	}
}

func TestMissingLastSegmentCostsOnlyItsEntries(t *testing.T) {
	l := startTestLog(t)
	l.commitTransactions(transactionsPerSegment + 1)
	image := l.loadCrashImage(1)
	require.NoError(t, image.fs.Remove(l.listSegmentPaths()[1]))
	for range 2 {
		require.NoError(t, image.open())
		require.Equal(t, []uint64{transactionsPerSegment + 1}, image.listDamaged(1))
		image = image.loadCrashImage(1)
	}
}

// A summary of extendedEntryCount entries needs the tail file's extension, and one of excessiveEntryCount an empty transaction.
const extendedEntryCount, excessiveEntryCount = 4000, 20000

func TestLastTransactionWithLargeSummaryIsRestoredOrDetected(t *testing.T) {
	for entryCount, transactionCount := range map[int]uint64{extendedEntryCount: 1, excessiveEntryCount: 2} {
		for _, isDiskFull := range []bool{false, true} {
			l := startTestLog(t)
			if isDiskFull {
				l.space.Store(&Space{})
			}
			l.addEntries(1, entryCount, 1)
			l.commitVote(0)
			image := l.loadCrashImage(1)
			image.flipBit(l.listSegmentPaths()[0], 0)
			if err := image.open(); isDiskFull {
				require.ErrorIs(t, err, ErrDamaged)
				require.EqualValues(t, tailFileBytes, l.getTailFileBytes())
			} else {
				require.NoError(t, err)
				require.Equal(t, transactionCount, l.tail.sequence, "each transaction costs a sync")
				image.requireVote(0)
				image.requireConsistent()
			}
		}
	}
}

func (l *testLog) getTailFileBytes() int64 {
	info, err := l.fs.Stat(tailFilePath)
	require.NoError(l.t, err)
	return info.Size()
}

func TestDamagedExtensionOfTheTailFile(t *testing.T) {
	l := startTestLog(t)
	l.addEntries(1, extendedEntryCount, 1)
	l.commitVote(0)
	// The record of transaction 1 is in slot 1.
	offsets := []int64{tailFileBytes + 128<<10, tailFileBytes + 3*128<<10}
	for _, isUnreadable := range []bool{false, true} {
		for _, damagedOffsets := range [][]int64{offsets[:1], offsets[1:], offsets} {
			image := l.loadCrashImage(1)
			image.flipBit(l.listSegmentPaths()[0], 0)
			for _, offset := range damagedOffsets {
				if isUnreadable {
					require.NoError(t, image.fs.AddBadBlocks([]faultfs.BadBlock{{Path: tailFilePath, Offset: offset + pageBytes}}))
				} else {
					image.flipBit(tailFilePath, offset+pageBytes)
				}
			}
			switch err := image.open(); {
			case len(damagedOffsets) == 1:
				require.NoError(t, err)
				image.requireVote(0)
			case isUnreadable:
				require.ErrorIs(t, err, syscall.EIO)
				require.NotErrorIs(t, err, ErrDamaged)
			default:
				require.ErrorIs(t, err, ErrDamaged)
			}
		}
	}
}

func TestOneBadBlockOfTheTailFileHasNoEffect(t *testing.T) {
	l := startTestLog(t)
	l.commitTransactions(3)
	for offset := int64(0); offset < tailFileBytes; offset += pageBytes {
		for _, isUnreadable := range []bool{false, true} {
			image := l.loadCrashImage(1)
			if isUnreadable {
				require.NoError(t, image.fs.AddBadBlocks([]faultfs.BadBlock{{Path: tailFilePath, Offset: offset}}))
			} else {
				image.writeAt(tailFilePath, bytes.Repeat([]byte{0xa5}, pageBytes), offset)
			}
			image.writeAt(l.listSegmentPaths()[0], make([]byte, pageBytes), 2*pageBytes)
			require.NoError(t, image.open())
			require.Equal(t, []uint64{3}, image.listDamaged(1))
		}
	}
}

func TestLossOfTheLastTransactionAndOfItsRecordIsDetected(t *testing.T) {
	for transactionCount := 1; transactionCount <= 3; transactionCount++ {
		l := startTestLog(t)
		l.commitTransactions(transactionCount)
		for name, damage := range map[string]func(*testLog){
			"removed": func(l *testLog) { require.NoError(t, l.fs.Remove(tailFilePath)) },
			"zeroed":  func(l *testLog) { l.writeAt(tailFilePath, make([]byte, tailFileBytes), 0) },
			"both copies flipped": func(l *testLog) {
				offset := int64(transactionCount%2) * tailFileBytes / 4
				l.flipBit(tailFilePath, offset)
				l.flipBit(tailFilePath, offset+tailFileBytes/2)
			},
		} {
			image := l.loadCrashImage(1)
			image.truncateFile(l.listSegmentPaths()[0], int64(transactionCount-1)*pageBytes)
			damage(image)
			require.ErrorIs(t, image.open(), ErrDamaged, name)
		}
	}
}

func TestUnreadableTailFileFailsTheStartAndKeepsTheStore(t *testing.T) {
	l := startTestLog(t)
	l.commitTransactions(3)
	image := l.loadCrashImage(1)
	image.failReads(tailFilePath)
	err := image.open()
	require.ErrorIs(t, err, syscall.EIO)
	require.NotErrorIs(t, err, ErrDamaged)
}

// crashAtTailRecord returns the image of a power loss during a commit, whose write of the tail file has garbled its blocks.
func (l *testLog) crashAtTailRecord() (image *testLog) {
	var writes []faultfs.Event
	l.fs.SetObserver(func(event faultfs.Event) {
		if event.Operation == faultfs.OperationWrite && path.Base(event.Path) == TailFileName {
			writes = append(writes, event)
		}
	})
	l.injectError(faultfs.OperationSync, TailFileName)
	l.addEntries(1, 1, 1000)
	require.ErrorIs(l.t, l.tryCommit(), syscall.EIO)
	image = l.loadCrashImage(1)
	require.NotEmpty(l.t, writes)
	for _, write := range writes {
		image.writeAt(tailFilePath, bytes.Repeat([]byte{0xa5}, int(write.SizeBytes)), write.Offset)
	}
	return image
}

func TestRepeatedlyTornTailRecordsLoseNothing(t *testing.T) {
	l := startTestLog(t)
	for range 4 {
		l = l.crashAtTailRecord()
		require.NoError(t, l.open())
		l.requireConsistent()
	}
}

// The read error is temporary, so the next replay would find two transactions with one sequence.
func TestUnreadableTransactionThatWasNotAcknowledgedNeverReturns(t *testing.T) {
	l := startTestLog(t)
	l.commitTransactions(2)
	acknowledged := maps.Clone(l.groups)
	l.injectError(faultfs.OperationWrite, TailFileName)
	l.addEntries(2, 1, 1000)
	require.ErrorIs(t, l.tryCommit(), syscall.EIO)
	l = l.loadCrashImage(1)
	l.groups, acknowledged[2] = acknowledged, modelGroup{}
	l.addBadPage(2)
	require.NoError(t, l.open())
	l.commitTransactions(1)
	l = l.loadCrashImage(1)
	require.NoError(t, l.open())
	l.requireConsistent()
}

func TestDamagedTransactionBeforeATornSummaryIsRestored(t *testing.T) {
	l := startTestLog(t)
	l.commitTransactions(2)
	acknowledged := maps.Clone(l.groups)
	l.injectError(faultfs.OperationWrite, TailFileName)
	l.addEntries(1, 1, 2*pageBytes)
	require.ErrorIs(t, l.tryCommit(), syscall.EIO)
	l = l.loadCrashImage(1)
	l.groups = acknowledged
	l.truncateFile(l.listSegmentPaths()[0], 3*pageBytes)
	l.writeAt(l.listSegmentPaths()[0], make([]byte, pageBytes), pageBytes)
	require.NoError(t, l.open())
	require.Equal(t, []uint64{2}, l.listDamaged(1))
}

func TestTransactionsOfAReleaseWithoutTailFileAreProtectedAfterAStart(t *testing.T) {
	for _, hasStaleFile := range []bool{false, true} {
		l := startTestLog(t)
		l.commitTransactions(1)
		l.omitsTailRecords = true
		l.commitTransactions(3)
		image := l.loadCrashImage(1)
		if !hasStaleFile {
			require.NoError(t, image.fs.Remove(tailFilePath))
		}
		require.NoError(t, image.open())
		image.requireConsistent()
		image = image.loadCrashImage(1)
		image.truncateFile(l.listSegmentPaths()[0], 3*pageBytes)
		require.NoError(t, image.open())
		require.Equal(t, []uint64{4}, image.listDamaged(1))
	}
}

// startFormat3Log returns a log without a tail file.
func startFormat3Log(t *testing.T) *testLog {
	l := startTestLog(t)
	l.omitsTailRecords, l.endsWithEmptyTransaction = true, true
	require.NoError(t, l.config.DB.Delete(appliedKey, pebble.NoSync))
	require.NoError(t, l.saveCheckpoint(l.tail))
	require.NoError(t, l.fs.Remove(tailFilePath))
	require.NoError(t, localfile.SyncDirectoryFS(l.fs, testDirectory))
	return l
}

func TestDamagedLastCommitOfFormat3KeepsItsVoteAndIndex(t *testing.T) {
	l := startFormat3Log(t)
	l.addEntries(1, 1, 1000)
	l.commitVote(0)
	_, err := l.fs.Stat(tailFilePath)
	require.ErrorIs(t, err, fs.ErrNotExist)
	image := l.loadCrashImage(1)
	image.writeAt(l.listSegmentPaths()[0], make([]byte, pageBytes), 0)
	require.NoError(t, image.open())
	image.requireVote(0)
	require.Equal(t, []uint64{1}, image.listDamaged(1))
}

func TestPowerLossAtTheSwitchToFormat4LosesNothing(t *testing.T) {
	former := startFormat3Log(t)
	former.commitTransactions(2)
	l := former.loadCrashImage(1)
	var images []*testLog
	var mutex sync.Mutex // Pebble removes its obsolete files on another goroutine.
	// Without the main store's file system wrappers, Pebble's own start does not survive a power loss.
	l.openPebble()
	l.fs.SetObserver(func(faultfs.Event) {
		mutex.Lock()
		defer mutex.Unlock()
		for seed := range uint64(4) {
			images = append(images, l.loadCrashImage(seed))
		}
	})
	require.NoError(t, l.openLog())
	l.commitVote(0)
	l.fs.SetObserver(nil)
	mutex.Lock()
	capturedImages := images
	mutex.Unlock()
	require.NotEmpty(t, capturedImages)
	for _, image := range capturedImages {
		require.NoError(t, image.open())
		image.requireConsistent()
		image.close()
	}
	image := l.loadCrashImage(1)
	image.truncateFile(l.listSegmentPaths()[1], 0)
	require.NoError(t, image.open())
	image.requireVote(0)
}

func TestOnlyACloseWithoutLaterTransactionsIsClean(t *testing.T) {
	l := newTestLog(t, vfs.NewMem())
	l.config.DisableMaintenance = false
	require.NoError(t, l.open())
	for range 2 {
		l.commitTransactions(1)
		l.writeCheckpoint()
		image := l.loadCrashImage(1)
		require.NoError(t, image.open())
		require.False(t, image.WasClosedCleanly())
		l.close()
		require.NoError(t, l.open())
		require.True(t, l.WasClosedCleanly())
	}
}
