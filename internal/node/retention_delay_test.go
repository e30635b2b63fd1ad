package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/storage/faultfs"
)

func TestGroupThatCannotCommitDelaysNoOtherRetention(t *testing.T) {
	runClusterOfSize(t, 5, func(t *testing.T, c *testCluster) {
		stalled, working := c.createGroupOn(c.nodes[:3]), c.createGroupOn([]*testNode{c.nodes[0], c.nodes[3], c.nodes[4]})
		working.setRetention(&api.Retention{MaxBytes: 100, DropOldest: true})
		stalled.setRetention(&api.Retention{MaxAgeMs: 2000})
		stalled.appendRecords([]byte("expires"))
		for _, n := range c.nodes[1:3] {
			n.setFaults(faultfs.Faults{Rules: []faultfs.Rule{{Operations: []faultfs.Operation{faultfs.OperationSync}, Stall: true}}})
			defer n.setFaults(faultfs.Faults{})
		}
		for offset := range uint64(8) {
			working.appendRecords(generateData(1, 100))
			time.Sleep(2 * retentionInterval)
			require.Equal(t, offset, working.getFirstOffset())
		}
		for _, n := range c.nodes[1:3] {
			n.setFaults(faultfs.Faults{})
		}
		waitUntil(t, "the stalled group is truncated", func() bool { return stalled.getFirstOffset() == 1 })
	})
}
