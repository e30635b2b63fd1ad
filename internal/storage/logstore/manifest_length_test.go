package logstore

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
	"github.com/stretchr/testify/require"
)

const testStoreDirectory = dataDirectory + "/" + DirectoryName

// reopenPebble replaces the store's database with one that has changed options.
func (f *manifestFixture) reopenPebble(change func(*pebble.Options)) {
	require.NoError(f.t, f.store.db.Close())
	options := f.store.makePebbleOptions()
	change(options)
	var err error
	f.store.db, err = pebble.Open(testStoreDirectory, options)
	require.NoError(f.t, err)
}

func listManifestLengths(t *testing.T, fs vfs.FS) []string {
	names, err := fs.List(testStoreDirectory)
	require.NoError(t, err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, manifestLengthPrefix) })
}

// removeManifestLengths leaves the files that an earlier release would have written.
func removeManifestLengths(t *testing.T, fs vfs.FS) {
	for _, name := range listManifestLengths(t, fs) {
		require.NoError(t, fs.Remove(fs.PathJoin(testStoreDirectory, name)))
	}
}

// The first edit of a rotated MANIFEST can be a compaction's, whose sequence number covers the next flush.
func TestLostEditAfterAManifestRotationIsDamage(t *testing.T) {
	f := &manifestFixture{t: t, fs: vfs.NewMem()}
	f.restartStore()
	f.reopenPebble(func(options *pebble.Options) { options.MaxManifestFileSize = 1 })
	defer f.store.Close()
	for range 8 {
		f.flushKey()
	}
	// Each compaction moves one table, until one of them starts a MANIFEST.
	_, formerPath, _ := f.copyFiles()
	path, before := formerPath, []byte(nil)
	for number := 1; path == formerPath; number++ {
		require.Less(t, number, 8)
		key := makeValueKey(fmt.Sprint("key", number))
		require.NoError(t, f.store.db.Compact(t.Context(), key, append(slices.Clone(key), 0), false))
		_, path, before = f.copyFiles()
	}
	f.flushKey()
	f.flushKey() // It recycles the WAL of the first flush.
	fs, laterPath, _ := f.copyFiles()
	require.Equal(t, path, laterPath)
	require.ErrorIs(t, f.openWithManifest(fs, path, before, "a lost flush"), ErrDamaged)
	require.LessOrEqual(t, len(listManifestLengths(t, f.fs)), 3)
}

// Every edit counts, although the WALs may not reveal its loss.
func TestManifestShorterThanItsSyncedLengthIsDamage(t *testing.T) {
	f := &manifestFixture{t: t, fs: vfs.NewMem()}
	f.restartStore()
	defer f.store.Close()
	f.flushKey()
	_, _, before := f.copyFiles()
	require.NoError(t, f.store.Compact(t.Context()))
	fs, path, after := f.copyFiles()
	for sizeBytes := len(before); sizeBytes < len(after); sizeBytes++ {
		require.ErrorContains(t, f.openWithManifest(fs, path, after[:sizeBytes], "a lost edit"), "the valid edits of")
	}
}

func TestStartRecordsTheManifestLengthOfAnEarlierFormat(t *testing.T) {
	f := &manifestFixture{t: t, fs: vfs.NewMem()}
	f.restartStore()
	f.flushKey()
	require.NoError(t, f.store.Close())
	for _, name := range listManifestLengths(t, f.fs) {
		require.NoError(t, f.fs.Remove(f.fs.PathJoin(testStoreDirectory, f.fs.PathBase(name))))
	}
	f.store = nil
	f.restartStore()
	defer f.store.Close()
	fs, path, content := f.copyFiles()
	synced, err := findSyncedManifest(fs, path)
	require.NoError(t, err)
	require.EqualValues(t, len(content), synced.lengthBytes)
}

// keepWALs runs one start that, as on a full disk, adds a WAL and changes no other file of Pebble.
func (f *manifestFixture) keepWALs(fs *vfs.MemFS) {
	started := &manifestFixture{t: f.t, fs: vfs.NewMem(), keyCount: f.keyCount}
	_, err := vfs.Clone(fs, started.fs, testStoreDirectory, testStoreDirectory)
	require.NoError(f.t, err)
	started.restartStore()
	require.NoError(f.t, started.store.Close())
	f.keyCount = started.keyCount
	paths := listWALPaths(f.t, started.fs)
	names, err := started.fs.List(testStoreDirectory)
	require.NoError(f.t, err)
	for _, name := range names {
		if path := fs.PathJoin(testStoreDirectory, name); path == paths[len(paths)-1] || strings.HasPrefix(name, "segment-") || name == "log-tail" {
			require.NoError(f.t, vfs.CopyAcrossFS(started.fs, path, fs, path))
		}
	}
}

func listWALPaths(t *testing.T, fs vfs.FS) (paths []string) {
	logs, err := wal.Scan(wal.Dir{FS: fs, Dirname: testStoreDirectory})
	require.NoError(t, err)
	for _, log := range logs {
		_, path := log.SegmentLocation(0)
		paths = append(paths, path)
	}
	return paths
}

func emptyFile(t *testing.T, fs vfs.FS, path string) {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func TestMissingOrEmptyMiddleWALIsDamage(t *testing.T) {
	f := &manifestFixture{t: t, fs: vfs.NewMem()}
	f.restartStore()
	require.NoError(t, f.store.Close())
	f.keepWALs(f.fs)
	f.keepWALs(f.fs)
	paths := listWALPaths(t, f.fs)
	require.Len(t, paths, 3)
	require.NoError(t, checkManifestEnd(f.fs, testStoreDirectory))
	emptyFile(t, f.fs, paths[1])
	_, err := openManifestStore(f.fs, true)
	require.ErrorIs(t, err, ErrDamaged)
	require.NoError(t, f.fs.Remove(paths[1]))
	_, err = openManifestStore(f.fs, true)
	require.ErrorIs(t, err, ErrDamaged)
}

func TestWALAfterUnsyncedBatchesThatAnEditCountedIsNoDamage(t *testing.T) {
	f := &manifestFixture{t: t, fs: vfs.NewMem()}
	f.restartStore()
	defer f.store.Close()
	require.NoError(t, f.store.db.Flush())
	require.NoError(t, f.store.db.Set([]byte{0xfe}, nil, pebble.NoSync))
	key := makeValueKey("key0")
	require.NoError(t, f.store.db.Compact(t.Context(), key, append(slices.Clone(key), 0), false))
	fs, path, content := f.copyFiles()
	paths := listWALPaths(t, fs)
	emptyFile(t, fs, paths[len(paths)-1])
	f.keepWALs(fs)
	require.NoError(t, f.openWithManifest(fs, path, content, "a second WAL"))
}
