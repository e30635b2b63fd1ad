package disk

import (
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/faultfs"
)

// If the start went on, the WAL would keep a torn tail, for which the next start would take the store for lost.
func TestStartOnFullDiskFailsIfTheLastWALCannotBeRead(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.faults.MkdirAll("/db", 0o700))
		file, err := f.faults.Create("/db/000002.log", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write([]byte("torn"))
		require.NoError(t, err)
		require.NoError(t, file.Close())
		rule := faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationRead}, PathPattern: "*.log", Count: 1, Error: faultfs.EIO}
		require.NoError(t, f.faults.SetFaults(faultfs.Faults{FreeBytes: new(int64(1 << 20)), Rules: []faultfs.Rule{rule}}))

		open := func() error { return nil }
		require.ErrorIs(t, f.OpenMainStore("/db", open), syscall.EIO)
		require.NoError(t, f.OpenMainStore("/db", open))
		info, err := f.faults.Stat("/db/000002.log")
		require.NoError(t, err)
		require.Zero(t, info.Size())
	})
}

// A later record proves that the altered one was synced, so the WAL must reach Pebble uncut.
func TestStartOnFullDiskLeavesAFlippedBitOfTheLastWALToPebble(t *testing.T) {
	fs := vfs.NewMem()
	// The first WAL of a database has no sync offsets.
	for _, recordCount := range []int{0, 20} {
		db, err := pebble.Open("/db", &pebble.Options{FS: fs, FormatMajorVersion: pebble.FormatValueSeparation})
		require.NoError(t, err)
		for range recordCount {
			require.NoError(t, db.Set([]byte("key"), make([]byte, BlockBytes), pebble.Sync))
		}
		require.NoError(t, db.Close())
	}
	logs, err := wal.Scan(wal.Dir{FS: fs, Dirname: "/db"})
	require.NoError(t, err)
	_, path := logs[len(logs)-1].SegmentLocation(0)
	content, err := fs.UnsafeGetFileDataBuffer(path)
	require.NoError(t, err)
	content[200] ^= 1
	endBytes, err := findEndOfRecords(logs[len(logs)-1], int64(len(content)))
	require.NoError(t, err)
	require.EqualValues(t, len(content), endBytes)
}

// Another program can fill the disk after OpenMainStore has found room for the tables.
func TestFlushOfAStartUsesTheStartBallastAndThenFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newBallastFixture(t)
		require.NoError(t, f.faults.Remove(f.space.ballast.path))
		require.ErrorIs(t, f.OpenMainStore("/node/db", func() error {
			f.setFreeBytes(0)
			table, err := f.MainStoreFS().Create("/node/1.sst", flushCategory)
			require.NoError(t, err)
			defer table.Close()
			_, err = table.Write(make([]byte, BlockBytes))
			require.NoError(t, err)
			_, err = table.Write(make([]byte, mebibyte))
			return err
		}), ErrNoSpaceToStart)
	})
}
