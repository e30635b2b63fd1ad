package node

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestKeysAreFoundThroughTheFilterOfEachLeader(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		// Each leader builds its filter after 10,000 new keys, and gets the others during or after the build.
		const keyCount = 12_000
		g := c.createGroup()
		first := g.getLeader()
		require.Zero(t, g.appendKeys(0, keyCount))
		synctest.Wait()
		require.False(t, first.store.ClaimKeyFilterBuild(), "the leader has started the build")
		g.moveLeader(c.listOthers(first)[0])
		require.Zero(t, g.appendKeys(keyCount, keyCount))
		require.EqualValues(t, 2*keyCount, g.appendKeys(0, 2*keyCount))
		g.moveLeader(first)
		require.EqualValues(t, 2*keyCount, g.appendKeys(0, 2*keyCount), "with the keys that it applied as a follower")
	})
}
