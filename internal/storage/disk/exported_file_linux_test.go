package disk

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// Like O_PATH, a bind mount of the file and an open(2) in progress hold the inode without a name, and conflict with no lease.
func TestExportedFileIsNotShortenedAfterTheRemovalOfItsLink(t *testing.T) {
	const sizeBytes = 2 * BlockBytes
	directory := t.TempDir()
	path, linkPath := filepath.Join(directory, "side"), filepath.Join(directory, "link")
	require.NoError(t, os.WriteFile(path, make([]byte, sizeBytes), 0o400))
	require.NoError(t, os.Link(path, linkPath))
	file, err := os.OpenFile(linkPath, unix.O_PATH, 0)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, os.Remove(linkPath))

	require.Error(t, TruncateUnshared(vfs.Default, path, BlockBytes))
	info, err := file.Stat()
	require.NoError(t, err)
	require.EqualValues(t, sizeBytes, info.Size())
}
