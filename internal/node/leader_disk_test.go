package node

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/slow"
)

// setDiskFault makes operation fail with errorName, or hang if that is empty.
func (n *testNode) setDiskFault(operation faultfs.Operation, pathPattern, errorName string) {
	n.setFaults(faultfs.Faults{Rules: []faultfs.Rule{{Operations: []faultfs.Operation{operation}, PathPattern: pathPattern, Error: faultfs.Errno(errorName), Stall: errorName == ""}}})
}

// createColdGroup returns a group whose first records are only on the disk.
func (c *testCluster) createColdGroup() (testGroup, [][]byte) {
	g, records := c.createGroup(), [][]byte{}
	for seed := range byte(20) {
		records = append(records, generateData(seed, 100_000))
	}
	g.appendRecords(records...)
	time.Sleep(2 * sweepTime)
	return g, records
}

func (g testGroup) tryUpload(n *testNode) error {
	ctx, cancel := context.WithTimeout(g.t.Context(), time.Minute)
	defer cancel()
	_, err := n.AppendFrom(ctx, &api.UploadHeader{GroupId: g.id}, bytes.NewReader(generateData(2, payloadBytes)))
	return err
}

func (g testGroup) startRead(n *testNode, offset uint64, consistency api.Consistency) <-chan error {
	result := make(chan error, 1)
	go func() {
		_, err := g.readRecord(n, offset, consistency)
		result <- err
	}()
	return result
}

func TestLeaderWhoseSideFilesGetNoSpaceHandsOver(t *testing.T) {
	t.Parallel()
	for errorName, operation := range map[string]faultfs.Operation{"ENOSPC": faultfs.OperationWrite, "EIO": faultfs.OperationPreallocate} {
		t.Run(errorName, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				g := c.createGroup()
				impaired := g.getLeader()
				impaired.setDiskFault(operation, "side/*", errorName)
				require.Error(t, g.tryUpload(impaired))
				time.Sleep(5 * time.Second)
				require.NoError(t, g.tryUpload(g.getLeader()))
				impaired.setFaults(faultfs.Faults{})
				waitUntil(t, "the replica is healthy", func() bool { return len(g.getSummary(g.getLeader()).Problems) == 0 })
			})
		})
	}
}

func TestFullDiskIsNoWriteFailure(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		full := g.getLeader()
		full.setFaults(faultfs.Faults{FreeBytes: new(int64(0)), CapacityDirectory: full.options.Directory})
		require.Error(t, g.tryUpload(full))
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			require.False(t, full.payloadsFail.Load())
		}
	})
}

func TestHungReadsOfOneFileOnAllNodesStopNoUpload(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		g.appendRecords(generateData(1, 5<<20))
		time.Sleep(sweepTime)
		for _, n := range c.nodes {
			defer stallSideFiles(n, faultfs.OperationRead)()
			for range 40 {
				g.startRead(n, 0, api.Consistency_CONSISTENCY_FOLLOWER)
			}
		}
		time.Sleep(2 * time.Minute)
		term := g.getSummary(g.getLeader()).Term
		require.NoError(t, g.tryUpload(g.getLeader()))
		time.Sleep(2 * time.Minute)
		require.Equal(t, term, g.getSummary(g.getLeader()).Term, "the leadership must settle")
	})
}

func TestLeaderWhoseSegmentReadsHangAnswersAndHandsOver(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, records := c.createColdGroup()
		impaired := g.getLeader()
		impaired.setDiskFault(faultfs.OperationRead, "segment-*", "")
		result := g.startRead(impaired, 2, api.Consistency_CONSISTENCY_FOLLOWER)
		time.Sleep(7 * time.Second)
		require.Len(t, result, 1, "the read must end")
		require.NoError(t, <-result)
		data, err := g.readRecord(impaired, 3, api.Consistency_CONSISTENCY_FOLLOWER)
		require.NoError(t, err)
		require.Equal(t, records[3], data)
		waitUntil(t, "the leader hands over", func() bool { return g.getLeader() != impaired })
		g.truncateBefore(2)
		impaired.setFaults(faultfs.Faults{})
		waitUntil(t, "the mark ends", func() bool { return !impaired.degradation.GetStatus().IsDegraded() })
		g.requireRecordsOnAll(2, records[2:]...)
	})
}

func TestSegmentReadsThatHangOnAllNodesStopNoAppend(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, _ := c.createColdGroup()
		for _, n := range c.nodes {
			n.setDiskFault(faultfs.OperationRead, "segment-*", "")
		}
		requireUnavailableWithin(t, time.Minute, g.startRead(g.getLeader(), 2, api.Consistency_CONSISTENCY_FOLLOWER))
		time.Sleep(time.Minute)
		term := g.getSummary(g.getLeader()).Term
		time.Sleep(2 * time.Minute)
		require.NoError(t, g.tryUpload(g.getLeader()))
		require.Equal(t, term, g.getSummary(g.getLeader()).Term, "the leadership must settle")
	})
}

func TestLeaderWithUnreadableSegmentsTruncates(t *testing.T) {
	t.Parallel()
	t.Run("EIO", func(t *testing.T) { checkTruncationWithReadFault(t, "EIO") })
	t.Run("Stall", func(t *testing.T) { checkTruncationWithReadFault(t, "") })
}

func checkTruncationWithReadFault(t *testing.T, errorName string) {
	runDamageTest(t, func(t *testing.T, c *testCluster) {
		g, records := c.createColdGroup()
		impaired := g.getLeader()
		// With one peer the leader cannot become degraded.
		c.listOthers(impaired)[0].stop()
		time.Sleep(sweepTime)
		impaired.setDiskFault(faultfs.OperationRead, "segment-*", errorName)
		g.truncateBefore(2)
		impaired.setFaults(faultfs.Faults{})
		c.listOthers(impaired)[0].start()
		g.requireRecordsOnAll(2, records[2:]...)
	})
}

func TestRetentionContinuesIfTheLeadersSegmentsAreUnreadable(t *testing.T) {
	runDamageTest(t, func(t *testing.T, c *testCluster) {
		g, _ := c.createColdGroup()
		g.getLeader().setDiskFault(faultfs.OperationRead, "segment-*", "EIO")
		g.setRetention(&api.Retention{MaxBytes: 1_500_000, DropOldest: true})
		waitUntil(t, "retention truncates", func() bool { return g.getFirstOffset() == 5 })
	})
}

func TestRepairedDamageDegradesNoNode(t *testing.T) {
	runDamageTest(t, func(t *testing.T, c *testCluster) {
		g, records := c.createColdGroup()
		leader := g.getLeader()
		leader.damageEntries(records[2][:64])
		g.requireRecords(leader, 0, records...)
		time.Sleep(sweepTime)
		require.Positive(t, leader.entryRepairer.repairedCount.Load())
		require.False(t, slices.ContainsFunc(c.nodes, func(n *testNode) bool { return n.degradation.GetStatus().IsDegraded() }))
	})
}
