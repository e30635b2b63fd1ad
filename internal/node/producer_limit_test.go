package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/replica"
)

func TestPingsCarryTheProducerLimit(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, leader, follower := c.createGroup(), c.nodes[0], c.nodes[1]
		g.moveLeader(leader)
		_, err := callWorker(t.Context(), follower.workers.getWorker(g.id), func(set *replica.Set, done func(struct{}, *api.Error)) {
			set.MaxProducerBytes = 1
			done(struct{}{}, nil)
		})
		require.NoError(t, err)
		for producerID := range uint64(64) {
			_, err := g.tryAppend([]byte("a"), &api.AppendOptions{Producer: &api.Producer{Id: producerID + 1, Sequence: 1, MinOffset: producerID}})
			require.NoError(t, err)
		}
		time.Sleep(time.Second)
		require.NotZero(t, leader.transport.GetPeer(follower.StoreID()).ProducerLimitSteps)
	})
}
