package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
)

func TestLeaderTrimsProducersForAFollowerWithASmallerBudget(t *testing.T) {
	t.Parallel()
	const groupCount, producerCount, followerBudgetBytes = 10, 500, 200 << 10
	hosts := startBenchmarkHosts(t, benchmarkStoreCount*groupCount)
	leader, follower := hosts[0].set, hosts[1].set
	leader.MaxProducerBytes, follower.MaxProducerBytes = 64*followerBudgetBytes, followerBudgetBytes
	for producerID := uint64(1); producerID <= producerCount; producerID++ {
		for _, r := range leader.ordered {
			if r.leader != nil {
				batch := &pb.Batch{RecordCount: 1, Records: pb.AppendRecord(nil, nil, nil), ProducerId: producerID, Sequence: 1, MinSequence: 1}
				options := &api.AppendOptions{Producer: &api.Producer{Id: producerID, Sequence: 1, MinSequence: 1, MinOffset: producerID - 1}}
				leader.Append(&Append{Target: r.getTarget(), Batch: batch, Options: options, Done: func(_ *Append, err *api.Error) { require.Nil(t, err) }})
			}
		}
		runTicks(1, &hosts[0], &hosts[1], &hosts[2])
	}
	usedBytes := follower.producerTotals.excessBytes[tableLevelCount-1]
	require.LessOrEqual(t, usedBytes, int64(followerBudgetBytes+groupCount*(producerBytes+resultBytes)))
	require.Greater(t, usedBytes, int64(followerBudgetBytes/8))
}
