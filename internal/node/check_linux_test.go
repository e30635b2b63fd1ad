package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/disk"
)

func measureDeviceReads(t *testing.T, read func()) (sizeBytes uint64) {
	process, err := procfs.Self()
	require.NoError(t, err)
	before, err := process.IO()
	require.NoError(t, err)
	read()
	after, err := process.IO()
	require.NoError(t, err)
	return after.ReadBytes - before.ReadBytes
}

// A file system without a device, such as tmpfs, cannot fail this test.
func TestFsckReadsCachedFilesFromTheDevice(t *testing.T) {
	directory := t.TempDir()
	runCluster(t, func(t *testing.T, c *testCluster) {
		createGroupWithPayload(c)
		n := c.nodes[0]
		n.stop()
		_, err := vfs.Clone(n.baseFS, vfs.Default, n.options.Directory, directory, vfs.CloneSync)
		require.NoError(t, err)
	})
	paths, err := filepath.Glob(directory + "/side/*.payload")
	require.NoError(t, err)
	disk.DropPageCache(vfs.Default, paths[0])
	var data []byte
	uncachedBytes := measureDeviceReads(t, func() { data, err = os.ReadFile(paths[0]) })
	require.NoError(t, err)
	fsckBytes := measureDeviceReads(t, func() { _, err = Fsck(vfs.Default, directory) })
	require.NoError(t, err)
	require.GreaterOrEqual(t, fsckBytes, min(uncachedBytes, uint64(len(data))))
}
