package logstore

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/faultfs"
)

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

func openPebble(fs vfs.FS, directory string) (*pebble.DB, error) {
	return pebble.Open(directory, &pebble.Options{
		FS: fs, FormatMajorVersion: pebble.FormatNewest, MemTableSize: 64 << 10, Logger: quietLogger{pebble.DefaultLogger},
	})
}

func makeTestKey(index int64) []byte   { return fmt.Appendf(nil, "key%05d", index) }
func makeTestValue(index int64) []byte { return bytes.Repeat(makeTestKey(index), 700) }

// checkPebbleImage requires the first syncedCount keys.
func checkPebbleImage(image vfs.FS, directory string, syncedCount int64) error {
	db, err := openPebble(image, directory)
	if err != nil {
		return err
	}
	for index := range syncedCount {
		value, closer, err := db.Get(makeTestKey(index))
		if err != nil {
			return errors.Join(fmt.Errorf("key %d of %d: %w", index, syncedCount, err), db.Close())
		}
		isEqual := bytes.Equal(makeTestValue(index), value)
		if err := closer.Close(); err != nil || !isEqual {
			return errors.Join(fmt.Errorf("key %d has a wrong value", index), err, db.Close())
		}
	}
	return db.Close()
}

// crashPebble opens, fills and closes a database twice, which rotates and recycles
// WALs, flushes and compacts. Before each operation it checks countImages crash images.
func crashPebble(t *testing.T, wrap func(vfs.FS) vfs.FS, countImages func(faultfs.Event) int) (failures []error) {
	const directory = "/db"
	fs := faultfs.New(vfs.NewMem(), 1)
	var syncedCount atomic.Int64
	var mutex sync.Mutex
	var seed uint64
	hasRecycledLog := false
	fs.SetObserver(func(event faultfs.Event) {
		mutex.Lock()
		defer mutex.Unlock()
		hasRecycledLog = hasRecycledLog || strings.HasSuffix(event.NewPath, ".log")
		for range countImages(event) {
			seed++
			expectedCount := syncedCount.Load()
			image, err := fs.CrashImage(seed)
			if err == nil {
				err = checkPebbleImage(image, directory, expectedCount)
			}
			if err != nil {
				failures = append(failures, fmt.Errorf("seed %d, before %s: %w", seed, event, err))
			}
		}
	})
	index := int64(0)
	for _, end := range []int64{48, 54} {
		db, err := openPebble(wrap(fs), directory)
		require.NoError(t, err)
		for ; index < end; index++ {
			options := &pebble.WriteOptions{Sync: index%3 == 0}
			require.NoError(t, db.Set(makeTestKey(index), makeTestValue(index), options))
			if options.Sync {
				syncedCount.Store(index + 1)
			}
		}
		require.NoError(t, db.Close())
	}
	require.True(t, hasRecycledLog)
	t.Logf("%d of %d crash images failed", len(failures), seed)
	return failures
}

func TestPebbleKeepsSyncedWritesAtEveryCrashPoint(t *testing.T) {
	skipEnumerationInRaceBuild(t)
	t.Parallel()
	wrap := func(fs vfs.FS) vfs.FS { return orderedMarkerFS{fs} }
	require.NoError(t, errors.Join(crashPebble(t, wrap, func(event faultfs.Event) int {
		if event.Operation == faultfs.OperationSyncDirectory {
			return *imagesPerCrashPoint
		}
		return max(*imagesPerCrashPoint/2, 1)
	})...))
}

// If this test fails after an upgrade of Pebble, orderedMarkerFS may be unnecessary.
func TestPebbleAloneLosesItsManifestMarker(t *testing.T) {
	t.Parallel()
	var previous faultfs.Event
	failures := crashPebble(t, func(fs vfs.FS) vfs.FS { return fs }, func(event faultfs.Event) int {
		followsMarker := strings.Contains(previous.Path, "marker.manifest")
		if previous = event; followsMarker {
			return 24
		}
		return 0
	})
	require.ErrorContains(t, errors.Join(failures...), "could not open manifest file")
}
