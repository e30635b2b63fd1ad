package node

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/storage/logstore"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/testing/slow"
)

func withFewInodes(n *testNode) {
	withSmallFileSystem(n)
	require.NoError(n.cluster.t, syscall.Mount("tmpfs", filepath.Dir(n.options.Directory), "tmpfs", syscall.MS_REMOUNT, "nr_inodes=160"))
	n.hasNoFaultLayer = true
}

// takeAllInodes acts as another program.
func (n *testNode) takeAllInodes() {
	for {
		file, err := os.CreateTemp(filepath.Dir(n.options.Directory), "filler")
		if err != nil {
			require.ErrorIs(n.cluster.t, err, syscall.ENOSPC)
			return
		}
		require.NoError(n.cluster.t, file.Close())
	}
}

// I15: the smallest side files use up the inodes long before the bytes.
func TestRestartAndTruncateWithoutFreeInodes(t *testing.T) {
	slow.SkipIfShort(t)
	for name, takeRemainingInodes := range map[string]func(*testNode){"by side files": func(*testNode) {}, "by another program": (*testNode).takeAllInodes} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				g, data := c.createGroup(), generateData(1, api.SideloadThresholdBytes)
				time.Sleep(2 * time.Second) // The nodes create their ballasts.
				recordCount := g.fillGroup(data)
				require.Less(t, recordCount, uint64(160))
				g.appendRecords([]byte("small"))
				g.requireRecordsOnAll(recordCount, []byte("small"))
				for range 2 {
					c.stopNodes()
					for _, n := range c.nodes {
						takeRemainingInodes(n)
						n.openInTime(func() { _ = os.RemoveAll(n.options.Directory + "/side") })
					}
				}
				g.truncateBefore(recordCount)
				c.waitForSideFiles(0)
				waitUntil(t, "an import is accepted", func() bool { _, err := g.tryAppend(data, nil); return err == nil })
			}, withFewInodes)
		})
	}
}

// I15: the segments that fences fill would take the whole inode ballast.
func TestTruncationCommitsAfterManyFencesWithoutFreeInodes(t *testing.T) {
	slow.SkipIfShort(t)
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroupWithRecord(100_000)
		time.Sleep(2 * time.Second) // The nodes create their ballasts.
		for _, n := range c.nodes {
			n.takeAllInodes()
		}
		fenceErr := g.repeatFence(20_000)
		require.NoError(t, g.tryTruncation(1))
		requireCode(t, api.Code_CODE_DISK_FULL, fenceErr)
	}, withFewInodes)
}

func TestLeaderWithoutFreeInodesHandsItsGroupOver(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, data := c.createGroup(), generateData(1, payloadBytes)
		c.nodes[0].takeAllInodes()
		waitUntil(t, "an import is accepted", func() bool {
			c.nodes[0].takeAllInodes()
			_, err := g.tryAppend(data, nil)
			return err == nil
		})
	}, withFewInodes)
}

// takeAllBlocks acts as another program.
func (n *testNode) takeAllBlocks() {
	file, err := os.CreateTemp(filepath.Dir(n.options.Directory), "filler")
	if err != nil {
		require.ErrorIs(n.cluster.t, err, syscall.ENOSPC)
		return
	}
	defer file.Close()
	var offset int64
	for stepBytes := int64(16 << 20); stepBytes >= 4<<10; stepBytes /= 4 {
		for syscall.Fallocate(int(file.Fd()), 0, offset, stepBytes) == nil {
			offset += stepBytes
		}
	}
}

// XFS needs free blocks to create an empty file, and Btrfs to overwrite one.
func TestRepeatedStartsOnAVolumeThatAnotherProgramKeepsFull(t *testing.T) {
	slow.SkipIfShort(t)
	for _, fileSystem := range []string{"ext4", "xfs", "btrfs"} {
		t.Run(fileSystem, func(t *testing.T) {
			t.Parallel()
			volume := devtest.MountVolume(t, fileSystem)
			runCluster(t, func(t *testing.T, c *testCluster) {
				g, n := c.createGroup(), c.nodes[0]
				time.Sleep(2 * time.Second) // The node creates its ballasts.
				for index := range uint64(6) {
					n.stop()
					n.takeAllBlocks()
					n.openInTime(func() { n.runScript(`rm $DIR/../filler*`) })
					n.takeAllBlocks()
					g.setCursor(fmt.Sprint("reader", index), 0)
					waitUntil(t, "the node has applied the command", func() bool {
						status, _ := g.getStatus(n, api.Consistency_CONSISTENCY_FOLLOWER)
						return uint64(len(status.GetCursors())) > index
					})
				}
			}, withFirstNodeOnVolume(volume))
		})
	}
}

func withFirstNodeOnVolume(volume string) nodeOption {
	return func(n *testNode) {
		if n.options.Address == "node0" {
			n.baseFS, n.options.Directory, n.hasNoFaultLayer = vfs.Default, filepath.Join(volume, "data"), true
		}
	}
}

func TestSavesOfPeerPositionsNeedNoSpaceOnBtrfs(t *testing.T) {
	volume := devtest.MountVolume(t, "btrfs")
	runCluster(t, func(t *testing.T, c *testCluster) {
		n := c.nodes[0]
		time.Sleep(2 * time.Second) // The node creates its files.
		n.runScript(`rm -rf $DIR/ballast*; sync -f $DIR`)
		n.takeAllBlocks()
		time.Sleep(2 * time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		for syncCount := range uint64(10) {
			n.takeAllBlocks()
			n.store.RecordPeerPosition(1, logstore.SyncPosition{BootID: 1, SyncCount: syncCount + 1})
			result := make(chan error, 1)
			go func() { result <- n.writer.SavePeerPositions(ctx) }()
			select {
			case err := <-result:
				require.NoError(t, err)
			case <-ctx.Done():
				require.FailNow(t, "the save waits for space")
			}
		}
	}, withFirstNodeOnVolume(volume))
}

func TestNodeWorksWhileItsStampVolumeIsFull(t *testing.T) {
	stampDirectory := t.TempDir()
	mountSmallFileSystem(t, stampDirectory)
	require.NoError(t, syscall.Mount("tmpfs", stampDirectory, "tmpfs", syscall.MS_REMOUNT, "nr_inodes=1"))
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.createGroup().appendRecords([]byte("acknowledged"))
		c.nodes[0].stop()
		c.nodes[0].startAfterReboot()
		require.True(t, c.nodes[0].directory.GetRecord().MayBeOutdated)
	}, func(n *testNode) { n.options.StampDirectory = stampDirectory })
}

func TestNodeStopsWhenItsStampVolumeIsUnmounted(t *testing.T) {
	stampDirectory := t.TempDir()
	mountSmallFileSystem(t, stampDirectory)
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, n := c.createGroup(), c.nodes[2]
		c.nodes[1].stop()
		require.NoError(t, syscall.Unmount(stampDirectory, syscall.MNT_DETACH))
		_, err := g.tryAppend([]byte("needs the node"), nil)
		require.Error(t, err)
		require.ErrorContains(t, n.Err(), "its volume was unmounted")
	}, func(n *testNode) {
		if n.options.Address == "node2" {
			n.options.StampDirectory = stampDirectory
		}
	})
}
