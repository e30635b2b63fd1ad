package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
)

func TestRebuildPassesASideFileWithoutAnIntactCopy(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, data := createGroupWithPayload(c)
		learner := c.nodes[2]
		learner.replaceDisk()
		for _, n := range c.nodes[:2] {
			n.flipBit(data)
		}
		g.addLearner(learner)
		time.Sleep(time.Minute)
		for range 2 {
			require.EqualValues(t, 2, g.getSummary(learner).NextOffset)
			_, err := g.readRecord(learner, 1, api.Consistency_CONSISTENCY_FOLLOWER)
			require.NoError(t, err)
			_, err = g.readRecord(learner, 0, api.Consistency_CONSISTENCY_FOLLOWER)
			require.Equal(t, api.Code_CODE_DAMAGED, api.GetCode(err), "%v", err)
			check, err := learner.CheckReplica(t.Context(), g.id, 0, 0)
			require.NoError(t, err)
			require.EqualValues(t, 1, check.DanglingCount)
			require.Len(t, check.Errors, 1)
			learner.stopOnCrashImage()
			learner.start()
			time.Sleep(15 * time.Second)
		}
		c.nodes[1].writeFile("side/"+c.nodes[1].listSideFiles()[0], 0, data)
		for _, n := range c.nodes {
			waitUntil(t, "the file is repaired", func() bool { return len(n.files.ListDamaged()) == 0 && n.hasIntactSideFile(data) })
		}
		g.requireRecordsOnAll(0, data)
		c.requireCleanStop()
	})
}

func TestLaggingVoterPassesASideFileWhoseIntactCopyIsUnreachable(t *testing.T) {
	t.Parallel()
	for _, isTruncated := range []bool{false, true} {
		runCluster(t, func(t *testing.T, c *testCluster) {
			g, holder, lagging, data := c.createGroup(), c.nodes[1], c.nodes[2], generateData(1, payloadBytes)
			lagging.stop()
			g.appendRecords(data)
			g.waitUntilCaughtUp(holder)
			holder.stop()
			c.nodes[0].flipBit(data)
			lagging.start()
			time.Sleep(20 * time.Second)
			require.Len(t, lagging.files.ListDamaged(), 1)
			g.appendRecords([]byte("next"))
			if isTruncated {
				g.truncateBefore(1)
			}
			holder.start()
			waitUntil(t, "no file is damaged", func() bool { return len(lagging.files.ListDamaged())+len(c.nodes[0].files.ListDamaged()) == 0 })
			if isTruncated {
				c.waitForSideFiles(0)
			} else {
				g.requireRecordsOnAll(0, data, []byte("next"))
			}
			c.requireCleanStop()
		})
	}
}

func TestRecoveredGroupGrowsOnlyWithIntactSideFiles(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, data := createGroupWithPayload(c)
		survivor, learner := c.nodes[0], c.nodes[1]
		clone, _, err := g.cloneReplica(survivor)
		require.NoError(t, err)
		survivor.flipBit(data) // The clone's file is a hard link.
		clone.addLearner(learner)
		time.Sleep(time.Minute)
		require.Zero(t, clone.getSummary(learner).NextOffset)
		require.Empty(t, learner.files.ListDamaged())
	})
}
