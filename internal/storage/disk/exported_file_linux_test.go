package disk

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestExportedFileIsShortenedOnlyWithoutAConsumer(t *testing.T) {
	const sizeBytes = 2 * BlockBytes
	directory := t.TempDir()
	path, linkPath := filepath.Join(directory, "side"), filepath.Join(directory, "link")
	require.NoError(t, os.WriteFile(path, make([]byte, sizeBytes), 0o400))
	requireUnchanged := func(reason string) {
		require.Error(t, TruncateUnshared(vfs.Default, path, BlockBytes), reason)
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.EqualValues(t, sizeBytes, info.Size(), reason)
		require.EqualValues(t, 0o400, info.Mode(), reason)
	}

	require.NoError(t, os.Link(path, linkPath))
	requireUnchanged("with a second name")
	file, err := os.Open(linkPath)
	require.NoError(t, err)
	require.NoError(t, os.Remove(linkPath))
	requireUnchanged("with an open descriptor")
	mapping, err := unix.Mmap(int(file.Fd()), 0, sizeBytes, unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	requireUnchanged("with a mapping")
	require.NoError(t, unix.Munmap(mapping))

	var fileSystem unix.Statfs_t
	require.NoError(t, unix.Statfs(directory, &fileSystem))
	switch uint32(fileSystem.Type) {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC:
		require.NoError(t, TruncateUnshared(vfs.Default, path, BlockBytes))
		actualBytes, err := GetUnsharedSize(vfs.Default, path)
		require.NoError(t, err)
		require.EqualValues(t, BlockBytes, actualBytes)
	default:
		requireUnchanged("on a file system whose leases prove nothing")
	}
}
