package node

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// failSegmentsWithEMFILE fails reads, because a cached handle needs no open.
func (n *testNode) failSegmentsWithEMFILE() {
	n.setDiskFault(faultfs.OperationRead, "segment-*", "EMFILE")
}

func TestDescriptorLimitFailsChecksAndRecoveries(t *testing.T) {
	runDamageTest(t, func(t *testing.T, c *testCluster) {
		g, records := c.createColdGroup()
		impaired := g.getLeader()
		for _, other := range c.listOthers(impaired) {
			other.stop()
		}
		impaired.failSegmentsWithEMFILE()
		_, err := impaired.CheckReplica(t.Context(), g.id, 0, 0)
		assert.ErrorContains(t, err, "too many open files", "check")
		_, err = impaired.CloneReplica(t.Context(), &pb.CloneRequest{SourceGroupId: g.id, FillLost: true})
		assert.ErrorContains(t, err, "too many open files", "recovery")
		_, err = g.readRecord(impaired, 0, api.Consistency_CONSISTENCY_FOLLOWER)
		assert.Equal(t, api.Code_CODE_UNAVAILABLE, api.GetCode(err), err)
		require.Zero(t, impaired.GetStatus().DamagedEntryCount)
		impaired.setFaults(faultfs.Faults{})
		for _, other := range c.listOthers(impaired) {
			other.start()
		}
		g.requireRecordsOnAll(0, records...)
	})
}

func TestDescriptorLimitIsNotSideFileDamage(t *testing.T) {
	runDamageTest(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		impaired := g.getLeader()
		require.NoError(t, g.tryUpload(impaired))
		time.Sleep(2 * sweepTime)
		impaired.setDiskFault(faultfs.OperationOpen, "side/*", "EMFILE")
		_, err := impaired.CheckReplica(t.Context(), g.id, 0, 0)
		impaired.setFaults(faultfs.Faults{})
		require.ErrorContains(t, err, "too many open files")
	})
}

func TestCatchUpContinuesAfterDescriptorLimit(t *testing.T) {
	runDamageTest(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		impaired := g.getLeader()
		followers := c.listOthers(impaired)
		followers[0].stop()
		var records [][]byte
		for seed := range byte(20) {
			records = append(records, generateData(seed, 100_000))
		}
		g.appendRecords(records...)
		followers[1].stop()
		impaired.restart()
		time.Sleep(2 * sweepTime)
		impaired.failSegmentsWithEMFILE()
		followers[0].start()
		waitUntil(t, "a read of the catch-up fails", func() bool { return !impaired.damagedEntries.isEmpty() })
		time.Sleep(maxRepairDelay)
		require.Zero(t, impaired.GetStatus().DamagedEntryCount)
		impaired.setFaults(faultfs.Faults{})
		g.requireRecords(followers[0], 0, records...)
		waitUntil(t, "the entry is read again", impaired.damagedEntries.isEmpty)
		followers[1].start()
	})
}

func TestDamageBehindADescriptorLimitIsRepaired(t *testing.T) {
	runDamageTest(t, func(t *testing.T, c *testCluster) {
		g, records := c.createAppliedGroup(3)
		impaired := g.getLeader()
		impaired.damageEntries(records[2])
		impaired.failSegmentsWithEMFILE()
		index := g.getSummary(impaired).LastIndex
		workerHost{&worker{node: impaired.Node}}.ReportDamagedEntry(&logstore.DamagedEntryError{GroupID: g.id, Index: index, Cause: syscall.EMFILE})
		c.network.Partition("node0", "node1")
		c.network.Partition("node0", "node2")
		c.network.Partition("node1", "node2")
		time.Sleep(maxRepairDelay)
		require.Zero(t, impaired.GetStatus().DamagedEntryCount)
		impaired.setFaults(faultfs.Faults{})
		waitUntil(t, "the damage is counted", func() bool { return impaired.GetStatus().DamagedEntryCount == 1 })
		c.network.Heal()
		impaired.waitForRepairs(1)
	})
}
