package segmentlog

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/localfile"
	"github.com/milvale/sidelog/internal/storage/faultfs"
)

// findWAL returns the path and the size of Pebble's first WAL.
func (l *testLog) findWAL() (path string, sizeBytes int64) {
	names, err := l.fs.List(testDirectory)
	require.NoError(l.t, err)
	path = testDirectory + "/" + names[slices.IndexFunc(names, func(name string) bool { return name[0] == '0' && strings.HasSuffix(name, ".log") })]
	info, err := l.fs.Stat(path)
	require.NoError(l.t, err)
	return path, info.Size()
}

// The WAL loses the rows of a rewrite whose victim is gone, so no row locates the only local copies.
func TestUnindexedSurvivorsStayUntilTheirEntriesAreRepaired(t *testing.T) {
	l := startTestLog(t)
	l.commitTransactions(3)
	l.compact()
	survivors := l.listSegmentPaths()
	path, sizeBytes := l.findWAL()
	image := l.loadCrashImage(1)
	image.flipBit(path, sizeBytes-2*pageBytes-pageBytes/2)
	require.NoError(t, image.open())
	require.Len(t, image.listDamaged(1), 3)
	image.compact()
	require.Subset(t, image.listSegmentPaths(), survivors)
	image.repairGroup(1)
	image.requireConsistent()
	image.requireNoLeak()
}

// The WAL loses every checkpoint after the first, and the transactions are gone. The survivors are the only local copies.
func TestSurvivorsOfLostTransactionsAreNotFreed(t *testing.T) {
	l := startTestLog(t)
	path, activatedBytes := l.findWAL()
	l.commitTransactions(3)
	l.compact()
	survivors := l.listSegmentPaths()
	require.NoError(t, localfile.SyncDirectoryFS(l.fs, testDirectory))
	image := l.loadCrashImage(1)
	image.flipBit(path, activatedBytes+16)
	image.space.Store(&Space{IsShort: true})
	err := image.open()
	require.Equal(t, survivors, image.listSegmentPaths())
	require.ErrorIs(t, err, ErrDamaged)
}

// Only the race detector shows a missing lock. The sleep orders the write before the read without synchronizing them.
func TestSurvivorsNameACheckpointThatIsSavedBesideTheirCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := startTestLog(t)
		l.commitTransactions(3)
		r := l.newRewrite(nil)
		defer r.reader.close()
		var err error
		r.writer, err = l.createSegment(rewriteSegment)
		require.NoError(t, err)
		defer r.writer.file.Close()
		r.transaction.AddEntry(1, 1, nil, []byte("value"))
		result := make(chan error)
		go func() {
			time.Sleep(time.Second)
			result <- r.writeTransaction(transactionAlignment)
		}()
		require.NoError(t, l.saveCheckpoint(l.tail))
		require.NoError(t, <-result)
		l.recordSize(r.writer)
		sequence, err := l.readCheckpointSequence(r.writer.segment)
		require.NoError(t, err)
		require.Equal(t, l.tail.sequence, sequence)
	})
}

func TestReadWithoutResourcesDoesNotFreeSurvivors(t *testing.T) {
	l := startFormat3Log(t)
	path, activatedBytes := l.findWAL()
	l.commitTransactions(3)
	l.compact()
	survivors := l.listSegmentPaths()
	require.NoError(t, localfile.SyncDirectoryFS(l.fs, testDirectory))
	image := l.loadCrashImage(1)
	image.flipBit(path, activatedBytes+16)
	image.space.Store(&Space{IsShort: true})
	rule := faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationRead}, PathPattern: l.fs.PathBase(survivors[0]), Error: faultfs.EMFILE}
	require.NoError(t, image.fs.SetFaults(faultfs.Faults{Rules: []faultfs.Rule{rule}}))
	err := image.open()
	require.Equal(t, survivors, image.listSegmentPaths())
	require.ErrorIs(t, err, syscall.EMFILE)
	require.NotErrorIs(t, err, ErrDamaged)
}
