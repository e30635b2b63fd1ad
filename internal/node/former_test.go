package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
