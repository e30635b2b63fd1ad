package logstore

import (
	"log/slog"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

// startNodeWithImports holds, in group 2, the imports a, b and c at indexes 3, 5 and 6 and offsets 0, 4 and 5.
func startNodeWithImports(t *testing.T) *testNode {
	n := newTestNode(t, vfs.NewMem(), 1)
	n.runScript(logWithImports)
	t.Cleanup(n.close)
	return n
}

// stallOperation blocks the matching operations until resume is called. stalled closes when the first one blocks.
func (n *testNode) stallOperation(operation faultfs.Operation, pathSuffix string) (stalled <-chan struct{}, resume func()) {
	reached, resumed := make(chan struct{}), make(chan struct{})
	signal, resume := sync.OnceFunc(func() { close(reached) }), sync.OnceFunc(func() { close(resumed) })
	n.fs.SetObserver(func(event faultfs.Event) {
		if event.Operation == operation && strings.HasSuffix(event.Path, pathSuffix) {
			signal()
			<-resumed
		}
	})
	n.t.Cleanup(resume)
	return reached, resume
}

var removalCommands = map[string]string{
	"overwrite":  "append g2 index=3 term=3 -",
	"truncation": "truncate g2 before=6",
	"snapshot":   "snapshot g2 index=9 term=3",
	"removal":    "remove g2",
}

func TestFilesOutliveTheSyncThatDropsTheirReferences(t *testing.T) {
	for name, line := range removalCommands {
		t.Run(name, func(t *testing.T) {
			n := startNodeWithImports(t)
			files := n.listSideFiles()
			stalled, resume := n.stallOperation(faultfs.OperationSync, ".log")
			n.writer = NewWriter(n.store)
			n.runCommand(line)
			<-stalled
			n.waitForUnlinks()
			require.Equal(t, files, n.listSideFiles())
			n.requireCrashSafe()

			resume()
			n.runCommand("commit")
			n.requireConsistent()
			require.Equal(t, []string{"g3-i2-t2.payload"}, n.listSideFiles())
			require.Zero(t, n.models[2].countSize())
		})
	}
}

func TestFirstImportOfNewStoreSurvivesPowerLoss(t *testing.T) {
	n := startTestNode(t)
	n.runScript("create g2\nappend g2 index=2 term=2 @a\ncommit")
	n.requireCrashSafe()
}

func TestTruncationUpToAnImportKeepsIt(t *testing.T) {
	n := startNodeWithImports(t)
	n.runScript("truncate g2 before=4\ncommit")
	require.Equal(t, Size{SideBytes: uint64(len(makePayload("b")) + len(makePayload("c"))), SideFileCount: 2}, n.logs[2].GetSize())
	n.requireConsistent()
}

func TestRecountAgreesWithSizeDuringTruncation(t *testing.T) {
	n := startNodeWithImports(t)
	checkFile := newFileChecker(n.fs)
	truncate := sync.OnceFunc(func() { n.runScript("truncate g2 before=6\ncommit") })
	expected := n.logs[2].GetSize()
	check, err := n.store.Recount(2, 0, 0, func(reference sidestore.Reference) (uint64, error) {
		defer truncate()
		return checkFile(reference)
	})
	require.NoError(t, err)
	require.Empty(t, check.Errors)
	require.Equal(t, expected.TotalBytes(), check.VerifiedBytes)
	n.requireConsistent()
}

func TestFailedPayloadSyncIsNeverRetried(t *testing.T) {
	n := startNodeWithImports(t)
	n.injectError(faultfs.OperationSync, "side/*", 1)
	_, err := n.stagePayload(2, "d")
	require.ErrorIs(t, err, syscall.EIO)
	n.runScript("append g2 index=7 term=2 @d\ncommit")
	n.requireConsistent()
	n.requireCrashSafe()
}

func TestFailedSyncStopsTheStore(t *testing.T) {
	skipEnumerationInRaceBuild(t)
	for pathPattern, operation := range map[string]faultfs.Operation{"*.log": faultfs.OperationSync, "side": faultfs.OperationSyncDirectory} {
		t.Run(string(operation), func(t *testing.T) {
			n := startNodeWithImports(t)
			n.injectError(operation, pathPattern, 1)
			n.runCommand("append g2 index=5 term=3 @d")
			require.ErrorIs(t, n.commit(), syscall.EIO)
			n.pending = nil
			n.runCommand("append g3 index=4 term=2 10")
			require.ErrorIs(t, n.commit(), syscall.EIO, "a later sync must not hide the failed one")
			n.requireCrashSafe()

			// The restarted process can still read the lost bytes from the page cache.
			n.close()
			recorder := newCrashRecorder(n)
			n.fs.SetObserver(func(event faultfs.Event) { recorder.recordImages("before "+event.String(), *imagesPerCrashPoint) })
			n.open()
			n.fs.SetObserver(nil)
			recorder.checkImages()
			for groupID, candidates := range n.candidates {
				for _, candidate := range candidates {
					if candidate.getView() == readLogView(t, n.logs[groupID], 0) {
						n.models[groupID], n.candidates[groupID] = new(candidate.clone()), []modelLog{candidate}
					}
				}
			}
			n.requireConsistent()
			n.requireCrashSafe()
		})
	}
}

func TestStagingCleanupCannotRemoveAnAppendedPayload(t *testing.T) {
	n := startNodeWithImports(t)
	n.runScript("pin g2 @d\nappend g2 index=7 term=2 @d\nunpin\ncommit")
	n.requireConsistent()
	n.requireCrashSafe()
}

func TestAppendRefusesAPayloadThatWasCleanedUp(t *testing.T) {
	n := startNodeWithImports(t)
	payload := n.pinPayload(2, "@d")
	data, err := (&pb.Entry{Payload: payload.PayloadInfo(), Batches: []*pb.Batch{makeBatch([]int{0}, "")}}).MarshalVT()
	require.NoError(t, err)
	payload.Discard()
	require.ErrorContains(t, n.logs[2].Append([]RaftEntry{{Index: 7, Term: 2, Data: data}}), "I4")
	n.requireConsistent()
}

func TestHeldPayloadSurvivesItsCleanup(t *testing.T) {
	n := startNodeWithImports(t)
	payload, log := n.pinPayload(2, "@d"), n.logs[2]
	data, err := (&pb.Entry{Payload: payload.PayloadInfo(), Batches: []*pb.Batch{makeBatch([]int{0}, "")}}).MarshalVT()
	require.NoError(t, err)
	require.True(t, log.HoldPayload(payload.PayloadInfo()))
	payload.Discard()
	require.NoError(t, log.Append([]RaftEntry{{Index: 7, Term: 2, Data: data}}))
	log.ReleasePayloads()
	require.NoError(t, n.store.Commit(log.TakeWrite()))
}

func TestRetryDoesNotTrustAFileLeftByAKilledProcess(t *testing.T) {
	n := startNodeWithImports(t)
	n.kill()
	// The right name, length and bytes, but nothing synced.
	file, err := n.fs.Create(sideDirectory+"/g2-i7-t2.payload", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(makePayload("d"))
	require.NoError(t, err)
	require.NoError(t, file.Close())
	n.runScript("open\nappend g2 index=7 term=2 @d\ncommit")
	n.requireConsistent()
	n.requireCrashSafe()
}

func TestPendingUnlinkSkipsRelinkedName(t *testing.T) {
	n := startNodeWithImports(t)
	stalled, resume := n.stallOperation(faultfs.OperationRemove, "g2-i5-t2.payload")
	n.runCommand("append g2 index=5 term=3 -")
	require.NoError(t, n.commit())
	<-stalled
	// The unlink of index 5 is running and that of index 6 is queued.
	n.runCommand("append g2 index=5 term=2 @b @c")
	var committed sync.WaitGroup
	committed.Go(func() { assert.NoError(t, n.commit()) })
	resume()
	committed.Wait()
	n.requireConsistent()
	n.requireCrashSafe()
}

func TestDirectorySyncDelaysOnlyItsOwnGroup(t *testing.T) {
	n := startNodeWithImports(t)
	stalled, resume := n.stallOperation(faultfs.OperationSyncDirectory, "side")
	n.writer = NewWriter(n.store)
	n.runScript("append g2 index=7 term=2 @d\nappend g2 index=8 term=2 10")
	<-stalled
	require.NoError(t, n.writer.Commit(t.Context(), NewTombstone(9, 1)))
	require.ErrorIs(t, n.store.VisitEntries(2, 8, 8, func(*Entry) bool { return true }), ErrEntryMissing)
	n.requireCrashSafe()
	resume()
	n.runCommand("commit")
	n.requireConsistent()
}

func TestRecoveryReportsAMissingFileAndKeepsItsEntry(t *testing.T) {
	n := startNodeWithImports(t)
	n.close()
	require.NoError(t, n.fs.Remove(sideDirectory+"/g2-i5-t2.payload"))
	require.Equal(t, 1, n.open().Files.DamagedCount)
	require.Equal(t, n.models[2].getView(), readLogView(t, n.logs[2], 0))
	check, err := n.store.Recount(2, 0, 0, newFileChecker(n.fs))
	require.NoError(t, err)
	require.EqualValues(t, 1, check.DanglingCount)

	n.runScript("pin g2 @b\nunpin")
	n.requireConsistent()
	n.requireCrashSafe()
}

func TestMissingMainStoreIsDamage(t *testing.T) {
	n := startNodeWithImports(t)
	n.close()
	require.NoError(t, n.fs.RemoveAll(dataDirectory+"/"+DirectoryName))
	_, err := Open(Config{FS: n.fs, Directory: dataDirectory, MustExist: true, Logger: slog.New(slog.DiscardHandler)})
	require.ErrorIs(t, err, ErrDamaged)
}

func TestOldDiskHasNotReachedLaterSyncPositions(t *testing.T) {
	n := startNodeWithImports(t)
	earlier := n.store.GetSyncPosition()
	image, err := n.fs.CrashImage(1)
	require.NoError(t, err)
	n.runScript("vote g2 term=3\ncommit")
	later := n.store.GetSyncPosition()
	n.runScript("close\nopen")
	require.True(t, n.store.HasReached(later))

	restored := newTestNode(t, image, 1)
	restored.runScript("open\ncreate g4\ncommit\nvote g4 term=2\ncommit")
	defer restored.close()
	require.True(t, restored.store.HasReached(earlier))
	require.False(t, restored.store.HasReached(later))
	require.False(t, restored.store.HasReached(n.store.GetSyncPosition()))
}
