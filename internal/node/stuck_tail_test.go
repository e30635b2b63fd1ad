package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/storage/faultfs"
)

func (g testGroup) watchFirstOffset(n *testNode) <-chan error {
	result := make(chan error, 1)
	n.Watch(replica.Target{GroupID: g.id}, 0, func(err error) { result <- err })
	return result
}

func TestFollowerThatIsAlreadyStuckFailsANewWatcher(t *testing.T) {
	t.Parallel()
	// The delays cover the period of the leader's heartbeats.
	for _, delay := range []time.Duration{3 * time.Second, 6 * time.Second, 9 * time.Second, 12 * time.Second} {
		runCluster(t, func(t *testing.T, c *testCluster) {
			g, follower := c.createGroup(), c.nodes[2]
			defer stallSideFiles(follower, faultfs.OperationWrite)()
			g.appendRecords(generateData(1, 1<<20), []byte("last"))
			time.Sleep(delay)
			requireUnavailableWithin(t, 5500*time.Millisecond, g.watchFirstOffset(follower))
		})
	}
}

func TestFollowerThatAcceptsNoConnectionFailsItsWatchers(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, follower := c.createGroup(), c.nodes[2]
		result := g.watchFirstOffset(follower)
		time.Sleep(sweepTime)
		require.Empty(t, result)
		require.NoError(t, follower.listener.Close())
		c.network.ResetHost(follower.options.Address)
		requireUnavailableWithin(t, 5*time.Second, result)
		time.Sleep(time.Second)
		requireUnavailableWithin(t, time.Second, g.watchFirstOffset(follower))
	})
}
