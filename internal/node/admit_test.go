package node

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/storage/faultfs"
)

// This test fails if the WAL or the leader's commits are disconnected from the scheduler.
func TestLateSmallWritesLowerTheBoundsOfLeaderAndFollowers(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		queues := []*scheduler.Queue{c.nodes[0].appendQueue}
		for _, n := range c.nodes {
			queues = append(queues, n.files.GetQueue())
		}
		runLoad := func(syncDelay, duration time.Duration, isLimited bool) (limits []int64) {
			for _, n := range c.nodes {
				n.setFaults(faultfs.Faults{Rules: []faultfs.Rule{{Operations: []faultfs.Operation{faultfs.OperationSync}, PathPattern: "*.log", Delay: syncDelay}}})
			}
			for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(10 * time.Millisecond) {
				for _, queue := range queues {
					queue.GetLimit(time.Now())
					queue.RecordUse(time.Now(), isLimited)
				}
				g.appendRecords([]byte("small"))
			}
			for _, queue := range queues {
				limits = append(limits, queue.GetStats().LimitBytes)
			}
			return limits
		}
		runLoad(time.Millisecond, 4*time.Second, false)
		for index, limitBytes := range runLoad(100*time.Millisecond, 2*time.Second, true) {
			require.Less(t, limitBytes, int64(1<<20), "queue %d under slow syncs", index)
		}
		for index, limitBytes := range runLoad(time.Millisecond, 8*time.Second, true) {
			require.Greater(t, limitBytes, int64(2<<20), "queue %d after the slow syncs", index)
		}
	})
}

func TestAppendThatDoesNotCommitDelaysOthersOnlyUntilItsPermitExpires(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		admitAppend := func(sizeBytes int, timeout time.Duration) (AppendPermit, error) {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			return c.nodes[0].AdmitAppend(ctx, &api.AppendRequest{Records: []*api.NewRecord{{Data: make([]byte, sizeBytes)}}})
		}
		stuck, err := admitAppend(4<<20, time.Second)
		require.NoError(t, err)
		_, err = admitAppend(64<<10, 50*time.Millisecond)
		requireCode(t, api.Code_CODE_OVERLOADED, err)
		permit, err := admitAppend(64<<10, 51*time.Millisecond)
		require.NoError(t, err)
		stuck.Release()
		require.EqualValues(t, 64<<10, c.nodes[0].appendQueue.GetStats().InFlightBytes)
		permit.Release()
	})
}
