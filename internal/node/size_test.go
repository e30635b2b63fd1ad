package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/storage/faultfs"
)

// startAppend appends one batch of inline records without waiting for its result.
func (g testGroup) startAppend(leader *testNode, records ...[]byte) <-chan *api.AppendResponse {
	request, responses := &api.AppendRequest{GroupId: g.id}, make(chan *api.AppendResponse, 1)
	for _, data := range records {
		request.Records = append(request.Records, &api.NewRecord{Data: data})
	}
	leader.Append(request, func(response *api.AppendResponse) { responses <- response })
	synctest.Wait()
	return responses
}

func delaySyncs(delay time.Duration, nodes ...*testNode) {
	for _, n := range nodes {
		n.setFaults(faultfs.Faults{Rules: []faultfs.Rule{{Operations: []faultfs.Operation{faultfs.OperationSync}, Delay: delay}}})
	}
}

func TestStatusSizesCoverExactlyItsOffsets(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		require.Nil(t, (<-g.startAppend(c.nodes[0], repeatRecord(3, 100)...)).Error)
		g.appendRecords(generateData(1, payloadBytes))
		g.truncateBefore(1)
		requireSizes := func(nextOffset, inlineBytes, uncommittedBytes uint64) {
			t.Helper()
			for _, n := range c.nodes {
				status, err := g.getStatus(n, api.Consistency_CONSISTENCY_FOLLOWER)
				require.NoError(t, err)
				require.Equal(t, []uint64{1, nextOffset, inlineBytes, payloadBytes, 1, inlineBytes + payloadBytes},
					[]uint64{status.FirstOffset, status.NextOffset, status.InlineBytes, status.SideBytes, status.SideFileCount, status.LogSizeBytes})
				require.Equal(t, []uint64{uncommittedBytes, 0, 0, uncommittedBytes},
					[]uint64{status.UncommittedInlineBytes, status.UncommittedSideBytes, status.UncommittedSideFileCount, status.UncommittedLogSizeBytes})
			}
		}
		time.Sleep(time.Second)
		delaySyncs(time.Second, c.nodes[1:]...)
		responses := g.startAppend(c.nodes[0], []byte("hello"))
		time.Sleep(100 * time.Millisecond)
		requireSizes(4, 200, 5)
		require.Nil(t, (<-responses).Error)
		time.Sleep(3 * time.Second)
		requireSizes(5, 205, 0)
	})
}

func TestDropOldestIgnoresUncommittedBytes(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		g.setRetention(&api.Retention{MaxBytes: 1000, DropOldest: true})
		require.Nil(t, (<-g.startAppend(c.nodes[0], repeatRecord(10, 100)...)).Error)
		g.truncateBefore(1)
		g.appendRecords(generateData(1, 100))
		delaySyncs(3*retentionInterval/2, c.nodes[1:]...)
		responses := g.startAppend(c.nodes[0], generateData(1, 500))
		view, err := c.nodes[0].workers.getView(t.Context(), replica.Target{GroupID: g.id}, api.Consistency_CONSISTENCY_FOLLOWER)
		require.NoError(t, err)
		truncate, err := newRetentionEnforcer(c.nodes[0].Node).planRetention(view)
		require.NoError(t, err)
		require.Zero(t, truncate.BeforeOffset)
		require.Nil(t, (<-responses).Error)
		delaySyncs(0, c.nodes[1:]...)
		g.requireStableFirstOffset(6)
	})
}

// Which records share an entry depends on timing, so it must not decide which are kept.
func TestDropOldestKeepsNewestRecordsOfAnEntry(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		g.setRetention(&api.Retention{MaxBytes: 1000, DropOldest: true})
		require.Nil(t, (<-g.startAppend(c.nodes[0], repeatRecord(10, 100)...)).Error)
		g.appendRecords([]byte("x"))
		g.requireStableFirstOffset(1)
		g.appendRecords(generateData(1, 199))
		g.requireStableFirstOffset(2)
	})
}
