package identity

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/logstore"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

// unlistableFS fails to list one directory.
type unlistableFS struct {
	vfs.FS
	path string
}

func (u unlistableFS) List(path string) ([]string, error) {
	if path == u.path {
		return nil, syscall.EIO
	}
	return u.FS.List(path)
}

func (u unlistableFS) Unwrap() vfs.FS { return u.FS }

// A directory without a record becomes a new store, which deletes the main store and all side files, only if it has neither.
func TestUnlistableDirectoryIsNotTakenForEmpty(t *testing.T) {
	for _, name := range []string{logstore.DirectoryName, sidestore.DirectoryName} {
		memory, path := vfs.NewMem(), "/data/"+name
		require.NoError(t, memory.MkdirAll(path, 0o700))
		file, err := memory.Create(path+"/file", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		require.NoError(t, file.Close())

		_, err = Open(unlistableFS{memory, path}, "/data", Options{})
		require.ErrorIs(t, err, syscall.EIO, name)
		_, err = memory.Stat(path + "/file")
		require.NoError(t, err, name)
	}
}
