package node

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/knownbug"
)

func TestRebuildPassesARecordWithoutAnIntactCopy(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, records := c.createAppliedGroup(3)
		learner := c.nodes[2]
		learner.replaceDisk()
		for _, n := range c.nodes[:2] {
			n.damageEntries(records[1])
		}
		g.addLearner(learner)
		time.Sleep(5 * time.Minute)
		var violation error
		if nextOffset := g.getSummary(learner).NextOffset; nextOffset < 3 {
			violation = fmt.Errorf("the new replica ends at offset %d, so the intact record 2 has no third copy", nextOffset)
		}
		knownbug.ExpectFailure(t, "A record without an intact copy stops new replicas", violation)
	})
}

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
		var violation error
		if nextOffset := g.getSummary(learner).NextOffset; nextOffset < 2 {
			violation = fmt.Errorf("the new replica ends at offset %d, so the intact record 1 has no third copy", nextOffset)
		}
		knownbug.ExpectFailure(t, "A record without an intact copy stops new replicas", violation)
	})
}

func TestTwoAlteredBytesOfTheManifestLoseNoStore(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.createAppliedGroup(3)
		n, random := c.nodes[2], rand.New(rand.NewPCG(1, 2))
		require.NoError(t, n.store.Compact(n.ctx))
		n.stop()
		for range 2 {
			n.flipBitInEachFile("MANIFEST-*", random)
		}
		n.start()
		var violation error
		if len(n.FormerStoreIDs()) > 0 {
			violation = fmt.Errorf("store %x is lost, although all of its records are intact", n.FormerStoreIDs()[0])
		}
		knownbug.ExpectFailure(t, "Some local damage loses a node's whole store", violation)
	})
}
