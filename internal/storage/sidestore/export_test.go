package sidestore

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// permissionFS enforces the owner's read permission, which does not apply to root.
type permissionFS struct{ vfs.FS }

func (p permissionFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if info, err := p.Stat(name); err == nil && info.Mode()&0o400 == 0 {
		return nil, fs.ErrPermission
	}
	return p.FS.Open(name, options...)
}

func TestOnlyALaterExportReadsTheFile(t *testing.T) {
	store := openStore(t, Config{FS: permissionFS{vfs.Default}, Directory: t.TempDir()})
	data := generateData(1, ChunkBytes+1)
	payload, err := stageData(store, "upload", data)
	require.NoError(t, err)
	defer payload.Unpin()
	_, err = store.Link([]Link{{payload, makeName(1, 1)}})
	require.NoError(t, err)
	directory, err := os.Open(t.TempDir())
	require.NoError(t, err)
	defer directory.Close()
	path, usedBytes := filepath.Join(directory.Name(), "a"), store.GetSpace().UsedBytes

	require.NoError(t, payload.Export(t.Context(), directory, "a"))
	require.Zero(t, store.GetStats().ReadBytes)
	require.NoError(t, os.Remove(path))
	require.NoError(t, payload.Export(t.Context(), directory, "a"))
	require.EqualValues(t, len(data), store.GetStats().ReadBytes)
	require.Equal(t, usedBytes, store.GetSpace().UsedBytes)
	requireFileData(t, vfs.Default, path, data)

	require.NoError(t, os.Chmod(path, 0))
	require.ErrorIs(t, payload.Export(t.Context(), directory, "b"), ErrDamaged)
	require.Len(t, store.ListDamaged(), 1)
}
