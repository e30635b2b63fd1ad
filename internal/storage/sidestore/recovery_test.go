package sidestore

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/storage/disk"
	"github.com/milvale/sidelog/internal/storage/faultfs"
)

// restartStore opens a second store on the files as they are, as after kill -9.
func (f *fixture) restartStore() *fixture { return newFixture(f.t, f.faults.Unwrap(), 0) }

func TestRecoverJoinsReferencesWithTheDirectory(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		data := generateData(1, 100)
		intact := Reference{makeName(1, 1), f.importPayload(makeName(1, 1), data)}
		missing := Reference{makeName(2, 1), f.importPayload(makeName(2, 1), data)}
		short := Reference{makeName(3, 1), f.importPayload(makeName(3, 1), data)}
		require.NoError(t, f.fs.Remove(f.getPath(missing.Name.String())))
		require.NoError(t, f.fs.Remove(f.getPath(short.Name.String())))
		f.writeFile(short.Name.String(), 0, data[:99])
		f.importPayload(makeName(1, 2), data)
		f.stagePayload("staged", data)
		f.writeFile("notes.txt", 0, data)

		f = f.restartStore()
		require.Len(t, f.listFiles(), 4, "Open removes nothing")
		report, err := f.Recover([]Reference{intact, missing, short})
		require.NoError(t, err)
		require.Equal(t, RecoveryReport{FileCount: 3, OrphanCount: 1, StagedCount: 1, DamagedCount: 2}, report)
		require.Equal(t, []string{intact.Name.String(), short.Name.String()}, f.listFiles())
		requireFileData(t, f.fs, f.getPath("notes.txt"), data)
		require.Equal(t, []Reference{missing, short}, f.ListDamaged())
		requirePayloadData(t, data, f.Acquire(testGroupID, intact.PayloadInfo))

		repaired, err := f.stageCopy(missing.PayloadInfo, data)
		require.NoError(t, err)
		requireFileData(t, f.fs, f.getPath(missing.Name.String()), data)
		repaired.Unpin()
		f.Release([]FileName{short.Name})
		require.Empty(t, f.ListDamaged())
	})
}

func TestRecoverRejectsAnInvalidPayloadInfoBeforeUnlinking(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.writeFile(makeName(2, 1).String(), 0, []byte("x"))
		_, err := f.Recover([]Reference{{makeName(1, 1), &pb.PayloadInfo{SizeBytes: 1}}})
		require.ErrorContains(t, err, "0 checksums for 1 bytes")
		require.Len(t, f.listFiles(), 1)
	})
}

func TestRetainedOrphansStayUntilDiscarded(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, name := range []FileName{makeName(1, 1), makeName(2, 1), {9, 1, 1}} {
			f.writeFile(name.String(), 0, []byte("former store"))
		}
		f.RetainOrphans()
		_, err := f.Recover(nil)
		require.NoError(t, err)
		require.EqualValues(t, 3*disk.BlockBytes, f.GetSpace().UsedBytes)

		data := generateData(1, 12)
		f.importPayload(makeName(1, 1), data)
		requireFileData(t, f.fs, f.getPath(makeName(1, 1).String()), data)
		f.DiscardOrphans([]uint64{9})
		require.Equal(t, []string{"g7-i1-t1.payload", "g9-i1-t1.payload"}, f.listFiles())
		f.DiscardOrphans(nil)
		f.Release([]FileName{makeName(1, 1)})
		f.requireEmpty()
	})
}

func TestFindOrphansReportsOnlyUnknownFiles(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.importPayload(makeName(1, 1), generateData(1, 10))
		f.importPayload(makeName(2, 1), generateData(2, 10))
		f.stagePayload("staged", generateData(3, 10))
		f.setRules(makeRule(faultfs.OperationRemove, faultfs.Rule{Stall: true}))
		defer f.setRules()
		f.Release([]FileName{makeName(2, 1)})
		f.writeFile(makeName(3, 1).String(), 0, []byte("x"))
		orphans, err := f.FindOrphans()
		require.NoError(t, err)
		require.Equal(t, []string{makeName(3, 1).String()}, orphans)
	})
}

