package node

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/replica"
)

func TestBlockedWorkerDelaysOnlyAFewTasksAndForOneTick(t *testing.T) {
	for name, test := range map[string]struct {
		isLong    bool
		taskCount int64
		delay     time.Duration
	}{
		"few tasks":   {taskCount: 1, delay: replica.TickInterval},
		"many tasks":  {taskCount: goroutineCost},
		"a long task": {isLong: true, taskCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				n, release := c.nodes[0], make(chan struct{})
				defer close(release)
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
