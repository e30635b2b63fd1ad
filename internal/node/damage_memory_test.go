package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestKnownDamageOutlastsARestart(t *testing.T) {
	runDamageTest(t, func(t *testing.T, c *testCluster) {
		inline, records := c.createAppliedGroup(10)
		sideloaded, data := createGroupWithPayload(c)
		damaged := c.nodes[0]
		countDamagedGroups := func() (count int) {
			summaries, err := damaged.ListReplicas(t.Context())
			require.NoError(t, err)
			for _, summary := range summaries {
				count += int(min(summary.DamagedFileCount, 1))
			}
			return count
		}
		c.nodes[1].stop()
		c.nodes[2].stop()
		damaged.damageEntries(records[3])
		damaged.flipBit(data)
		require.EqualValues(t, 2, inline.countDamagedEntries(damaged)+sideloaded.countDamagedEntries(damaged))
		for range 2 {
			time.Sleep(2 * time.Second)
			damaged.restart()
			require.Equal(t, 2, countDamagedGroups())
		}
		c.nodes[1].start()
		c.nodes[2].start()
		waitUntil(t, "the damage is repaired", func() bool { return countDamagedGroups() == 0 })
		require.Zero(t, inline.countDamagedEntries(damaged)+sideloaded.countDamagedEntries(damaged))
	})
}
