package segmentlog

import (
	"errors"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/faultfs"
)

// commitTransactions commits transactions of one page, each with one entry.
func (l *testLog) commitTransactions(count int) {
	for range count {
		l.addEntries(1, 1, 1000)
		l.commit()
	}
}

const (
	transactionsPerSegment = testSegmentBytes / pageBytes
	// batchOffset lies in the batch of each of these transactions.
	batchOffset = 1050
)

// Pebble's WAL is not synced, so without a tail file only the transactions themselves show what was acknowledged.
func TestInvalidTransactionBeforeValidOneIsDamage(t *testing.T) {
	l := startTestLog(t)
	l.omitsTailRecords = true
	l.omitsSummaries = true
	l.commitTransactions(transactionsPerSegment + 3)
	for transactionIndex := range transactionsPerSegment + 3 {
		for _, offset := range []int64{0, 9, 17, 33, batchOffset} {
			image := l.loadCrashImage(1)
			image.flipBit(l.listSegmentPaths()[transactionIndex/transactionsPerSegment], int64(transactionIndex%transactionsPerSegment)*pageBytes+offset)
			if err := image.open(); transactionIndex < transactionsPerSegment+2 {
				require.ErrorIs(t, err, ErrDamaged, "transaction %d, offset %d", transactionIndex, offset)
				continue
			}
			require.NotNil(t, image.Log, "the last transaction may be torn")
			image.groups[1] = modelGroup{1, l.groups[1].entries[:transactionIndex]}
			image.requireConsistent()
			image.close()
		}
	}
}

func TestLostLastTransactionIsDamageIfPebbleHasIt(t *testing.T) {
	l := startTestLog(t)
	l.omitsTailRecords = true
	l.commitTransactions(3)
	l.close()
	l.flipBit(l.listSegmentPaths()[0], 2*pageBytes+batchOffset)
	require.ErrorIs(t, l.open(), ErrDamaged)
}

func TestMissingSegmentIsDamage(t *testing.T) {
	l := startTestLog(t)
	l.commitTransactions(transactionsPerSegment)
	l.compact()
	l.commitTransactions(transactionsPerSegment + 1)
	l.writeCheckpoint()
	l.commitTransactions(2 * transactionsPerSegment)
	paths := l.listSegmentPaths()
	require.Len(t, paths, 5)
	for i, path := range paths[:len(paths)-1] {
		image := l.loadCrashImage(1)
		require.NoError(t, image.fs.Remove(path))
		if isReplayed := i >= 2; isReplayed {
			require.ErrorIs(t, image.open(), ErrDamaged, path)
			continue
		}
		require.NoError(t, image.open(), path)
		require.Len(t, image.listDamaged(1), transactionsPerSegment)
		image.repairGroup(1)
		image.requireConsistent()
		image.requireNoLeak()
	}
}

func TestAlteredEntryIsNeitherReadNorCopied(t *testing.T) {
	l := startTestLog(t)
	l.commitTransactions(3)
	l.writeCheckpoint()
	l.flipBit(l.listSegmentPaths()[0], pageBytes+500)
	var damage *DamagedEntryError
	require.ErrorAs(t, l.compareGroup(1, 1), &damage)
	require.NotErrorIs(t, damage, ErrDamaged)
	require.EqualValues(t, 2, damage.Index)
	require.NoError(t, l.compareGroup(1, 3))
	l.compact()
	require.NoError(t, l.config.GetFailure())
	require.Equal(t, []uint64{2}, l.listDamaged(1))
	l.requireNoLeak()
}

// The transactions of the former segment lie at the offsets where the new one's would.
func TestStaleTransactionsOfReusedSegmentAreIgnored(t *testing.T) {
	l := startTestLog(t)
	l.commitTransactions(transactionsPerSegment + 1)
	l.dropPrefix(1, transactionsPerSegment)
	l.commit()
	l.writeCheckpoint()
	l.commitTransactions(transactionsPerSegment)
	require.Len(t, l.listSegmentPaths(), 2)
	require.EqualValues(t, 2*testSegmentBytes, l.GetSizeBytes())
	image := l.loadCrashImage(1)
	require.NoError(t, image.open())
	image.requireConsistent()
}

// After a failed sync the next process reads the transaction from the page cache, and its peers may then count on it.
func TestReplayedTransactionIsDurable(t *testing.T) {
	l := startTestLog(t)
	l.commitTransactions(1)
	l.injectError(faultfs.OperationSync, "segment-*")
	l.addEntries(1, 1, 1000)
	require.ErrorIs(t, l.tryCommit(), syscall.EIO)
	l.close()
	require.NoError(t, l.open())
	l.requireConsistent()
	image := l.loadCrashImage(1)
	require.NoError(t, image.open())
	image.requireConsistent()
}

func TestFailedRewriteKeepsItsVictims(t *testing.T) {
	for _, operation := range []faultfs.Operation{faultfs.OperationCreate, faultfs.OperationWrite, faultfs.OperationSync} {
		l := startTestLog(t)
		l.commitTransactions(3)
		l.injectError(operation, "*.data")
		require.ErrorIs(t, l.Compact(t.Context()), syscall.EIO)
		require.NoError(t, l.config.GetFailure())
		l.compact()
		require.Len(t, l.listSegmentPaths(), 1)
		image := l.loadCrashImage(1)
		require.NoError(t, image.open())
		image.requireConsistent()
	}
}

// The main store's file system hides a failed sync from Pebble, and reports it through GetFailure.
func TestCheckpointFreesNothingAfterFailure(t *testing.T) {
	l := startTestLog(t)
	l.commitTransactions(2*transactionsPerSegment + 1)
	l.dropPrefix(1, 2*transactionsPerSegment)
	l.commit()
	failure := errors.New("sync failed")
	l.fs.SetObserver(func(event faultfs.Event) {
		if event.Operation == faultfs.OperationSync {
			l.config.Fail(failure)
		}
	})
	require.ErrorIs(t, l.Compact(t.Context()), failure)
	require.Len(t, l.listSegmentPaths(), 3)
}

func TestReadOnlyLogReplaysInMemory(t *testing.T) {
	l := startTestLog(t)
	require.NoError(t, l.config.DB.Set([]byte("a1"), nil, pebble.Sync))
	batch := l.config.DB.NewBatch()
	require.NoError(t, errors.Join(batch.DeleteRange([]byte("a"), []byte("b"), nil), batch.Set([]byte("b"), nil, nil)))
	require.NoError(t, l.Commit(&l.transaction, batch))
	l.commitTransactions(3)
	image := l.loadCrashImage(1)
	image.config.ReadOnly = true
	require.NoError(t, image.open())
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() {
			assert.NoError(t, image.compareGroup(1, 0))
			iterator, err := image.GetReader().NewIter(nil)
			assert.NoError(t, err)
			assert.True(t, iterator.First())
			assert.Equal(t, "b", string(iterator.Key()))
			assert.NoError(t, iterator.Close())
		})
	}
	readers.Wait()
}
