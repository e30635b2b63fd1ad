package logstore

import (
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// startStoreWithTable returns a store with one table, and a slice that aliases that table.
func startStoreWithTable(t *testing.T) (f *manifestFixture, content []byte) {
	f = &manifestFixture{t: t, fs: vfs.NewMem()}
	f.restartStore()
	t.Cleanup(func() { require.NoError(t, f.store.Close()) })
	f.flushKey()
	require.NoError(t, f.store.Compact(t.Context()))
	f.store.db.TestOnlyWaitForCleaning()
	paths, err := f.store.listTablePaths()
	require.NoError(t, err)
	require.Len(t, paths, 1)
	content, err = f.fs.UnsafeGetFileDataBuffer(paths[0])
	require.NoError(t, err)
	return f, content
}

func TestExactlyOneAlteredByteOfATableIsCorrected(t *testing.T) {
	f, content := startStoreWithTable(t)
	intact := slices.Clone(content)
	for offset := range content {
		content[offset] ^= byte(offset) | 1
		paths, err := CorrectTables(f.fs, dataDirectory, pebble.ErrCorruption)
		require.NoError(t, err)
		require.Len(t, paths, 1)
		require.Equal(t, intact, content)
	}
	content[0]++
	paths, err := CorrectTables(f.fs, dataDirectory, ErrDamaged)
	require.NoError(t, err)
	require.Empty(t, paths, "a correction cannot undo another cause")
	content[9]++
	altered := slices.Clone(content)
	paths, err = CorrectTables(f.fs, dataDirectory, pebble.ErrCorruption)
	require.NoError(t, err)
	require.Empty(t, paths)
	require.Equal(t, altered, content)
}

func TestScrubCorrectsATable(t *testing.T) {
	f, content := startStoreWithTable(t)
	intact := slices.Clone(content)
	content[10] ^= 1
	damagedTables, err := f.store.ScrubIndex(t.Context(), func(int) error { return nil })
	require.NoError(t, err)
	require.Empty(t, damagedTables)
	require.Equal(t, intact, content)
}

func TestChecksumFilesAreRemovedWithTheirTables(t *testing.T) {
	f, _ := startStoreWithTable(t)
	names, err := f.fs.List(testStoreDirectory)
	require.NoError(t, err)
	require.Len(t, slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, tableChecksumSuffix) }), 1)
}