func TestCorruptPayloadIsRepairedUnderItsReaders(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		data := generateData(1, ChunkBytes+10)
		reader := f.stagePayload("upload", data)
		references := []Reference{{makeName(1, 1), reader.PayloadInfo()}, {makeName(5, 2), reader.PayloadInfo()}}
		f.linkPayload(reader, references[0].Name)
		f.linkPayload(reader, references[1].Name)
		f.writeFile(references[0].Name.String(), ChunkBytes, []byte{^data[ChunkBytes]})

		read, err := readPayload(reader)
		require.ErrorIs(t, err, ErrDamaged)
		require.Len(t, read, ChunkBytes, "only checked chunks are emitted")
		require.Equal(t, references, []Reference{<-f.damages, <-f.damages})
		require.Nil(t, f.Acquire(testGroupID, reader.PayloadInfo()))
		require.ErrorIs(t, f.Verify(t.Context(), references[1]), ErrDamaged)

		// This read opens the corrupt file before the repair and fails after it.
		var repaired *Payload
		err = reader.ReadChunks(t.Context(), NewChunkPool(ChunkBytes), 0, 2, scheduler.ClassRead, func(int, *Chunk) (err error) {
			repaired, err = f.stageCopy(reader.PayloadInfo(), data)
			return err
		})
		require.ErrorIs(t, err, ErrDamaged)
		require.Empty(t, f.ListDamaged())
		require.Empty(t, f.damages)
		requirePayloadData(t, data, reader)
		require.NoError(t, f.Verify(t.Context(), references[1]))

		repaired.Discard()
		reader.Unpin()
		require.Len(t, f.listFiles(), 2)
		f.Release([]FileName{references[0].Name, references[1].Name})
		f.requireEmpty()
		require.ErrorIs(t, f.Verify(t.Context(), references[0]), ErrNotReferenced)
	})
}

func TestVerifyClearsATransientReadError(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		reference := Reference{makeName(1, 1), f.importPayload(makeName(1, 1), generateData(1, 10))}
		f.setRules(makeRule(faultfs.OperationRead, faultfs.Rule{Error: faultfs.EIO, Count: 1}))
		require.ErrorIs(t, f.Verify(t.Context(), reference), ErrDamaged)
		require.Equal(t, []Reference{reference}, f.ListDamaged())
		require.NoError(t, f.Verify(t.Context(), reference))
		require.Empty(t, f.ListDamaged())
	})
}

func BenchmarkRecover(b *testing.B) {
	config := Config{FS: vfs.Default, Directory: b.TempDir()}
	store := openStore(b, config)
	references := make([]Reference, 100_000)
	for i := range references {
		references[i] = Reference{FileName{uint64(i % 20_000), uint64(i), 1}, &pb.PayloadInfo{UploadId: fmt.Append(nil, i)}}
		file, err := config.FS.Create(store.getPath(references[i].Name.String()), writeCategory)
		require.NoError(b, err)
		require.NoError(b, file.Close())
	}
	require.NoError(b, store.directory.Sync())
	for b.Loop() {
		report, err := openStore(b, config).Recover(references)
		require.NoError(b, err)
		require.Equal(b, RecoveryReport{FileCount: len(references)}, report)
	}
}

// I13: a crash between an unlink and a rename would leave only a staged name, which Recover removes.
func TestStagedRetainedFileIsLinkedWithoutAnUnlink(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		name, data := makeName(1, 1), generateData(1, 12)
		f.writeFile(name.String(), 0, data)
		f.RetainOrphans()
		_, err := f.Recover(nil)
		require.NoError(t, err)
		fetched := f.stagePayload("upload", data)
		reference := Reference{name, fetched.PayloadInfo()}
		isStaged, err := f.StageRetained(reference)
		require.NoError(t, err)
		require.False(t, isStaged, "the payload info has a payload")
		fetched.Discard()
		for range 2 {
			advanceTime(2 * stagedGracePeriod)
			require.Equal(t, []string{name.String()}, f.listFiles())
			isStaged, err = f.StageRetained(reference)
			require.NoError(t, err)
			require.True(t, isStaged)
		}
		f.setRules(makeRule(faultfs.OperationRename, faultfs.Rule{Error: faultfs.EIO}))
		payload := f.Acquire(name.GroupID, reference.PayloadInfo)
		f.linkPayload(payload, name)
		payload.Unpin()
		f.setRules()
		f.DiscardOrphans(nil)
		require.Equal(t, []string{name.String()}, f.listFiles())
		requireFileData(t, f.fs, f.getPath(name.String()), data)
		require.EqualValues(t, disk.BlockBytes, f.GetSpace().UsedBytes)
		f.Release([]FileName{name})
		f.requireEmpty()
	})
}
