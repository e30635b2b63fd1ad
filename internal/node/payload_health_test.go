package node

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/health"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/faultfs"
)

func TestLeaderThatCannotStorePayloadsIsReportedAndHandsOver(t *testing.T) {
	t.Parallel()
	for name, rule := range map[string]faultfs.Rule{
		"stalled syncs":  {Operations: []faultfs.Operation{faultfs.OperationSync}, PathPattern: "side/*", Stall: true},
		"failed creates": {Operations: []faultfs.Operation{faultfs.OperationCreate}, PathPattern: "side/*", Error: "EIO"},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				g := c.createGroup()
				impaired, data := g.getLeader(), generateData(1, payloadBytes)
				listProblems := func() []*pb.MemberProblem {
					summary, err := g.getLeader().GetReplica(t.Context(), g.id)
					require.NoError(t, err)
					return summary.Problems
				}
				impaired.setFaults(faultfs.Faults{Rules: []faultfs.Rule{rule}})
				failure := make(chan error)
				go func() {
					_, err := impaired.AppendFrom(t.Context(), &api.UploadHeader{GroupId: g.id}, bytes.NewReader(data))
					failure <- err
				}()
				waitUntil(t, "the leader hands over", func() bool { return g.getLeader() != impaired })
				g.appendRecords(data)
				waitUntil(t, "the replica is reported", func() bool {
					return health.FindProblem(listProblems(), impaired.StoreID()) == pb.Problem_PROBLEM_DISK_STALLED
				})

				impaired.setFaults(faultfs.Faults{})
				require.Error(t, <-failure)
				waitUntil(t, "the replica is healthy", func() bool { return len(listProblems()) == 0 })
				g.requireRecordsOnAll(0, data)
				c.waitForSideFiles(1)
			})
		})
	}
}
