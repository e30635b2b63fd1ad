package sidestore

import (
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/storage/faultfs"
)

const testGroupID = 7

func makeName(index, term uint64) FileName { return FileName{testGroupID, index, term} }

func generateData(seed byte, sizeBytes int) []byte {
	data := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func openStore(t testing.TB, config Config) *Store {
	t.Helper()
	store, err := Open(config)
	require.NoError(t, err)
	t.Cleanup(func() { _ = store.Close() }) // Fails after a simulated power loss.
	return store
}

// fixture is a store on an in-memory fault layer.
type fixture struct {
	*Store
	t       *testing.T
	faults  *faultfs.FS
	damages chan Reference
	fatals  chan error
}

func newFixture(t *testing.T, base vfs.FS, maxDiskBytes int64) *fixture {
	f := &fixture{t: t, faults: faultfs.New(base, 1), damages: make(chan Reference, 1000), fatals: make(chan error, 2)}
	f.Store = openStore(t, Config{
		FS: f.faults, Directory: "/node", MaxDiskBytes: maxDiskBytes,
		OnDamage: func(reference Reference) { f.damages <- reference },
		OnFatal:  func(err error) { f.fatals <- err },
	})
	return f
}

// runWithFixture runs test under virtual time.
func runWithFixture(t *testing.T, test func(t *testing.T, f *fixture)) {
	synctest.Test(t, func(t *testing.T) { test(t, newFixture(t, vfs.NewMem(), 0)) })
}

func advanceTime(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

func writeData(writer *Writer, data []byte) error {
	pool := NewChunkPool(4 * ChunkBytes)
	for part := range slices.Chunk(data, ChunkBytes) {
		chunk, err := pool.Get(context.Background(), len(part))
		if err != nil {
			return err
		}
		chunk.Seal(copy(chunk.Bytes(), part))
		err = writer.WriteChunk(chunk, nil)
		chunk.Release()
		if err != nil {
			return err
		}
	}
	return nil
}

func stageData(store *Store, uploadID string, data []byte) (*Payload, error) {
	writer, err := store.Stage(StageRequest{GroupID: testGroupID, UploadID: []byte(uploadID), SizeBytes: int64(len(data)), Class: scheduler.ClassImport})
	if err != nil {
		return nil, err
	}
	if err := writeData(writer, data); err != nil {
		return nil, err
	}
	return writer.Finish(ComputePayloadInfo([]byte(uploadID), data))
}

func readPayload(payload *Payload) ([]byte, error) {
	data := []byte{}
	chunkCount := len(payload.PayloadInfo().ChunkChecksums)
	err := payload.ReadChunks(context.Background(), NewChunkPool(2*ChunkBytes), 0, chunkCount, scheduler.ClassRead, func(_ int, chunk *Chunk) error {
		data = append(data, chunk.Bytes()...)
		return nil
	})
	return data, err
}

func requirePayloadData(t testing.TB, expected []byte, payload *Payload) {
	t.Helper()
	data, err := readPayload(payload)
	require.NoError(t, err)
	require.True(t, slices.Equal(expected, data), "the payload has other bytes")
}

func requireFileData(t testing.TB, fs vfs.FS, path string, expected []byte) {
	t.Helper()
	file, err := fs.Open(path)
	require.NoError(t, err)
	defer file.Close()
	data, err := io.ReadAll(file)
	require.NoError(t, err)
	require.True(t, slices.Equal(expected, data), "%s has other bytes (%d, expected %d)", path, len(data), len(expected))
}

func (f *fixture) stagePayload(uploadID string, data []byte) *Payload {
	f.t.Helper()
	payload, err := stageData(f.Store, uploadID, data)
	require.NoError(f.t, err)
	return payload
}

func (f *fixture) linkPayload(payload *Payload, name FileName) {
	f.t.Helper()
	files, err := f.Link([]Link{{payload, name}})
	require.NoError(f.t, err)
	require.Equal(f.t, name, files[0].Name())
}

// importPayload leaves one reference and no pin.
func (f *fixture) importPayload(name FileName, data []byte) *pb.PayloadInfo {
	f.t.Helper()
	payload := f.stagePayload(name.String(), data)
	defer payload.Unpin()
	f.linkPayload(payload, name)
	return payload.PayloadInfo()
}

func (f *fixture) listFiles() []string {
	f.t.Helper()
	synctest.Wait()
	names, err := f.listSideFiles()
	require.NoError(f.t, err)
	return names
}

func (f *fixture) requireEmpty() {
	f.t.Helper()
	require.Empty(f.t, f.listFiles())
	require.Zero(f.t, f.GetSpace().UsedBytes)
	require.Zero(f.t, f.GetSpace().PendingBytes)
	require.Zero(f.t, f.GetQueue().GetStats().InFlightBytes)
	require.Empty(f.t, f.payloads)
	stats := f.GetStats()
	require.Zero(f.t, stats.FileCount+stats.StagedCount+stats.WriterCount+stats.DamagedCount+stats.PendingUnlinkCount, "%+v", stats)
}

func (f *fixture) setRules(rules ...faultfs.Rule) {
	require.NoError(f.t, f.faults.SetFaults(faultfs.Faults{Rules: rules}))
}

// writeFile changes a side file in place, bypassing the store.
func (f *fixture) writeFile(name string, offset int64, data []byte) {
	f.t.Helper()
	file, err := f.fs.OpenReadWrite(f.getPath(name), writeCategory)
	require.NoError(f.t, err)
	_, err = file.WriteAt(data, offset)
	require.NoError(f.t, err)
	require.NoError(f.t, file.Sync())
	require.NoError(f.t, file.Close())
}

func (f *fixture) stageCopy(payloadInfo *pb.PayloadInfo, data []byte) (*Payload, error) {
	writer, err := f.Stage(StageRequest{
		GroupID: testGroupID, UploadID: payloadInfo.UploadId, SizeBytes: int64(len(data)), Class: scheduler.ClassCatchUp,
	})
	if err != nil {
		return nil, err
	}
	if err := writeData(writer, data); err != nil {
		return nil, err
	}
	return writer.Finish(payloadInfo)
}
