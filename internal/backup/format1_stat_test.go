package backup

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// failingStatFS fails Stat of path with ENOMEM.
type failingStatFS struct {
	vfs.FS
	path string
}

func (f failingStatFS) Stat(path string) (vfs.FileInfo, error) {
	if path == f.path {
		return nil, syscall.ENOMEM
	}
	return f.FS.Stat(path)
}

func TestFailedStatOmitsNoGroupOfFormat1(t *testing.T) {
	memory := vfs.NewMem()
	require.NoError(t, memory.MkdirAll("/backup/events", 0o700))
	directory, err := NewDirectory(failingStatFS{memory, "/backup/events"}, "/backup")
	require.NoError(t, err)
	_, err = directory.readFormat1Generation()
	require.ErrorIs(t, err, syscall.ENOMEM)
}
