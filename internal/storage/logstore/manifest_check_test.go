package logstore

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/slow"
)

// manifestFixture is a store in which each synced key has a WAL and a table of its own.
type manifestFixture struct {
	t        *testing.T
	fs       *vfs.MemFS
	store    *Store
	keyCount int
}

func openManifestStore(fs vfs.FS, isReadOnly bool) (*Store, error) {
	return Open(Config{
		FS: fs, Directory: dataDirectory, BootID: rand.Uint64(), ReadOnly: isReadOnly, DisableMaintenance: true, Logger: slog.New(slog.DiscardHandler),
	})
}

func (f *manifestFixture) restartStore() {
	if f.store != nil {
		require.NoError(f.t, f.store.Close())
	}
	var err error
	f.store, err = openManifestStore(f.fs, false)
	require.NoError(f.t, err)
	f.addKey()
}

func (f *manifestFixture) addKey() {
	require.NoError(f.t, f.store.db.Set(makeValueKey(fmt.Sprint("key", f.keyCount)), []byte{1}, pebble.Sync))
	f.keyCount++
}

func (f *manifestFixture) flushKey() {
	require.NoError(f.t, f.store.db.Flush())
	f.addKey()
}

// copyFiles returns a copy of all files, and the path and the content of its current MANIFEST.
func (f *manifestFixture) copyFiles() (fs *vfs.MemFS, path string, content []byte) {
	f.store.db.TestOnlyWaitForCleaning()
	fs, directory := vfs.NewMem(), f.fs.PathJoin(dataDirectory, DirectoryName)
	_, err := vfs.Clone(f.fs, fs, directory, directory)
	require.NoError(f.t, err)
	description, err := pebble.Peek(directory, fs)
	require.NoError(f.t, err)
	content, err = fs.UnsafeGetFileDataBuffer(description.ManifestFilename)
	require.NoError(f.t, err)
	return fs, description.ManifestFilename, slices.Clone(content)
}

// openWithManifest requires all keys, unless it returns the error of Open.
func (f *manifestFixture) openWithManifest(fs vfs.FS, path string, content []byte, description string) error {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(f.t, err)
	_, err = file.Write(slices.Clone(content))
	require.NoError(f.t, err)
	require.NoError(f.t, file.Close())
	store, err := openManifestStore(fs, true)
	if err != nil {
		return err
	}
	defer store.Close()
	for number := range f.keyCount {
		value, err := store.GetValue(fmt.Sprint("key", number))
		require.NoError(f.t, err)
		require.NotNil(f.t, value, "key %d is missing with %s", number, description)
	}
	return nil
}

func runManifestHistories(t *testing.T, test func(*manifestFixture)) {
	skipEnumerationInRaceBuild(t)
	for restartCount := range 3 {
		for flushCount := range 4 {
			t.Run(fmt.Sprintf("restarts=%d,flushes=%d", restartCount, flushCount), func(t *testing.T) {
				f := &manifestFixture{t: t, fs: vfs.NewMem()}
				for range 1 + restartCount {
					f.restartStore()
				}
				defer f.store.Close()
				for range flushCount {
					f.flushKey()
				}
				test(f)
			})
		}
	}
}

func TestAlteredManifestLosesNoCommitSilently(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	runManifestHistories(t, func(f *manifestFixture) {
		fs, path, content := f.copyFiles()
		removeManifestLengths(f.t, fs)
		require.NoError(f.t, f.openWithManifest(fs, path, content, "an intact MANIFEST"))
		for offset := range content {
			inverted := slices.Clone(content)
			inverted[offset] ^= 0xff
			zeroed := append(slices.Clone(content[:offset]), make([]byte, len(content)-offset)...)
			for name, altered := range map[string][]byte{"an inverted byte": inverted, "zeros": zeroed, "its end": content[:offset]} {
				if err := f.openWithManifest(fs, path, altered, fmt.Sprintf("%s at offset %d", name, offset)); err != nil {
					require.ErrorIs(f.t, err, ErrDamaged)
				}
			}
		}
	})
}

func TestTornManifestEditLosesNoStore(t *testing.T) {
	t.Parallel()
	runManifestHistories(t, func(f *manifestFixture) {
		fs, path, content := f.copyFiles()
		require.NoError(f.t, f.store.db.Flush())
		_, extendedPath, extended := f.copyFiles()
		require.Equal(f.t, path, extendedPath)
		require.Greater(f.t, len(extended), len(content))
		for sizeBytes := len(content); sizeBytes < len(extended); sizeBytes++ {
			require.NoError(f.t, f.openWithManifest(fs, path, extended[:sizeBytes], fmt.Sprintf("%d bytes", sizeBytes)))
		}
	})
}

// A valid edit may have a later sequence number than the lost flush, so the next WAL need not show the gap.
func TestInvalidManifestEditWithoutItsWALIsDamage(t *testing.T) {
	f := &manifestFixture{t: t, fs: vfs.NewMem()}
	f.restartStore()
	defer f.store.Close()
	f.flushKey()
	fs, path, content := f.copyFiles()
	state, err := readManifestState(fs, path)
	require.NoError(t, err)
	require.NoError(t, fs.Remove(fs.PathJoin(fs.PathDir(path), fmt.Sprintf("%06d.log", state.minLogNumber))))
	require.ErrorIs(t, f.openWithManifest(fs, path, append(content, 0xff), "a missing WAL"), ErrDamaged)
}

