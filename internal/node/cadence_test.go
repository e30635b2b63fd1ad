package node

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/replica"
)

// busyAppendCount is a number of pending appends at which the period has its maximum.
const busyAppendCount = 1000

func TestCadenceDelaysOnlyBusyNodesWithShortTurns(t *testing.T) {
	var c cadence
	now := time.Unix(1, 0)
	c.pendingCount.Store(unpacedAppendCount)
	require.Nil(t, c.joinRound(now, 0))

	c.pendingCount.Store(busyAppendCount)
	require.Nil(t, c.joinRound(now, maxRoundPeriod))
	first := c.joinRound(now, 0)
	require.Same(t, first, c.joinRound(now.Add(time.Microsecond), 0))
	second := c.joinRound(first.startTime, 0)
	require.Equal(t, maxRoundPeriod, second.startTime.Sub(first.startTime))
	require.False(t, first.leave())
	require.True(t, first.leave())
	require.True(t, second.leave())
}

func TestAppendsOfOneRoundShareAnEntryAndKeepTheirOrder(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		g.appendRecords([]byte("first"))
		leader := g.getLeader()
		leader.cadence.pendingCount.Add(busyAppendCount)
		const appendCount = 100
		indexes := map[uint64]bool{}
		var answered sync.WaitGroup
		for number := range uint64(appendCount) {
			answered.Add(1)
			leader.Append(&api.AppendRequest{GroupId: g.id, Records: []*api.NewRecord{{Data: fmt.Append(nil, number)}}}, func(response *api.AppendResponse) {
				assert.Nil(t, response.Error)
				assert.Equal(t, number+1, response.Offset)
				indexes[response.Index] = true
				answered.Done()
			})
			time.Sleep(maxRoundPeriod / 10)
		}
		answered.Wait()
		require.LessOrEqual(t, len(indexes), appendCount/10+1)
		require.EqualValues(t, busyAppendCount, leader.cadence.pendingCount.Load())
	})
}

func TestStuckWorkerDoesNotHoldTheOutputOfItsRound(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		g.appendRecords([]byte("first"))
		leader := g.getLeader()
		synctest.Wait()
		leader.cadence.pendingCount.Add(busyAppendCount)
		release := make(chan struct{})
		defer close(release)
		for _, w := range leader.workers {
			if w != leader.getWorker(g.id) {
				w.post(task{run: func(*replica.Set) { <-release }})
			}
		}
		startTime := time.Now()
		g.appendRecords([]byte("second"))
		require.Less(t, time.Since(startTime), 2*replica.TickInterval)
	})
}

func TestFollowerReadsDoNotWaitForRounds(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		g.appendRecords([]byte("first"))
		leader := g.getLeader()
		leader.cadence.pendingCount.Add(busyAppendCount)
		startTime := time.Now()
		for range 100 {
			status, err := g.getStatus(leader, api.Consistency_CONSISTENCY_FOLLOWER)
			require.NoError(t, err)
			require.EqualValues(t, 1, status.NextOffset)
		}
		require.Less(t, time.Since(startTime), maxRoundPeriod)
	})
}
