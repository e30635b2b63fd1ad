package faultfs_test

import (
	"bytes"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/faultfs"
)

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

func openPebble(fs vfs.FS, directory string) (*pebble.DB, error) {
	return pebble.Open(directory, &pebble.Options{
		FS: fs, FormatMajorVersion: pebble.FormatNewest, MemTableSize: 64 << 10, Logger: quietLogger{pebble.DefaultLogger},
	})
}

func makeKey(index int64) []byte   { return fmt.Appendf(nil, "key%05d", index) }
func makeValue(index int64) []byte { return bytes.Repeat(makeKey(index), 700) }

// checkPebbleImage requires the first syncedCount keys.
func checkPebbleImage(image vfs.FS, directory string, syncedCount int64) error {
	db, err := openPebble(image, directory)
	if err != nil {
		return err
	}
	for index := range syncedCount {
		value, closer, err := db.Get(makeKey(index))
		if err != nil {
			return errors.Join(fmt.Errorf("key %d of %d: %w", index, syncedCount, err), db.Close())
		}
		isEqual := bytes.Equal(makeValue(index), value)
		if err := closer.Close(); err != nil || !isEqual {
			return errors.Join(fmt.Errorf("key %d has a wrong value", index), err, db.Close())
		}
	}
	return db.Close()
}

// The workload rotates and recycles WALs, flushes and compacts.
func TestPebbleKeepsSyncedWritesAtEveryCrashPoint(t *testing.T) {
	d := newMemoryDisk(t, 1)
	var syncedCount atomic.Int64
	var imageCount atomic.Uint64
	var recycledLog atomic.Bool
	d.SetObserver(func(event faultfs.Event) {
		if event.Operation == faultfs.OperationRename && bytes.HasSuffix([]byte(event.NewPath), []byte(".log")) {
			recycledLog.Store(true)
		}
		for range 3 {
			expectedCount, seed := syncedCount.Load(), imageCount.Add(1)
			image, err := d.CrashImage(seed)
			if assert.NoError(t, err) {
				assert.NoError(t, checkPebbleImage(image, d.root, expectedCount), "seed %d, before %s", seed, event)
			}
		}
	})
	db, err := openPebble(d.FS, d.root)
	require.NoError(t, err)
	for index := range int64(48) {
		options := &pebble.WriteOptions{Sync: index%3 == 0}
		require.NoError(t, db.Set(makeKey(index), makeValue(index), options))
		if options.Sync {
			syncedCount.Store(index + 1)
		}
	}
	require.NoError(t, db.Close())
	require.True(t, recycledLog.Load())
	t.Logf("checked %d crash images", imageCount.Load())
}
