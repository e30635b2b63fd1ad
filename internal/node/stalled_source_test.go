package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/storage/faultfs"
)

// A leader whose syncs stall hands over. One whose reads stall goes on leading.
func TestSnapshotFetchesLeaveAStalledSource(t *testing.T) {
	t.Parallel()
	for _, operation := range []faultfs.Operation{faultfs.OperationSync, faultfs.OperationRead} {
		for _, groupCount := range []int{1, 20} {
			t.Run(fmt.Sprintf("%s/%d groups", operation, groupCount), func(t *testing.T) {
				runCluster(t, func(t *testing.T, c *testCluster) { checkCatchUpBesideStall(t, c, groupCount, operation) })
			})
		}
	}
}

func checkCatchUpBesideStall(t *testing.T, c *testCluster, groupCount int, operation faultfs.Operation) {
	groups, leader, follower := c.createGroups(groupCount), c.nodes[0], c.nodes[2]
	c.isolateNode(follower)
	for _, g := range groups {
		g.appendKeys(0, 1)
		g.truncateAll()
	}
	time.Sleep(15 * time.Second) // The connections lose the entries that they hold.
	leader.compactMainStore()    // The keys must be read from a table.
	leader.setFaults(faultfs.Faults{Rules: []faultfs.Rule{{Operations: []faultfs.Operation{operation}, PathPattern: "db/*", Stall: true}}})
	for _, g := range groups {
		leader.Append(&api.AppendRequest{GroupId: g.id, Records: []*api.NewRecord{{}}}, func(*api.AppendResponse) {})
	}
	c.network.Heal()
	startTime := time.Now()
	for _, g := range groups {
		waitUntil(t, "the follower has the snapshot", func() bool {
			summary, _ := follower.GetReplica(t.Context(), g.id)
			return summary.GetNextOffset() > 0
		})
		require.Equal(t, 1, g.countStoredKeys(follower))
	}
	t.Logf("caught up after %v", time.Since(startTime))
	require.Less(t, time.Since(startTime), 6*time.Second)
}
