package node

import (
	"encoding/binary"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/replica/raftgroup"
	"github.com/milvale/sidelog/internal/wakeup"
)

// sleepUntilAfterTick leaves most of a tick interval in which no tick wakes a goroutine of the pool.
func (n *testNode) sleepUntilAfterTick() {
	time.Sleep(wakeup.GetDelay(n.storeID, replica.TickInterval) + replica.TickInterval/10)
}

func TestBlockedWorkerDelaysOthersByAtMostMaxPoolDelay(t *testing.T) {
	for name, test := range map[string]struct {
		isLong    bool
		taskCount int64
		delay     time.Duration
	}{
		"few tasks": {taskCount: 1, delay: maxPoolDelay},
		// With the blocked task, the last one reaches goroutineCost. A later one could miss the turn that this starts.
		"many tasks":  {taskCount: goroutineCost - 1},
		"a long task": {isLong: true, taskCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				n, release := c.nodes[0], make(chan struct{})
				defer close(release)
				n.sleepUntilAfterTick()
				n.workers[0].post(task{isLong: test.isLong, run: func(*replica.Set) { <-release }})
				synctest.Wait()
				var runCount atomic.Int64
				for range test.taskCount {
					n.workers[1].post(task{run: func(*replica.Set) { runCount.Add(1) }})
				}
				time.Sleep(test.delay)
				synctest.Wait()
				require.Equal(t, test.taskCount, runCount.Load())
			})
		})
	}
}

func TestBlockedWorkerDoesNotHoldFramesOfAnEarlierTurn(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		n, release := c.nodes[0], make(chan struct{})
		defer close(release)
		n.sleepUntilAfterTick()
		n.workers[0].post(task{run: func(set *replica.Set) {
			set.Host.Send(c.nodes[1].storeID, &replica.Envelope{GroupID: c.nextGroupID, Kind: raftgroup.KindWatch, From: 1, To: 2, Term: 1})
			n.workers[1].post(task{run: func(*replica.Set) { <-release }})
		}})
		time.Sleep(maxPoolDelay)
		synctest.Wait()
		n.outbox.mutex.Lock()
		defer n.outbox.mutex.Unlock()
		require.Empty(t, n.outbox.frames)
	})
}

func TestTurnsOfOneRoundShareAFlush(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		n, release := c.nodes[0], make(chan struct{})
		n.sleepUntilAfterTick()
		n.workers[0].post(task{isLong: true, run: func(*replica.Set) { <-release }})
		var isDurable atomic.Bool
		n.workers[1].post(task{run: func(set *replica.Set) { set.Remove(c.nextGroupID, 1, func() { isDurable.Store(true) }) }})
		time.Sleep(maxPoolDelay / 4)
		require.False(t, isDurable.Load())
		close(release)
		time.Sleep(maxPoolDelay / 4)
		require.True(t, isDurable.Load())
	})
}

func TestDeferredRoundWaitsOnlyForFewEnvelopes(t *testing.T) {
	envelope := (&replica.Envelope{GroupID: 1000, Kind: raftgroup.KindWatch, From: 1, To: 2, Term: 1}).AppendTo(nil)
	frame := append(binary.LittleEndian.AppendUint32(nil, uint32(len(envelope))), envelope...)
	for name, test := range map[string]struct {
		idleTime      time.Duration
		envelopeCount int64
		hasRead       bool
		isDeferred    bool
	}{
		"few envelopes":      {envelopeCount: 1, isDeferred: true},
		"many envelopes":     {envelopeCount: deferredRoundCost},
		"with a read":        {envelopeCount: 1, hasRead: true},
		"after the deferral": {envelopeCount: 1, idleTime: appendPeriod},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				n, w := c.nodes[0], c.nodes[0].workers.getWorker(1000)
				isWaiting := func() bool {
					synctest.Wait()
					w.mutex.Lock()
					defer w.mutex.Unlock()
					return len(w.inbox) > 0
				}
				n.sleepUntilAfterTick()
				n.pool.deferRounds(appendPeriod)
				time.Sleep(test.idleTime)
				w.postEnvelopes(c.nodes[1].storeID, frame, test.envelopeCount)
				if test.hasRead {
					w.post(task{run: func(*replica.Set) {}})
				}
				require.Equal(t, test.isDeferred, isWaiting())
				time.Sleep(maxPoolDelay)
				require.False(t, isWaiting())
			})
		})
	}
}

func TestWritesOfATickWaitForOneDeferredRound(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		n := c.nodes[0]
		n.sleepUntilAfterTick()
		n.pool.deferRounds(appendPeriod)
		var isDurable atomic.Bool
		n.workers[0].post(task{run: func(set *replica.Set) { set.Remove(c.nextGroupID, 1, func() { isDurable.Store(true) }) }})
		synctest.Wait()
		n.outbox.mutex.Lock()
		heldCount := len(n.outbox.writes)
		n.outbox.mutex.Unlock()
		require.Equal(t, 1, heldCount)
		time.Sleep(2*maxPoolDelay + maxPoolDelay/2) // The completion is deferred too.
		require.True(t, isDurable.Load())
	})
}
