package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/storage/identity"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/testing/slow"
)

func mountSmallFileSystem(t *testing.T, mountPoint string) {
	err := syscall.Mount("tmpfs", mountPoint, "tmpfs", 0, "size=128m")
	if errors.Is(err, os.ErrPermission) {
		devtest.SkipUnlessCI(t, "mounting a tmpfs is not permitted: %v", err)
	}
	require.NoError(t, err)
	t.Cleanup(func() { _ = syscall.Unmount(mountPoint, syscall.MNT_DETACH) }) // The test may have unmounted it.
}

func withSmallFileSystem(n *testNode) {
	mountPoint := n.cluster.t.TempDir()
	mountSmallFileSystem(n.cluster.t, mountPoint)
	n.baseFS, n.options.Directory = vfs.Default, filepath.Join(mountPoint, "data")
}

func (n *testNode) resizeFileSystem(sizeBytes uint64) {
	err := syscall.Mount("tmpfs", filepath.Dir(n.options.Directory), "tmpfs", syscall.MS_REMOUNT, fmt.Sprint("size=", sizeBytes))
	require.NoError(n.cluster.t, err)
}

func (n *testNode) fillFileSystem() { fillFileSystemOf(n.cluster.t, n.options.Directory) }

func fillFileSystemOf(t *testing.T, directory string) {
	file, err := os.OpenFile(directory+".filler", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	require.NoError(t, err)
	defer file.Close()
	for block := make([]byte, 1<<20); err == nil; {
		_, err = file.Write(block)
	}
	require.ErrorIs(t, err, syscall.ENOSPC)
}

func TestRestartAndTruncateOnFullFileSystem(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) { checkFullDiskRecovery(t, c, (*testNode).fillFileSystem) }, withSmallFileSystem)
}

func TestStartAndTruncateOnFullFileSystemWithLargeWAL(t *testing.T) {
	slow.SkipIfShort(t)
	runCluster(t, func(t *testing.T, c *testCluster) {
		const recordCount = 200
		g := c.createGroup()
		records := g.fillWAL(recordCount)
		g.requireRecordsOnAll(recordCount-1, records[recordCount-1])
		for _, n := range c.nodes {
			usage, err := vfs.Default.GetDiskUsage(n.options.Directory)
			require.NoError(t, err)
			n.resizeFileSystem(usage.UsedBytes + 1<<20)
		}
		// The second start also lacks whatever the first one found to free.
		for range 2 {
			for _, n := range c.nodes {
				n.crashNode()
			}
			for _, n := range c.nodes {
				n.fillFileSystem()
				n.faults = faultfs.New(n.baseFS, 1)
				n.openInTime(func() { _ = os.Remove(n.options.Directory + ".filler") })
			}
			g.requireRecordsOnAll(recordCount-1, records[recordCount-1])
		}
		g.truncateBefore(recordCount)
		waitUntil(t, "an append is accepted", func() bool { _, err := g.tryAppend([]byte("small"), nil); return err == nil })
		g.requireRecordsOnAll(recordCount, []byte("small"))
		c.requireCleanStop()
	}, withSmallFileSystem, func(n *testNode) { n.resizeFileSystem(4 << 30) }) // Only a large disk gets large memtables.
}

// Pebble preallocates each WAL at the size of a memtable, and keeps several for reuse.
func TestWALsLeaveRoomOnASmallFileSystem(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		for seed := range byte(200) {
			g.appendRecords(generateData(seed, inlineRecordBytes))
		}
		require.Less(t, c.nodes[0].measureWALBytes()-min(c.nodes[0].measureSegmentBytes(), 200*inlineRecordBytes), int64(20<<20))
	}, withSmallFileSystem)
}

func TestLostStoreIsReplacedOnFullFileSystem(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		createGroupWithPayload(c)
		n, formerID := c.nodes[2], c.nodes[2].StoreID()
		require.NoError(t, n.directory.MarkLost())
		n.stop()
		n.fillFileSystem()
		n.start()
		require.Equal(t, []uint64{formerID}, n.FormerStoreIDs())
	}, withSmallFileSystem)
}

func TestNodeStopsWhenItsVolumeIsUnmounted(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, n := c.createGroup(), c.nodes[2]
		c.nodes[1].stop()
		require.NoError(t, syscall.Unmount(filepath.Dir(n.options.Directory), syscall.MNT_DETACH))
		_, err := g.tryAppend([]byte("needs the node"), nil)
		require.Error(t, err)
		require.ErrorIs(t, n.Err(), identity.ErrReplaced)
		_ = n.Close() // The main store fails to close.
		require.NoDirExists(t, n.options.Directory)
	}, withSmallFileSystem)
}

func TestMountedSubdirectoryIsRefused(t *testing.T) {
	for _, name := range []string{"db", "side"} {
		mountPoint := filepath.Join(t.TempDir(), name)
		require.NoError(t, os.Mkdir(mountPoint, 0o700))
		mountSmallFileSystem(t, mountPoint)
		_, err := Open(Config{Directory: filepath.Dir(mountPoint)})
		require.ErrorContains(t, err, mountPoint+" is a symbolic link or a mount point")
	}
}
