package node

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/slow"
)

// This test fails if the log's commits or the leader's writes are disconnected from the scheduler.
func TestLateSmallWritesLowerTheBoundsOfLeaderAndFollowers(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		appends := c.nodes[0].appendQueue
		// With isLimited, each disk has more bulk requests than its bound, and each takes as long as a sync.
		runLoad := func(syncDelay, duration time.Duration, isLimited bool) (limits []int64) {
			ctx, cancel := context.WithTimeout(t.Context(), duration)
			var writers sync.WaitGroup
			defer writers.Wait()
			defer cancel()
			for index := 0; isLimited && index < 20*len(c.nodes); index++ {
				writers.Go(func() {
					request := scheduler.Request{Class: scheduler.ClassCatchUp, CostBytes: 1 << 20}
					for c.nodes[index%len(c.nodes)].files.GetQueue().Run(ctx, request, func() error { time.Sleep(syncDelay * 9 / 10); return nil }) == nil {
					}
				})
			}
			for _, n := range c.nodes {
				n.setFaults(faultfs.Faults{Rules: []faultfs.Rule{{Operations: []faultfs.Operation{faultfs.OperationSync}, PathPattern: "*.log", Delay: syncDelay}}})
			}
			for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(10 * time.Millisecond) {
				appends.GetLimit(time.Now())
				appends.RecordUse(time.Now(), isLimited)
				g.appendRecords([]byte("small"))
			}
			limits = append(limits, appends.GetStats().LimitBytes)
			for _, n := range c.nodes {
				limits = append(limits, n.files.GetQueue().GetStats().LimitBytes)
			}
			return limits
		}
		runLoad(time.Millisecond, 4*time.Second, false)
		for index, limitBytes := range runLoad(100*time.Millisecond, 2*time.Second, true) {
			require.LessOrEqual(t, limitBytes, int64(1<<20), "queue %d under slow syncs", index)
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
