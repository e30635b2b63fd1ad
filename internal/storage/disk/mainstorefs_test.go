package disk

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestTableRemovalShrinksOnlyUnsharedFiles(t *testing.T) {
	directory := t.TempDir()
	volume := openVolume(t, vfs.Default, directory)
	path, data := filepath.Join(directory, "000001.sst"), bytes.Repeat([]byte{1}, 3*FreeStepBytes)
	removeAndGetSize := func(linkPath string) int64 {
		require.NoError(t, os.WriteFile(path, data, 0o600))
		if linkPath != "" {
			require.NoError(t, os.Link(path, linkPath))
		}
		file, err := os.Open(path)
		require.NoError(t, err)
		defer file.Close()
		require.NoError(t, volume.MainStoreFS().Remove(path))
		require.NoFileExists(t, path)
		info, err := file.Stat()
		require.NoError(t, err)
		return info.Size()
	}
	require.EqualValues(t, FreeStepBytes, removeAndGetSize(""))
	require.EqualValues(t, len(data), removeAndGetSize(filepath.Join(directory, "backup")))
}

func TestRecyclingLeavesAHardLinkedWALUnchanged(t *testing.T) {
	directory := t.TempDir()
	volume := openVolume(t, vfs.Default, directory)
	path, linkPath := filepath.Join(directory, "000001.log"), filepath.Join(directory, "backup")
	require.NoError(t, os.WriteFile(path, []byte("old"), 0o600))
	require.NoError(t, os.Link(path, linkPath))
	file, err := volume.MainStoreFS().ReuseForWrite(path, filepath.Join(directory, "000002.log"), walCategory)
	require.NoError(t, err)
	_, err = file.Write([]byte("new"))
	require.NoError(t, err)
	require.NoError(t, file.Close())
	data, err := os.ReadFile(linkPath)
	require.NoError(t, err)
	require.Equal(t, "old", string(data[:3]))
	require.NoFileExists(t, path)
}
