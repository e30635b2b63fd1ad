package server

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/memory"
)

func TestSmallRequestsDoNotStarveALargeOne(t *testing.T) {
	t.Parallel()
	m := newClientMemory("node", memory.Budget{})
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for _, pools := range []requestPools{m.ordinary, m.uploads} {
		admitNow := func(sizeBytes int64) error {
			return (&activeCall{memory: m, requests: pools}).admitRequest(ctx, sizeBytes, 0, memory.ChoosePriority(sizeBytes))
		}
		for err := error(nil); err == nil; {
			err = admitNow(memory.MaxSmallBytes)
		}
		require.NoError(t, admitNow(api.MaxChunkBytes))
	}
}

func TestClosedConnectionsReturnTheirMemory(t *testing.T) {
	t.Parallel()
	const connectionCount, series = 100, `sidelog_memory_used_bytes{pool="connections"`
	c := startBudgetCluster(t, "")
	for range connectionCount {
		conn := c.dialWith()
		_, err := api.NewClusterClient(conn).GetNodeStatus(t.Context(), &api.GetNodeStatusRequest{})
		require.NoError(t, err)
		require.NoError(t, conn.Close())
	}
	waitUntil(t, func(check *assert.CollectT) {
		require.Less(check, c.sumMetric(series), float64(connectionCount/4*plaintextGRPCConnectionBytes))
	})
}
