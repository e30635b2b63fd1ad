package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/identity"
)

func TestFilesOfSeveralLostStoresAreDiscardedByGroup(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		first, _ := createGroupWithPayload(c)
		second, _ := createGroupWithPayload(c)
		createGroupWithPayload(c)
		n := c.nodes[2]
		for range 2 {
			require.NoError(t, n.directory.MarkLost())
			n.restart()
		}
		formerIDs := n.FormerStoreIDs()
		requireFileCount := func(expected int, formerID uint64, keepGroupIDs ...uint64) {
			t.Helper()
			require.NoError(t, n.DiscardFormerStore(formerID, keepGroupIDs))
			time.Sleep(10 * time.Second)
			require.Len(t, n.listSideFiles(), expected)
		}
		requireFileCount(3, formerIDs[0], first.id)
		requireFileCount(2, formerIDs[1], second.id)
		requireFileCount(1, formerIDs[1], first.id)
		requireFileCount(1, formerIDs[1])
		requireFileCount(0, formerIDs[0])
		require.Empty(t, n.FormerStoreIDs())
	})
}

func TestLostStoreSurvivesRecordThatOmitsIt(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		createGroupWithPayload(c)
		n, formerID := c.nodes[2], c.nodes[2].StoreID()
		require.NoError(t, n.directory.MarkLost())
		n.restart()
		require.NoError(t, n.directory.UpdateRecord(func(r *identity.Record) { r.FormerStoreIDs = nil }))
		n.restart()
		require.Len(t, n.listSideFiles(), 1)
		require.Equal(t, []uint64{formerID}, n.FormerStoreIDs())
	})
}
