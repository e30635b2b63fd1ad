package logstore

import (
	"bytes"
	"log/slog"
	"path"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/faultfs"
)

// A power loss garbles the first page of Pebble's WAL that has unsynced bytes, and keeps all later ones.
func TestStoreSurvivesGarbledWALPageBeforeUnsyncedBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pageBytes = 4096
		n := newTestNode(t, vfs.NewMem(), 1)
		n.open() // The first WAL of a new database records no synced offsets.
		n.close()
		var walPath atomic.Value
		var writtenBytes, syncedBytes atomic.Int64
		n.fs.SetObserver(func(event faultfs.Event) {
			if isWAL, _ := path.Match("0*.log", path.Base(event.Path)); isWAL && event.Operation == faultfs.OperationWrite {
				walPath.Store(event.Path)
				writtenBytes.Add(event.SizeBytes)
			} else if isWAL && event.Operation == faultfs.OperationSync {
				syncedBytes.Store(writtenBytes.Load())
			}
		})
		config := Config{
			FS: n.fs, Directory: dataDirectory, Files: n.openSideStore(), MaxDiskBytes: testDiskBytes,
			DisableMaintenance: true, Logger: slog.New(slog.DiscardHandler),
		}
		defer config.Files.Close()
		store, err := Open(config)
		require.NoError(t, err)
		defer store.Close()
		require.NoError(t, store.WriteCheckpoint(t.Context()))
		require.NoError(t, store.db.LogData(make([]byte, 128<<10), pebble.NoSync))
		synctest.Wait()
		require.Positive(t, syncedBytes.Load())

		image := vfs.NewMem()
		_, err = vfs.Clone(n.fs, image, dataDirectory, dataDirectory)
		require.NoError(t, err)
		data, err := image.UnsafeGetFileDataBuffer(walPath.Load().(string))
		require.NoError(t, err)
		copy(data[syncedBytes.Load()/pageBytes*pageBytes:][:pageBytes], bytes.Repeat([]byte{0xa5}, pageBytes))
		config.FS, config.ReadOnly = image, true
		restarted, err := Open(config)
		require.NoError(t, err)
		require.NoError(t, restarted.Close())
	})
}
