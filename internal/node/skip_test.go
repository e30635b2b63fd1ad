package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
)

func (g testGroup) trySkip(toOffset uint64) error {
	_, err := g.getLeader().Execute(g.t.Context(), &api.CommandRequest{GroupId: g.id, Command: &api.CommandRequest_Skip{Skip: &api.Skip{ToOffset: toOffset}}})
	return err
}

func TestSkipReachesEveryReplicaAndSurvivesRestart(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		const toOffset = 1 << 40
		g, record := c.createGroup(), generateData(1, 100)
		g.appendRecords(record)
		requireCode(t, api.Code_CODE_CONFLICT, g.trySkip(toOffset))
		g.truncateBefore(1)
		requireCode(t, api.Code_CODE_INVALID_ARGUMENT, g.trySkip(api.MaxSkipOffset+1))

		follower := c.listOthers(g.getLeader())[0]
		follower.stop()
		require.NoError(t, g.trySkip(toOffset))
		require.EqualValues(t, toOffset, g.appendWithOptions(record, nil).Offset)
		require.NoError(t, g.trySkip(toOffset), "a repeated skip changes nothing")
		follower.start()
		g.requireRecordsOnAll(toOffset, record)

		c.stopNodes()
		c.startNodes()
		g.requireRecordsOnAll(toOffset, record)
		_, err := g.readRecord(g.getLeader(), toOffset-1, api.Consistency_CONSISTENCY_LEADER)
		requireCode(t, api.Code_CODE_TRUNCATED, err)
		g.truncateBefore(toOffset + 1)
		g.executeCommand(&api.CommandRequest{Command: &api.CommandRequest_Seal{Seal: &api.Seal{}}})
		requireCode(t, api.Code_CODE_SEALED, g.trySkip(2*toOffset))
		c.requireCleanStop()
	})
}
