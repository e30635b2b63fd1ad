package node

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/localfile"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// Pebble opens as of the record before the altered one, and no transaction is left to show the loss. Only the stamp marker does (I7).
func TestAlteredWALWithoutAnyTransactionLeavesNoShorterLog(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		n := c.nodes[0]
		formerID := n.StoreID()
		n.restart()
		c.createAppliedGroup(3)
		bootID := binary.BigEndian.AppendUint64(nil, n.store.GetSyncPosition().BootID) // The WAL's first record holds it.
		for _, peer := range c.listOthers(n) {
			peer.stop()
		}
		time.Sleep(sweepTime)
		require.NoError(t, n.store.CompactSegments(t.Context()))
		require.NoError(t, localfile.SyncDirectoryFS(n.faults, n.options.Directory+"/db"))
		n.crashNode()
		require.NoError(t, faultfs.FlipBitInMarker(n.baseFS, n.options.Directory+"/db", bootID))
		n.start()
		require.Equal(t, []uint64{formerID}, n.FormerStoreIDs())
	})
}

// Once a table holds the segment log's checkpoint, the transactions replace Pebble's WAL, and a summary replaces the first transaction.
func TestCorruptWALAfterAFlushedCheckpointLosesNothing(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		damaged := c.nodes[2]
		require.NoError(t, damaged.writer.Commit(t.Context(), &logstore.Write{}))
		require.NoError(t, damaged.store.Compact(t.Context()))
		g, data := createGroupWithPayload(c)
		damaged.stop()
		damaged.corruptMainStoreFiles(".log")
		damaged.start()
		require.Empty(t, damaged.FormerStoreIDs())
		g.moveLeader(damaged)
		g.requireRecords(damaged, 0, data, []byte("after"))
	})
}
