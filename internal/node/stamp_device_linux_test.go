package node

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/testing/slow"
)

func TestStampOnAnotherVolumeCountsOnlyOnAnotherDevice(t *testing.T) {
	slow.SkipIfShort(t)
	separateDirectory := t.TempDir()
	mountSmallFileSystem(t, separateDirectory)
	// The image of the loop device is on the device of the data directories.
	for stampVolume, expectsCopy := range map[string]bool{devtest.MountVolume(t, "ext4"): true, separateDirectory: false} {
		runCluster(t, func(t *testing.T, c *testCluster) {
			n := c.nodes[2]
			c.createGroup().appendRecords([]byte("acknowledged"))
			c.stopNodes()
			n.startAfterReboot()
			require.Equal(t, expectsCopy, n.directory.GetRecord().MayBeOutdated)
		}, withRealDirectory, func(n *testNode) { n.options.StampDirectory = filepath.Join(stampVolume, "stamps") })
	}
}
