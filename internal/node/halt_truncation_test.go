package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
)

func TestHaltedReplicaFollowsTheTruncationOfItsGroup(t *testing.T) {
	runDamageTest(t, func(t *testing.T, c *testCluster) {
		g, halted, options := c.createGroup(), c.nodes[2], &api.AppendOptions{IdempotencyKey: "key"}
		halted.HaltReplica(g.id, api.Refusedf(api.Code_CODE_INTERNAL, "test cause"))
		g.appendWithOptions(generateData(1, payloadBytes), options)
		records := g.appendEntries(1, 10)
		time.Sleep(3 * sweepTime)
		g.requireHalted(halted, "test cause")
		g.truncateBefore(5)
		c.waitForSideFiles(0)
		g.requireRecordsOnAll(5, records[4:]...)
		require.Equal(t, g.getSummary(g.getLeader()).InlineBytes, g.getSummary(halted).InlineBytes)
		g.moveLeader(halted)
		require.True(t, g.appendWithOptions(generateData(1, payloadBytes), options).Duplicate)
	})
}
