package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
)

func TestLaggingRefusalWaitsUntilARetryIsUseful(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		release  func(r *replica, leader, follower *benchmarkHost)
		expected api.Code
	}{
		"acknowledgement": {expected: api.Code_CODE_OVERLOADED, release: func(_ *replica, _, follower *benchmarkHost) {
			follower.runTurn()
			follower.runTurn()
		}},
		"tick":      {expected: api.Code_CODE_OVERLOADED, release: func(_ *replica, leader, _ *benchmarkHost) { leader.set.Tick() }},
		"step down": {expected: api.Code_CODE_NOT_LEADER, release: func(r *replica, _, _ *benchmarkHost) { r.raft.StepDown() }},
	} {
		t.Run(name, func(t *testing.T) {
			const groupID = benchmarkStoreCount
			hosts := startBenchmarkHosts(t, groupID)
			leader, follower := &hosts[0], &hosts[1]
			r := leader.set.replicas[groupID]
			leader.set.Append(&Append{
				Target: r.getTarget(), Batch: &pb.Batch{RecordCount: 1, Records: pb.AppendRecord(nil, nil, nil)}, Done: func(*Append, *api.Error) {},
			})
			leader.runTurn()
			r.leader.findFollower(follower.set.StoreID).missingPayloadIndex = r.log.GetLast().Index

			var answers []*api.Error
			leader.set.Append(&Append{
				Target: r.getTarget(), Batch: &pb.Batch{RecordCount: 1}, Payload: &pb.PayloadInfo{SizeBytes: 1}, StagedStores: []uint64{follower.set.StoreID},
				Done: func(_ *Append, err *api.Error) { answers = append(answers, err) },
			})
			leader.runTurn()
			leader.runTurn()
			require.Empty(t, answers)

			test.release(r, leader, follower)
			leader.runTurn()
			require.Len(t, answers, 1)
			require.Equal(t, test.expected, answers[0].Code)
			runTicks(2, leader, follower)
			require.Len(t, answers, 1)
		})
	}
}
