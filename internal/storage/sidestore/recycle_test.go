package sidestore

import (
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/storage/disk"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/devtest"
)

// newRecyclingFixture returns a store on real files, which have link counts, and a
// running upload, during which released files become recycled files.
func newRecyclingFixture(t *testing.T, fs vfs.FS, directory string) (*fixture, *Writer) {
	f := &fixture{t: t, Store: openStore(t, Config{FS: fs, Directory: directory})}
	if f.space.GetImportHeadroomBytes() < 2*minRecycleHeadroomBytes {
		devtest.SkipUnlessCI(t, "the temporary directory has too little free space for recycled files")
	}
	running, err := f.Stage(StageRequest{GroupID: testGroupID, UploadID: []byte("running"), SizeBytes: 1, Class: scheduler.ClassImport})
	require.NoError(t, err)
	return f, running
}

func TestRecycledFileIsOverwrittenByUploadOfAnotherSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, running := newRecyclingFixture(t, vfs.Default, t.TempDir())
		for index, sizeBytes := range []int{
			2*ChunkBytes + 77, 6*ChunkBytes + 5, 5 * ChunkBytes, 5*ChunkBytes - 1, 5*ChunkBytes + 1, 3*ChunkBytes + 5, 2 * ChunkBytes, 2*ChunkBytes - 9, 2*ChunkBytes - 1,
		} {
			name, data := makeName(uint64(index+1), 1), generateData(byte(index), sizeBytes)
			f.importPayload(name, data)
			require.Equal(t, []string{name.String()}, f.listFiles(), "the previous file is still there")
			requireFileData(t, f.fs, f.getPath(name.String()), data)
			require.Equal(t, disk.RoundUpToBlock(int64(sizeBytes))+disk.BlockBytes, f.GetSpace().UsedBytes)
			f.Release([]FileName{name})
			require.Len(t, f.listFiles(), 1, "the released file is not a recycled file")
		}
		running.Abort()
		advanceTime(recycleTimeout)
		f.requireEmpty()
	})
}

func TestSmallUploadDoesNotExtendRecycledFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, _ := newRecyclingFixture(t, vfs.Default, t.TempDir())
		f.importPayload(makeName(1, 1), generateData(1, ChunkBytes-disk.BlockBytes))
		f.importPayload(makeName(2, 1), generateData(2, ChunkBytes+50*disk.BlockBytes))
		f.Release([]FileName{makeName(1, 1), makeName(2, 1)})
		f.importPayload(makeName(3, 1), generateData(3, ChunkBytes))
		f.importPayload(makeName(4, 1), generateData(4, ChunkBytes))
		require.Equal(t, []string{makeName(1, 1).String(), makeName(3, 1).String(), makeName(4, 1).String()}, f.listFiles())
	})
}

func TestFileWithAnotherHardLinkIsNeverChanged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		f, _ := newRecyclingFixture(t, vfs.Default, directory)
		data := generateData(1, 2*unlinkBatchBytes)
		f.importPayload(makeName(1, 1), data)
		require.NoError(t, os.Link(f.getPath(makeName(1, 1).String()), directory+"/backup"))
		f.Release([]FileName{makeName(1, 1)})
		f.importPayload(makeName(2, 1), generateData(2, len(data)))
		advanceTime(recycleTimeout)
		require.Equal(t, []string{makeName(2, 1).String()}, f.listFiles())
		requireFileData(t, f.fs, directory+"/backup", data)
	})
}

func TestNameOfRecycledFileCanBeLinkedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, _ := newRecyclingFixture(t, vfs.Default, t.TempDir())
		name, data := makeName(1, 1), generateData(2, ChunkBytes)
		f.importPayload(name, generateData(1, ChunkBytes))
		payload := f.stagePayload("second", data)
		f.Release([]FileName{name})
		f.linkPayload(payload, name)
		payload.Unpin()
		f.importPayload(makeName(2, 1), generateData(3, ChunkBytes))
		advanceTime(recycleTimeout)
		requireFileData(t, f.fs, f.getPath(name.String()), data)
	})
}

