package segmentlog

import (
	"bytes"
	"crypto/subtle"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/faultfs"
)

func makeVoteKey(number int) []byte { return fmt.Append(nil, "vote", number) }

// commitVote commits the transaction with a batch that adds the key of one more vote.
func (l *testLog) commitVote(number int) {
	batch := l.config.DB.NewBatch()
	defer batch.Close()
	require.NoError(l.t, batch.Set(makeVoteKey(number), makeVoteKey(number), nil))
	require.NoError(l.t, l.commitBatch(batch))
}

// replayFixture is the crash image of a short history in one segment, of which Pebble has no transaction.
type replayFixture struct {
	*testLog
	// data aliases the segment.
	data []byte
	// states and transactionEnds hold the model and the offset after each transaction.
	states          []map[uint64]modelGroup
	transactionEnds []int
}

// newReplayFixture writes transactions without padding to pages, so that most bytes matter.
func newReplayFixture(t *testing.T, seed uint64, hasSummaries bool) *replayFixture {
	l, f, random := newTestLog(t, vfs.NewMem()), &replayFixture{}, rand.New(rand.NewPCG(seed, 2))
	l.omitsSummaries = !hasSummaries
	l.space.Store(&Space{})
	require.NoError(t, l.open())
	image := l.loadCrashImage(1)
	for number := range 6 {
		l.dropPrefix(1, random.IntN(len(l.groups[1].entries)+1))
		l.dropSuffix(2, random.IntN(len(l.groups[2].entries)/2+1))
		l.addEntries(1, 1+random.IntN(2), 1+random.IntN(30))
		l.addEntries(2, 1+random.IntN(2), 1+random.IntN(30))
		l.commitVote(number)
		f.states, f.transactionEnds = append(f.states, maps.Clone(l.groups)), append(f.transactionEnds, int(l.tail.offset))
	}
	files, err := l.fs.CrashImage(1)
	require.NoError(t, err)
	f.data, err = files.UnsafeGetFileDataBuffer(l.listSegmentPaths()[0])
	require.NoError(t, err)
	image.config.ReadOnly = true
	require.NoError(t, image.open())
	f.testLog, image.config.FS = image, files
	return f
}

// replayAltered replays the segment with mask XORed into it at offset. The log must then be exactly
// that after transactionCount transactions, except for damagedCount entries. transactionCount is 0 if the store is lost.
func (f *replayFixture) replayAltered(offset int, mask []byte) (transactionCount, damagedCount int) {
	altered := f.data[offset:]
	subtle.XORBytes(altered, altered, mask)
	defer subtle.XORBytes(altered, altered, mask)
	replayed, err := Open(f.config)
	if err != nil {
		require.ErrorIs(f.t, err, ErrDamaged)
		return 0, 0
	}
	require.NoError(f.t, f.Close())
	transactionCount = int(replayed.tail.sequence)
	f.Log, f.groups = replayed, f.states[transactionCount-1]
	for number := range f.states {
		value, closer, err := f.GetReader().Get(makeVoteKey(number))
		if require.Equal(f.t, number < transactionCount, err == nil); err == nil {
			require.Equal(f.t, makeVoteKey(number), value)
			require.NoError(f.t, closer.Close())
		}
	}
	return transactionCount, len(f.listDamaged(1)) + len(f.listDamaged(2))
}

func TestReplayWithEveryByteAltered(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		for _, hasSummaries := range []bool{false, true} {
			f, totalDamagedCount := newReplayFixture(t, seed, hasSummaries), 0
			for offset := range f.data {
				transactionCount, damagedCount := f.replayAltered(offset, []byte{[]byte{1 << (offset % 8), 0xff}[seed]})
				expectedCounts := []int{len(f.states)}
				if isInLastTransaction := offset >= f.transactionEnds[len(f.states)-2]; !isInLastTransaction && !hasSummaries {
					expectedCounts = append(expectedCounts, 0)
				}
				require.Contains(t, expectedCounts, transactionCount, "offset %d", offset)
				require.LessOrEqual(t, damagedCount, 1)
				totalDamagedCount += damagedCount
			}
			require.Positive(t, totalDamagedCount)
		}
	}
}

// listValueOffsets returns the offset of each byte of an entry's value, by transaction.
func (f *replayFixture) listValueOffsets() (offsets [][]int) {
	var transaction storedTransaction
	for offset := int64(0); len(offsets) < len(f.states); offset += transaction.transactionBytes {
		_, err := transaction.readFrom(bytes.NewReader(f.data), computeSeed(f.salt, 0), offset)
		require.NoError(f.t, err)
		var transactionOffsets []int
		for _, op := range transaction.operations {
			_, _, value, _, _ := consumeEntry(transaction.data[op.offset:][:op.sizeBytes])
			for i := range value {
				transactionOffsets = append(transactionOffsets, int(offset)+int(op.offset+op.sizeBytes)-1-i)
			}
		}
		offsets = append(offsets, transactionOffsets)
	}
	return offsets
}

func TestOneAlteredByteOfValueLosesNoTransactionInFormat2(t *testing.T) {
	f := newReplayFixture(t, 1, false)
	for _, offset := range slices.Concat(f.listValueOffsets()...) {
		transactionCount, _ := f.replayAltered(offset, []byte{byte(offset) | 1})
		require.Len(t, f.states, transactionCount, "offset %d", offset)
	}
}

