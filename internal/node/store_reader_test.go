package node

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
)

// Virtual time stops if Close waits for the read on a mutex.
func TestCloseWaitsForRunningReadAndRefusesLaterOnes(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		n := c.nodes[0]
		var hasFinished atomic.Bool
		go func() {
			_ = n.reader.readStore(func() error {
				time.Sleep(time.Minute)
				hasFinished.Store(true)
				return nil
			})
		}()
		synctest.Wait()
		n.stop()
		require.True(t, hasFinished.Load())
		requireCode(t, api.Code_CODE_UNAVAILABLE, n.reader.readStore(func() error { return nil }))
	})
}
