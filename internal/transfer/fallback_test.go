package transfer

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSlowFollowerReplacesOneThatRefuses(t *testing.T) {
	runOnMemnet(t, 3, map[uint64]int64{2: 20 * mib}, func(t *testing.T, c *testCluster) {
		leader, request := c.nodes[1], c.buildRequest(1, 1, make([]byte, largeBytes))
		leader.excludeFollower(3)
		first := leader.mustStage(t, request)
		require.Equal(t, []uint64{3}, first.Stores())

		request.Source = nil
		require.True(t, leader.IsFollowerSlow(3))
		second := leader.mustStage(t, request)
		require.Equal(t, []uint64{3}, second.Stores())
		first.Abort()
		second.Abort()
		c.requireNothingLeft(t)
	})
}
