package logstore

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// manifestFixture is a store in which each synced key has a WAL and a table of its own.
type manifestFixture struct {
	t        *testing.T
	fs       *vfs.MemFS
	store    *Store
	keyCount int
}

func openManifestStore(fs vfs.FS, isReadOnly bool) (*Store, error) {
	return Open(Config{FS: fs, Directory: dataDirectory, BootID: rand.Uint64(), ReadOnly: isReadOnly, Logger: slog.New(slog.DiscardHandler)})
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
	t.Parallel()
	runManifestHistories(t, func(f *manifestFixture) {
		fs, path, content := f.copyFiles()
		require.NoError(f.t, f.openWithManifest(fs, path, content, "an intact MANIFEST"))
		for offset := range content {
			inverted := slices.Clone(content)
			inverted[offset] ^= 0xff
			zeroed := append(slices.Clone(content[:offset]), make([]byte, len(content)-offset)...)
			for name, altered := range map[string][]byte{"an inverted byte": inverted, "zeros": zeroed} {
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
