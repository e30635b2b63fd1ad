package node

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/faultfs"
)

func TestCorrectionWithoutResourcesLosesNoStore(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.createGroup()
		n := c.nodes[2]
		require.NoError(t, n.store.Compact(n.ctx))
		n.setDiskFault(faultfs.OperationOpen, "*.checksum", "EMFILE")
		n.fail(fmt.Errorf("%w: %w", ErrStoreLost, pebble.ErrCorruption))
		require.NoError(t, n.Close()) // restart would clear the fault first.
		n.restart()
		require.Empty(t, n.FormerStoreIDs())
	})
}

func TestStampFileWithoutResourcesIsNotMissing(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		n := c.nodes[0]
		n.setDiskFault(faultfs.OperationOpen, "stamp", "EMFILE")
		_, err := n.directory.CheckSyncPositionFiles(n.store)
		n.setFaults(faultfs.Faults{})
		require.ErrorIs(t, err, syscall.EMFILE)
	})
}
