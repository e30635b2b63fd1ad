package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/disk"
	"github.com/milvale/sidelog/internal/storage/faultfs"
)

func TestRefusedCloneWritesNoEntryToAFullDisk(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, n := c.createGroup(), c.nodes[0]
		g.appendRecords(repeatRecord(25, 200<<10)...)
		time.Sleep(sweepTime)
		n.setFaults(faultfs.Faults{FreeBytes: new(int64(0))})
		waitUntil(t, "the node refuses writes", func() bool { return n.GetStatus().Space == "exhausted" })
		usedBytes := n.store.GetDiskUsageBytes()
		_, _, err := g.cloneReplica(n)
		requireCode(t, api.Code_CODE_DISK_FULL, err)
		time.Sleep(100 * time.Millisecond)
		require.Less(t, n.store.GetDiskUsageBytes(), usedBytes+1<<20)
	})
}

func TestRecoveredGroupIsTruncatedWithoutRoomForItsThirdVoter(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, _ := createGroupWithPayload(c)
		survivor, full := c.nodes[0], c.nodes[2]
		clone, _, err := g.cloneReplica(survivor)
		require.NoError(t, err)
		changeMembership := func(kind pb.MembershipChange_Kind, n *testNode) error {
			change := &pb.MembershipChange{Kind: kind, StoreId: n.StoreID(), DescriptorIndex: clone.getSummary(survivor).Group.Index}
			_, err := clone.getLeader().ChangeMembership(t.Context(), clone.id, change)
			return err
		}
		// Other groups leave the node more free bytes than the payload has, but less than the reserve of a catch-up.
		otherBytes := full.files.GetSpace().AvailableBytes - 2*disk.ComputeUnitBytes(full.options.MaxDiskBytes, 0)
		full.files.GetAccount().AddSideBytes(otherBytes)
		for _, n := range c.nodes[1:] {
			require.NoError(t, changeMembership(pb.MembershipChange_KIND_ADD_LEARNER, n))
		}
		time.Sleep(time.Minute)
		require.NoError(t, changeMembership(pb.MembershipChange_KIND_PROMOTE, c.nodes[1]))
		require.Error(t, changeMembership(pb.MembershipChange_KIND_PROMOTE, full))
		require.NoError(t, clone.tryTruncation(1))
		clone.waitUntilCaughtUp(full)
		waitUntil(t, "the full node is promoted", func() bool { return changeMembership(pb.MembershipChange_KIND_PROMOTE, full) == nil })
	}, func(n *testNode) { n.options.MaxDiskBytes = 64 << 20 })
}
