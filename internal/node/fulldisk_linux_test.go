package node

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func withSmallFileSystem(n *testNode) {
	t := n.cluster.t
	mountPoint := t.TempDir()
	err := syscall.Mount("tmpfs", mountPoint, "tmpfs", 0, "size=128m")
	if errors.Is(err, os.ErrPermission) {
		t.Skipf("mounting a tmpfs is not permitted: %v", err)
	}
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(mountPoint, syscall.MNT_DETACH)) })
	n.baseFS, n.options.Directory = vfs.Default, filepath.Join(mountPoint, "data")
}

func TestRestartAndTruncateOnFullFileSystem(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		checkFullDiskRecovery(t, c, func(n *testNode) {
			file, err := os.Create(n.options.Directory + ".filler")
			require.NoError(t, err)
			defer file.Close()
			for block := make([]byte, 4<<10); err == nil; {
				_, err = file.Write(block)
			}
			require.ErrorIs(t, err, syscall.ENOSPC)
		})
	}, withSmallFileSystem)
}
