package node

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/replica"
)

func TestMetaGroupDoesNotWaitForTheWorkersOfOtherGroups(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		n, release := c.nodes[0], make(chan struct{})
		defer close(release)
		for groupID := uint64(replica.MetaGroupID + 1); groupID < 100; groupID++ {
			n.workers.getWorker(groupID).post(task{isLong: true, run: func(*replica.Set) { <-release }})
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := n.GetReplica(ctx, replica.MetaGroupID)
		require.Equal(t, api.Code_CODE_REPLICA_NOT_FOUND, api.GetCode(err))
	})
}