func TestLargeFileIsFreedInSteps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, Store: openStore(t, Config{FS: vfs.Default, Directory: t.TempDir()})}
		f.importPayload(makeName(1, 1), generateData(1, 2*unlinkBatchBytes+9))
		f.Release([]FileName{makeName(1, 1)})
		f.requireEmpty()
	})
}

func TestPowerLossAfterReuseKeepsReferencedFiles(t *testing.T) {
	for seed := range uint64(16) {
		directory := t.TempDir()
		faults := faultfs.New(vfs.Default, seed)
		f, _ := newRecyclingFixture(t, faults, directory)
		recycledBytes := ChunkBytes + 1
		if seed < 8 { // Only a file above MaxCachedBytes grows by whole blocks.
			recycledBytes, f.config.MaxCachedBytes = ChunkBytes, 1
		}
		data := generateData(3, ChunkBytes+100)
		f.importPayload(makeName(1, 1), generateData(1, recycledBytes))
		f.importPayload(makeName(2, 1), generateData(2, recycledBytes))
		f.Release([]FileName{makeName(1, 1), makeName(2, 1)})
		reference := Reference{makeName(3, 1), f.importPayload(makeName(3, 1), data)}
		f.stagePayload("not linked", generateData(4, ChunkBytes))
		require.Zero(t, f.GetStats().PendingUnlinkCount, "a recycled file was not reused")
		require.NoError(t, faults.PowerLoss())

		recovered := openStore(t, Config{FS: vfs.Default, Directory: directory})
		_, err := recovered.Recover([]Reference{reference})
		require.NoError(t, err)
		names, err := recovered.listSideFiles()
		require.NoError(t, err)
		require.Equal(t, []string{reference.Name.String()}, names)
		requireFileData(t, vfs.Default, recovered.getPath(names[0]), data)
	}
}

func TestFailedReuseLeavesNoStagedFile(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		running, err := f.Stage(StageRequest{GroupID: testGroupID, UploadID: []byte("running"), SizeBytes: 1, Class: scheduler.ClassImport})
		require.NoError(t, err)
		f.importPayload(makeName(1, 1), generateData(1, 100*disk.BlockBytes))
		f.Release([]FileName{makeName(1, 1)})
		// As with EMFILE, the rename succeeds, and then no file can be opened.
		f.setRules(faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationOpen, faultfs.OperationCreate}, Error: faultfs.EIO})
		_, err = stageData(f.Store, "failed", generateData(2, 100*disk.BlockBytes))
		require.ErrorIs(t, err, syscall.EIO)
		f.setRules()
		running.Abort()
		advanceTime(recycleTimeout)
		f.requireEmpty()
	})
}

func TestReleasedFileIsGoneWithinTenSecondsOnABusyDisk(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.importPayload(makeName(1, 1), generateData(1, ChunkBytes))
		// This upload keeps running, and holds every slot of the scheduler.
		f.setRules(faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationWrite}, Stall: true})
		defer f.setRules()
		running, err := f.Stage(StageRequest{GroupID: testGroupID, UploadID: []byte("running"), SizeBytes: UnknownSize, Class: scheduler.ClassImport})
		require.NoError(t, err)
		go func() { _ = writeData(running, make([]byte, 4*ChunkBytes)) }()
		synctest.Wait()
		f.Release([]FileName{makeName(1, 1)})
		advanceTime(recycleTimeout + time.Second)
		require.Contains(t, f.listFiles(), makeName(1, 1).String(), "the file waited neither as a recycled file nor for the scheduler")
		advanceTime(9*time.Second - recycleTimeout - time.Second)
		require.NotContains(t, f.listFiles(), makeName(1, 1).String())
	})
}
