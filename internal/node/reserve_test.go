package node

import (
	"context"
	"testing"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/testing/faultfs"
	"github.com/milvale/sidelog/internal/testing/knownbug"
)

// I15: fences free nothing, so they must leave the reserve to a truncation.
func TestTruncationCommitsAfterManyFencesAtZeroFreeBytes(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		const maxFenceCount = 20_000
		g := c.createGroup()
		g.appendRecords(generateData(1, 100_000))
		leader := g.getLeader()
		executeCommand := func(request *api.CommandRequest) error {
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			request.GroupId = g.id
			_, err := leader.Execute(ctx, request)
			return err
		}
		for _, n := range c.nodes {
			n.setFaults(faultfs.Faults{FreeBytes: new(int64(0))})
			defer n.setFaults(faultfs.Faults{})
		}
		for range maxFenceCount {
			if executeCommand(&api.CommandRequest{Command: &api.CommandRequest_Fence{Fence: &api.Fence{}}}) != nil {
				break
			}
		}
		violation := executeCommand(&api.CommandRequest{Command: &api.CommandRequest_Truncate{Truncate: &api.Truncate{BeforeOffset: 1}}})
		knownbug.ExpectFailure(t, "At zero free bytes, commands can spend the reserve that a truncation needs", violation)
	}, func(n *testNode) { n.options.MaxDiskBytes = 4 << 20 })
}
