package sidestore

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/storage/disk"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/devtest"
)

func makeRule(operation faultfs.Operation, rule faultfs.Rule) faultfs.Rule {
	rule.Operations = []faultfs.Operation{operation}
	return rule
}

func (f *fixture) startUpload(uploadID string, sizeBytes int64) *Writer {
	f.t.Helper()
	writer, err := f.Stage(StageRequest{GroupID: testGroupID, UploadID: []byte(uploadID), SizeBytes: sizeBytes, Class: scheduler.ClassImport})
	require.NoError(f.t, err)
	return writer
}

func TestFileContainsExactlyThePayload(t *testing.T) {
	for fsName, fs := range map[string]vfs.FS{"disk": vfs.Default, "memory": vfs.NewMem(), "faultfs": faultfs.New(vfs.Default, 1)} {
		store := openStore(t, Config{FS: fs, Directory: fs.PathJoin(t.TempDir(), "a", "b")})
		var index uint64
		var usedBytes int64
		for _, sizeBytes := range []int{0, 1, disk.BlockBytes, 256<<10 + 1, ChunkBytes, ChunkBytes + 5, 3*ChunkBytes - 1, defaultMaxCachedBytes + 5} {
			for _, declaredBytes := range []int64{int64(sizeBytes), UnknownSize} {
				index++
				t.Run(fmt.Sprintf("%s/size=%d/declared=%d", fsName, sizeBytes, declaredBytes), func(t *testing.T) {
					name, data := makeName(index, 1), generateData(byte(index), sizeBytes)
					writer, err := store.Stage(StageRequest{GroupID: testGroupID, UploadID: []byte(name.String()), SizeBytes: declaredBytes, Class: scheduler.ClassImport})
					require.NoError(t, err)
					require.NoError(t, writeData(writer, data))
					payload, err := writer.Finish(ComputePayloadInfo([]byte(name.String()), data))
					require.NoError(t, err)
					defer payload.Unpin()
					require.Equal(t, api.ComputeDigest(data), payload.PayloadInfo().Digest)
					requirePayloadData(t, data, payload)

					_, err = store.Link([]Link{{payload, name}})
					require.NoError(t, err)
					requireFileData(t, fs, store.getPath(name.String()), data)
					require.NoError(t, store.Verify(t.Context(), Reference{name, payload.PayloadInfo()}))
					usedBytes += disk.RoundUpToBlock(int64(sizeBytes))
					require.Equal(t, usedBytes, store.GetSpace().UsedBytes)
				})
			}
		}
	}
}

func TestWriterRejectsWrongLengths(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.ErrorIs(t, writeData(f.startUpload("long", 10), generateData(1, 11)), ErrMismatch)

		short := f.startUpload("short", 10)
		require.NoError(t, writeData(short, generateData(1, 9)))
		_, err := short.Finish(ComputePayloadInfo([]byte("short"), generateData(1, 9)))
		require.ErrorIs(t, err, ErrMismatch)

		partial := f.startUpload("partial", UnknownSize)
		require.NoError(t, writeData(partial, generateData(1, 9)))
		require.ErrorIs(t, writeData(partial, generateData(1, 9)), ErrMismatch)

		_, err = f.Stage(StageRequest{SizeBytes: -2, Class: scheduler.ClassImport})
		require.ErrorContains(t, err, "invalid size -2")
		f.requireEmpty()
	})
}

func TestFinishChecksThePayloadInfo(t *testing.T) {
	runWithFixture(t, func(t *testing.T, follower *fixture) {
		data := generateData(1, ChunkBytes+100)
		payloadInfo := newFixture(t, vfs.NewMem(), 0).stagePayload("upload", data).PayloadInfo()

		_, err := follower.stageCopy(payloadInfo, generateData(2, len(data)))
		require.ErrorIs(t, err, ErrMismatch)
		follower.requireEmpty()

		payload, err := follower.stageCopy(payloadInfo, data)
		require.NoError(t, err)
		require.True(t, payloadInfo.EqualVT(payload.PayloadInfo()))
		require.NotNil(t, follower.Acquire(testGroupID, payloadInfo))
	})
}

func TestAbortFreesTheUploadIDAndCompletesEveryChunk(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.setRules(makeRule(faultfs.OperationWrite, faultfs.Rule{Stall: true}))
		var startedCount, completedCount atomic.Int32
		f.faults.SetObserver(func(event faultfs.Event) {
			if event.Operation == faultfs.OperationWrite {
				startedCount.Add(1)
			}
		})
		writer := f.startUpload("upload", 16*ChunkBytes)
		_, err := f.Stage(writer.request)
		require.ErrorIs(t, err, ErrInProgress)
		pool := NewChunkPool(ChunkBytes)
		chunk, err := pool.Get(t.Context(), ChunkBytes)
		require.NoError(t, err)
		chunk.Seal(ChunkBytes)
		for range 16 {
			require.NoError(t, writer.WriteChunk(chunk, func() { completedCount.Add(1) }))
		}
		synctest.Wait()
		require.EqualValues(t, f.GetQueue().GetStats().LimitBytes/ChunkBytes, startedCount.Load(), "one upload fills the scheduler's bound")

		writer.Abort()
		require.ErrorIs(t, writer.WriteChunk(chunk, nil), ErrAborted)
		chunk.Release()
		f.startUpload("upload", 1).Abort()
		f.setRules()
		f.requireEmpty()
		require.EqualValues(t, 16, completedCount.Load())
		require.True(t, pool.budget.TryAcquire(ChunkBytes), "the chunk was not released")
	})
}

