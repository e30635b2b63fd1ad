package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/health"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/slow"
)

// checkVerdictWithSideWriteFault returns an error if a group that commits counts as unavailable while all side writes get errorName.
func checkVerdictWithSideWriteFault(t *testing.T, c *testCluster, errorName string) error {
	g := c.createGroup()
	leader := g.getLeader()
	for _, n := range c.listOthers(leader) {
		n.setDiskFault(faultfs.OperationWrite, "side/*", errorName)
	}
	require.Error(t, g.tryUpload(leader))
	leader.setDiskFault(faultfs.OperationWrite, "side/*", errorName)
	require.Error(t, g.tryUpload(leader))
	time.Sleep(20 * time.Second)
	g.appendRecords([]byte("inline"))
	if verdict := g.judgeHealth(t); verdict.IsUnavailable() {
		return fmt.Errorf("a group that commits counts as unavailable, with the problems %v", verdict.Problems)
	}
	return nil
}

// judgeHealth returns the verdict on the problems that the leader reports.
func (g testGroup) judgeHealth(t *testing.T) health.Verdict {
	detail, err := g.getLeader().GetDetail(t.Context(), g.id)
	require.NoError(t, err)
	problems := g.getSummary(g.getLeader()).Problems
	return health.Judge(detail.Descriptor, len(detail.Descriptor.Members), true, func(storeID uint64) health.Replica {
		return health.Replica{IsReachable: true, Exists: true, Observed: health.FindProblem(problems, storeID)}
	})
}

func TestMajorityThatLacksAPayloadMakesGroupUnavailable(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		leader := g.getLeader()
		followers := c.listOthers(leader)
		followers[0].setDiskFault(faultfs.OperationWrite, "side/*", "EIO")
		require.NoError(t, g.tryUpload(leader))
		require.NoError(t, followers[1].Close())
		time.Sleep(20 * time.Second)
		require.True(t, g.judgeHealth(t).IsUnavailable())
	})
}

func TestQuotaOnAllNodesLeavesGroupAvailable(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		require.NoError(t, checkVerdictWithSideWriteFault(t, c, "ENOSPC"))
		require.True(t, health.IsFull(c.nodes[0].GetStatus().Space) && health.IsFull(c.nodes[0].GetSpace()), "safe-to-stop would count its voters as healthy")
	})
}

func TestFailedSideWritesOnAllNodesLeaveGroupAvailable(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		require.NoError(t, checkVerdictWithSideWriteFault(t, c, "EIO"))
		require.Zero(t, testGroup{c, c.nextGroupID - 1}.judgeHealth(t).CountHealthy())
	})
}

func TestFollowerWithAStalledReadUsesOtherReplicasEarly(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, records := c.createColdGroup()
		impaired := c.listOthers(g.getLeader())[0]
		impaired.setDiskFault(faultfs.OperationRead, "segment-*", "")
		require.NoError(t, <-g.startRead(impaired, 0, api.Consistency_CONSISTENCY_FOLLOWER))
		for offset := range uint64(8) {
			startTime := time.Now()
			data, err := g.readRecord(impaired, offset, api.Consistency_CONSISTENCY_FOLLOWER)
			require.NoError(t, err)
			require.Equal(t, records[offset], data)
			require.Less(t, time.Since(startTime), time.Second)
		}
	})
}

func TestHungRecordLookupEnds(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, _ := c.createColdGroup()
		impaired := g.getLeader()
		detail, err := impaired.GetDetail(t.Context(), g.id)
		require.NoError(t, err)
		result := make(chan error, 1)
		locateRecord := func() {
			_, _, err := impaired.LocateRecord(t.Context(), &detail, 2)
			result <- err
		}
		impaired.setDiskFault(faultfs.OperationRead, "segment-*", "")
		for _, timeout := range []time.Duration{8 * time.Second, time.Millisecond} {
			go locateRecord()
			requireUnavailableWithin(t, timeout, result)
		}
		impaired.setFaults(faultfs.Faults{})
		time.Sleep(time.Second)
		locateRecord()
		require.NoError(t, <-result)
	})
}

func TestManyLeadersOverQuotaHandOver(t *testing.T) {
	slow.SkipIfShort(t)
	runClusterOfSize(t, 5, func(t *testing.T, c *testCluster) {
		for _, impaired := range c.nodes[:3] {
			g := c.createGroupOn([]*testNode{impaired, c.nodes[3], c.nodes[4]})
			impaired.setDiskFault(faultfs.OperationWrite, "side/*", "ENOSPC")
			require.Error(t, g.tryUpload(impaired))
			time.Sleep(10 * time.Second)
			waitUntil(t, "an upload passes", func() bool { return g.tryUpload(g.getLeader()) == nil })
		}
	})
}
