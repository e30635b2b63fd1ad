package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/replica"
)

func TestWorkerStopsAfterATurnThatTookTheLastTick(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		w := c.nodes[0].workers[0]
		defer w.postTick() // It lets the node close if the test fails.
		w.post(task{run: func(*replica.Set) {
			w.node.stop(errClosed)
			time.Sleep(time.Millisecond)
			w.mutex.Lock()
			defer w.mutex.Unlock()
			w.inboxCost, w.isTickDue = 0, false
		}})
		time.Sleep(time.Second)
		require.False(t, w.post(task{run: func(*replica.Set) {}}), "the worker still accepts tasks")
	})
}
