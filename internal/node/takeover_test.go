package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/slow"
)

// The transfers of one worker take 10 ticks here, twice the delay of a takeover.
func TestTakeoversDoNotBypassThePacedHandoverOfIdleGroups(t *testing.T) {
	slow.SkipIfShort(t)
	if isRaceBuild {
		t.Skip("2,560 groups take about 50 s with the race detector")
	}
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		const groupCount = 2560
		for range groupCount {
			c.createGroup()
		}
		time.Sleep(3 * time.Second)
		impaired := c.nodes[0]
		c.network.SetHostDelay(impaired.options.Address, 100*time.Millisecond)
		time.Sleep(6 * time.Second)
		require.Zero(t, impaired.GetStatus().LeaderCount)
		require.EqualValues(t, groupCount, c.nodes[1].transferCount.Load()+c.nodes[2].transferCount.Load())
	}, func(n *testNode) { n.options.WorkerCount = 1 })
}