func TestCompactionEditDoesNotHideLostFlush(t *testing.T) {
	f := &manifestFixture{t: t, fs: vfs.NewMem()}
	f.restartStore()
	f.restartStore()
	defer f.store.Close()
	_, _, initial := f.copyFiles()
	key := makeValueKey("key0")
	require.NoError(t, f.store.db.Compact(t.Context(), key, append(slices.Clone(key), 0), false))
	_, _, compacted := f.copyFiles()
	require.Greater(t, len(compacted), len(initial))
	f.flushKey()
	f.flushKey() // It recycles the WAL of the first flush.
	fs, path, _ := f.copyFiles()
	removeManifestLengths(t, fs)
	require.ErrorIs(t, f.openWithManifest(fs, path, append(compacted, 0xff), "a lost flush"), ErrDamaged)
}

// The table's bounds make the edit span three 32 KiB blocks.
func TestTornManifestEditOfSeveralBlocksLosesNoStore(t *testing.T) {
	skipEnumerationInRaceBuild(t)
	f := &manifestFixture{t: t, fs: vfs.NewMem()}
	f.restartStore()
	defer f.store.Close()
	f.flushKey()
	for _, prefix := range []string{"a", "z"} {
		require.NoError(t, f.store.db.Set(makeValueKey(strings.Repeat(prefix, 40<<10)), nil, pebble.Sync))
	}
	fs, path, content := f.copyFiles()
	require.NoError(t, f.store.db.Flush())
	_, _, extended := f.copyFiles()
	require.Greater(t, len(extended), 2*walBlockBytes)
	for end := faultfs.BlockBytes; end < len(extended); end += faultfs.BlockBytes {
		require.NoError(t, f.openWithManifest(fs, path, extended[:end], fmt.Sprintf("%d bytes", end)))
	}
	// Pebble searches a block with a wrong checksum for a flipped bit, which is slow.
	for start, filler := range map[int]byte{len(content): 0, walBlockBytes: 0xa5, 2*walBlockBytes + faultfs.BlockBytes: 0} {
		torn := slices.Clone(extended)
		copy(torn[start:], bytes.Repeat([]byte{filler}, faultfs.BlockBytes-start%faultfs.BlockBytes))
		require.NoError(t, f.openWithManifest(fs, path, torn, fmt.Sprintf("a page of %#x at offset %d", filler, start)))
	}
}

// Each start follows a power loss or keeps the page cache, and may end with an I/O error.
func TestManifestCheckAcceptsEveryCrashImage(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	skipEnumerationInRaceBuild(t)
	for seed := range uint64(3 * *imagesPerCrashPoint) {
		random, fs := rand.New(rand.NewPCG(seed, 0)), faultfs.New(vfs.NewMem(), seed)
		for range 6 {
			runFaultyStart(t, fs, random)
			if !t.Failed() && random.IntN(2) == 0 {
				image, err := fs.CrashImage(seed)
				require.NoError(t, err)
				fs = faultfs.New(image, seed)
			}
			require.False(t, t.Failed(), "seed %d", seed)
		}
	}
}

// runFaultyStart runs checkManifestEnd on a crash image before each mutation of fs.
func runFaultyStart(t *testing.T, fs *faultfs.FS, random *rand.Rand) {
	directory := fs.PathJoin(dataDirectory, DirectoryName)
	fs.SetObserver(func(event faultfs.Event) {
		image, err := fs.CrashImage(uint64(fs.GetOperationCount()))
		if !assert.NoError(t, err) {
			return
		}
		if names, _ := image.List(directory); len(names) > 0 {
			assert.NoError(t, checkManifestEnd(image, directory), "before %v", event)
		}
	})
	defer fs.SetObserver(nil)
	require.NoError(t, fs.SetFaults(faultfs.Faults{}))
	store, err := openManifestStore(fs, false)
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, fs.SetFaults(faultfs.Faults{Rules: []faultfs.Rule{{
		Operations:  []faultfs.Operation{faultfs.OperationCreate, faultfs.OperationWrite, faultfs.OperationSync, faultfs.OperationRename},
		PathPattern: []string{"MANIFEST-*", "*.log"}[random.IntN(2)], SkipCount: random.IntN(12), Count: 1, Error: faultfs.ENOSPC,
	}}}))
	for range random.IntN(16) {
		key, action := makeValueKey(fmt.Sprint("key", random.IntN(8))), random.IntN(5)
		if store.getFailure() != nil {
			return
		}
		switch action {
		case 0:
			flushed, err := store.db.AsyncFlush()
			require.NoError(t, err)
			select {
			case <-flushed:
			case <-store.pebbleContext.Done():
			}
		case 1:
			_ = store.db.Compact(store.pebbleContext, key, append(slices.Clone(key), 0), false) // It fails after the injected error.
		default:
			require.NoError(t, store.db.Set(key, []byte{1}, &pebble.WriteOptions{Sync: action == 2}))
		}
	}
}
