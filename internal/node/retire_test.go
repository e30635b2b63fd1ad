package node

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
)

func TestRetiredReplicaKeepsItsLogAndJoinsNoMajority(t *testing.T) {
	runDamageTest(t, func(t *testing.T, c *testCluster) {
		g, _ := createGroupWithPayload(c)
		retired, returning := c.nodes[0], c.nodes[1]
		c.nodes[2].stop()
		for range 2 {
			require.NoError(t, retired.RetireReplica(t.Context(), g.id))
		}
		for range 2 {
			time.Sleep(90 * time.Second) // A halted replica would retry.
			_, err := g.getStatus(retired, api.Consistency_CONSISTENCY_FOLLOWER)
			requireCode(t, api.Code_CODE_REPLICA_NOT_FOUND, err)
			require.Zero(t, g.getSummary(returning).LeaderStoreId)
			require.True(t, g.getSummary(retired).Deleted)
			require.Zero(t, retired.GetStatus().HaltedReplicaCount, "a retired replica raises no alert")
			require.EqualValues(t, 1, retired.GetStatus().ReplicaCount)
			report, err := retired.CloneReplica(t.Context(), &pb.CloneRequest{SourceGroupId: g.id})
			require.NoError(t, err)
			require.EqualValues(t, 2, report.NextOffset)
			require.Empty(t, report.LostOffsets)
			retired.restart()
		}
		require.NoError(t, retired.RemoveReplica(t.Context(), g.id, math.MaxUint64))
		waitUntil(t, "the side file is removed", func() bool { return len(retired.listSideFiles()) == 0 })
		require.Zero(t, retired.GetStatus().HaltedReplicaCount)
	})
}
