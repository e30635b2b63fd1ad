package node

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/faultfs"
	"github.com/milvale/sidelog/internal/sidestore"
)

// Pebble opens as of the record before the altered one, and no frame is left to show the loss. Only the stamp marker does (I7).
func TestAlteredWALWithoutAnyFrameLeavesNoShorterLog(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		n := c.nodes[0]
		formerID := n.StoreID()
		n.restart()
		c.createAppliedGroup(3)
		bootID := binary.BigEndian.AppendUint64(nil, n.store.GetStamp().BootID) // The WAL's first record holds it.
		for _, peer := range c.listOthers(n) {
			peer.stop()
		}
		time.Sleep(sweepTime)
		require.NoError(t, n.store.CompactSegments(t.Context()))
		require.NoError(t, sidestore.SyncDirectory(n.faults, n.options.Directory+"/db"))
		n.crashNode()
		require.NoError(t, faultfs.FlipBitInMarker(n.baseFS, n.options.Directory+"/db", bootID))
		n.start()
		require.Equal(t, []uint64{formerID}, n.FormerStoreIDs())
	})
}