func TestLossOfAllValuesBeforeTheLastTransactionLosesNoTransaction(t *testing.T) {
	f := newReplayFixture(t, 1, true)
	mask := make([]byte, len(f.data))
	for _, offset := range slices.Concat(f.listValueOffsets()[:len(f.states)-1]...) {
		mask[offset] = 0xff
	}
	transactionCount, damagedCount := f.replayAltered(0, mask)
	require.Len(t, f.states, transactionCount)
	require.Positive(t, damagedCount)
}

// addBadPage makes one page of the first segment unreadable.
func (l *testLog) addBadPage(page int64) {
	require.NoError(l.t, l.fs.AddBadBlocks([]faultfs.BadBlock{{Path: l.listSegmentPaths()[0], Offset: page * pageBytes}}))
}

func TestUnreadablePageCostsOnlyItsEntries(t *testing.T) {
	const transactionCount = 5
	for _, omitsTailRecords := range []bool{false, true} {
		l := startTestLog(t)
		l.omitsTailRecords = omitsTailRecords
		l.commitTransactions(transactionCount)
		for page := range int64(transactionsPerSegment) {
			image := l.loadCrashImage(1)
			image.writeAt(l.listSegmentPaths()[0], []byte{0}, testSegmentBytes-1)
			image.addBadPage(page)
			switch err := image.open(); {
			case omitsTailRecords && (page == transactionCount-1 || page == transactionCount):
				require.ErrorIs(t, err, syscall.EIO, "page %d may hold the last transaction", page)
				require.NotErrorIs(t, err, ErrDamaged)
			case page < transactionCount:
				require.NoError(t, err)
				require.Equal(t, []uint64{uint64(page + 1)}, image.listDamaged(1))
			default:
				require.NoError(t, err)
				image.requireConsistent()
			}
			image.close()
		}
	}
}

func TestAlteredTransactionBeforeUnreadablePageDoesNotPassForTorn(t *testing.T) {
	l := startTestLog(t)
	l.omitsTailRecords = true
	l.commitTransactions(3)
	image := l.loadCrashImage(1)
	image.flipBit(l.listSegmentPaths()[0], pageBytes+batchOffset)
	image.addBadPage(2)
	require.ErrorIs(t, image.open(), syscall.EIO)
}

func TestStartAfterCloseReadsNoSegment(t *testing.T) {
	for _, space := range []Space{{AvailableBytes: 1 << 30}, {ReserveBytes: 1 << 30}} {
		synctest.Test(t, func(t *testing.T) {
			l, _ := startMaintainedLog(t)
			l.space.Store(&space)
			l.commitTransactions(3)
			l.close()
			l.failReads("segment-*")
			require.NoError(t, l.open())
			require.Len(t, l.listDamaged(1), 3)
		})
	}
}

func TestFirstTransactionOfBootHoldsSummaryOfReplayedTransaction(t *testing.T) {
	l := startTestLog(t)
	l.commitTransactions(1)
	l = l.loadCrashImage(1)
	require.NoError(t, l.open())
	l.commit()
	image := l.loadCrashImage(1)
	require.NoError(t, image.fs.Remove(l.listSegmentPaths()[0]))
	require.NoError(t, image.open())
	require.Equal(t, []uint64{1}, image.listDamaged(1))
	image.requireNoLeak()
}

func TestInvalidCommitIsNotWritten(t *testing.T) {
	invalidations := map[string]func(*Transaction, *pebble.Batch){
		"gap":             func(transaction *Transaction, _ *pebble.Batch) { transaction.AddEntry(1, 5, nil, nil) },
		"repeated index":  func(transaction *Transaction, _ *pebble.Batch) { transaction.AddEntry(1, 3, nil, nil) },
		"inner drop":      func(transaction *Transaction, _ *pebble.Batch) { transaction.DropEntries(1, 2, 2) },
		"malformed batch": func(_ *Transaction, batch *pebble.Batch) { batch.Repr()[batchrepr.HeaderLen] = 0xf0 },
	}
	for _, name := range slices.Sorted(maps.Keys(invalidations)) {
		l := startTestLog(t)
		l.commitTransactions(3)
		batch := l.config.DB.NewBatch()
		require.NoError(t, batch.Set(makeVoteKey(0), nil, nil))
		invalidations[name](&l.transaction, batch)
		err := l.Commit(&l.transaction, batch)
		require.Error(t, err, name)
		require.False(t, errors.Is(err, ErrDamaged) || pebble.IsCorruptionError(err), name)
		image := l.loadCrashImage(1)
		require.NoError(t, image.open(), name)
		image.requireConsistent()
	}
}

// The checkpoint has freed the segments that a replay from an earlier one would need.
func TestCheckpointSurvivesGarbledLastPageOfWAL(t *testing.T) {
	l := startTestLog(t)
	l.commitTransactions(2 * transactionsPerSegment)
	l.compact()
	image := l.loadCrashImage(1)
	path, sizeBytes := image.findWAL()
	image.writeAt(path, bytes.Repeat([]byte{0xa5}, pageBytes), sizeBytes/pageBytes*pageBytes)
	require.NoError(t, image.open())
	image.requireConsistent()
}