func TestFailedIODiscardsTheStagedFile(t *testing.T) {
	for _, operation := range []faultfs.Operation{faultfs.OperationCreate, faultfs.OperationWrite, faultfs.OperationSync} {
		for errno, expected := range map[faultfs.Errno]error{faultfs.EIO: syscall.EIO, faultfs.ENOSPC: disk.ErrNoSpace} {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				// A retry would succeed.
				f.setRules(makeRule(operation, faultfs.Rule{Count: 1, Error: errno}))
				_, err := stageData(f.Store, "upload", generateData(1, 2*ChunkBytes))
				require.ErrorIs(t, err, expected, "%s", operation)
				require.Nil(t, f.AcquireUpload(testGroupID, []byte("upload")))
				f.requireEmpty()
				require.Empty(t, f.fatals)
			})
		}
	}
}

func TestPayloadIsInvisibleUntilSynced(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.setRules(makeRule(faultfs.OperationSync, faultfs.Rule{Delay: time.Second}))
		go func() { _, _ = stageData(f.Store, "upload", generateData(1, 100)) }()
		synctest.Wait()
		require.Nil(t, f.AcquireUpload(testGroupID, []byte("upload")), "I4")
		advanceTime(time.Second)
		require.NotNil(t, f.AcquireUpload(testGroupID, []byte("upload")))
	})
}

func TestCloseLeavesOnlyReferencedFiles(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.importPayload(makeName(1, 1), generateData(1, 100))
		pinned := f.stagePayload("pinned", generateData(2, 100))
		f.stagePayload("unpinned", generateData(3, 100)).Unpin()
		writer := f.startUpload("unfinished", UnknownSize)
		require.NoError(t, writeData(writer, generateData(4, ChunkBytes)))
		synctest.Wait()

		require.NoError(t, f.Close())
		require.Equal(t, []string{makeName(1, 1).String()}, f.listFiles())
		_, err := writer.Finish(ComputePayloadInfo([]byte("unfinished"), generateData(4, ChunkBytes)))
		require.ErrorIs(t, err, ErrClosed)
		_, err = readPayload(pinned)
		require.ErrorIs(t, err, ErrClosed)
		_, err = f.Link([]Link{{pinned, makeName(2, 1)}})
		require.ErrorIs(t, err, ErrClosed)
		pinned.Unpin()
	})
}

func TestParseFileNameAcceptsOnlyTheCanonicalForm(t *testing.T) {
	name := FileName{1, 1<<64 - 1, 0}
	parsed, ok := ParseFileName(name.String())
	require.True(t, ok)
	require.Equal(t, name, parsed)
	invalid := []string{"", "g1-i2-t3", "1-i2-t3.payload", "g01-i2-t3.payload", "g1-i2-t.payload", "g1-i2-t3.payload.payload", "g1-s2.staged"}
	require.False(t, slices.ContainsFunc(invalid, func(text string) bool {
		_, ok := ParseFileName(text)
		return ok
	}))
}

func TestAbortInterruptsFinishOnAStalledDisk(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.setRules(makeRule(faultfs.OperationSync, faultfs.Rule{Stall: true}))
		writer := f.startUpload("upload", 10)
		require.NoError(t, writeData(writer, generateData(1, 10)))
		time.AfterFunc(time.Second, writer.Abort)
		_, err := writer.Finish(ComputePayloadInfo([]byte("upload"), generateData(1, 10)))
		require.ErrorIs(t, err, ErrAborted)
		f.setRules()
		f.requireEmpty()
	})
}

func TestRecentSmallFileIsReadWithoutASchedulerPermit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, Store: openStore(t, Config{FS: vfs.Default, Directory: t.TempDir()})}
		countPermits := func(class scheduler.Class) int64 { return f.GetQueue().GetStats().Classes[class].GrantedCount }
		name, data := makeName(1, 1), generateData(1, ChunkBytes+5)
		payload := f.Acquire(testGroupID, f.importPayload(name, data))
		file, err := f.fs.Open(f.getPath(name.String()))
		require.NoError(t, err)
		defer file.Close()
		if err := disk.ReadCached(file, make([]byte, 1), 0); errors.Is(err, errors.ErrUnsupported) {
			devtest.SkipUnlessCI(t, "the temporary directory has no reads without waiting: %v", err)
		}
		requirePayloadData(t, data, payload)
		require.Zero(t, countPermits(scheduler.ClassRead))

		require.NoError(t, f.Verify(t.Context(), Reference{name, payload.PayloadInfo()}))
		require.EqualValues(t, 2, countPermits(scheduler.ClassScrub), "Verify must read from the device")

		advanceTime(cachedPeriod)
		requirePayloadData(t, data, payload)
		require.EqualValues(t, 2, countPermits(scheduler.ClassRead))

		corrupted := f.Acquire(testGroupID, f.importPayload(makeName(2, 1), data))
		f.writeFile(makeName(2, 1).String(), ChunkBytes, []byte{^data[ChunkBytes]})
		_, err = readPayload(corrupted)
		require.ErrorIs(t, err, ErrDamaged)
	})
}
