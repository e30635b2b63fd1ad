package health

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
)

func TestInventoryVerdicts(t *testing.T) {
	type replicas = map[uint64]*pb.ReplicaSummary
	for name, c := range map[string]struct {
		change       func(replicas)
		healthyCount int
		reason       string
	}{
		"healthy":                            {func(replicas) {}, 3, ""},
		"one entry behind, unnoticed so far": {func(r replicas) { r[2].AppliedIndex-- }, 2, "node2 is behind its leader"},
		"named by its leader": {func(r replicas) {
			r[1].Problems = []*pb.MemberProblem{{StoreId: 3, Problem: pb.Problem_PROBLEM_LAGGING}}
		}, 2, "node3 is behind its leader"},
		"withholds its vote after a reboot": {func(r replicas) { r[2].WithholdsVote = true }, 2, "node2 is behind its leader"},
		"missing replica":                   {func(r replicas) { delete(r, 2) }, 2, "node2 has no replica"},
		"replica of a former membership":    {func(r replicas) { r[2].ReplicaId = 9 }, 2, "node2 has no replica"},
		"damaged leader":                    {func(r replicas) { r[1].DamagedFileCount = 1 }, 2, "node1 has damaged side files, entries or tables"},
		"no leader":                         {func(r replicas) { r[1].LeaderStoreId = 0 }, 0, "no leader"},
		"learner": {func(r replicas) {
			r[1].Group = r[1].Group.CloneVT()
			r[1].Group.Index, r[1].Group.Members[2].Learner = 5, true
		}, 2, "2 of 3 voters exist; node3 is a learner"},
	} {
		t.Run(name, func(t *testing.T) {
			config := catalog.NewDescriptor(2, "g", []uint64{1, 2, 3})
			inventory := Inventory{Replicas: replicas{}, IsReachable: func(uint64) bool { return true }}
			for _, member := range config.Members {
				inventory.Replicas[member.StoreId] = &pb.ReplicaSummary{Group: config, ReplicaId: member.ReplicaId, LeaderStoreId: 1, AppliedIndex: 10}
			}
			c.change(inventory.Replicas)
			verdict := inventory.Judge(config, 3, inventory.GetCommittedIndex())
			require.Equal(t, c.healthyCount, verdict.CountHealthy())
			require.Equal(t, c.reason, verdict.Describe(func(storeID uint64) string { return fmt.Sprint("node", storeID) }))
		})
	}
}
