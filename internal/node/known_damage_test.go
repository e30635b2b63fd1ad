package node

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/storage/identity"
	"github.com/milvale/sidelog/internal/testing/knownbug"
	"github.com/milvale/sidelog/internal/testing/slow"
)

func TestRebuildPassesARecordWithoutAnIntactCopy(t *testing.T) {
	slow.SkipIfShort(t)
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
	slow.SkipIfShort(t)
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

func TestTwoAlteredBytesOfThePayloadInfoLoseNoStore(t *testing.T) {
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

// The followers start on the same bytes whether they have never stored the last entry, or have acknowledged it and were rolled back.
func TestRebootedGroupElectsWithoutTheOnlyCopyOfItsLastSideFile(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, records := c.createAppliedGroup(1)
		leader, followers := c.nodes[0], c.nodes[1:]
		upload := stageUpload(t, leader, &api.UploadHeader{GroupId: g.id}, generateData(1, payloadBytes))
		time.Sleep(time.Second)
		for _, n := range followers {
			n.setFaults(faultfs.Faults{Rules: []faultfs.Rule{{Operations: []faultfs.Operation{faultfs.OperationRename}, Delay: 2 * time.Second}}})
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := upload.Commit(ctx, nil)
		require.Error(t, err)
		upload.Close()
		images := []vfs.FS{followers[0].takeCrashImage(1), followers[1].takeCrashImage(1)}
		c.stopNodes()
		followers[0].baseFS, followers[1].baseFS = images[0], images[1]
		require.Equal(t, 1, leader.removeSideFiles(".payload"))
		for _, n := range c.nodes {
			n.startAfterReboot()
		}
		time.Sleep(time.Minute)
		var violation error
		if g.getSummary(followers[0]).LeaderStoreId == 0 {
			violation = errors.New("the group has no leader, although two voters have all acknowledged records")
		}

		// The operator states that the followers' directories are current.
		for _, n := range followers {
			require.NoError(t, n.directory.UpdateRecord(func(r *identity.Record) { r.MayBeOutdated = false }))
			n.restart()
		}
		g.appendRecords([]byte("next"))
		g.requireRecordsOnAll(0, records[0], []byte("next"))
		knownbug.ExpectFailure(t, "After a reboot, an unacknowledged entry without an intact copy can leave its group without a leader", violation)
	})
}
