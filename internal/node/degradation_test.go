package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/slow"
)

func newSlowDiskFaults(syncDelay time.Duration) faultfs.Faults {
	return faultfs.Faults{Rules: []faultfs.Rule{{Operations: []faultfs.Operation{faultfs.OperationSync}, Delay: syncDelay}}}
}

// interruptLinks isolates n for downtime in each of count periods.
func (c *testCluster) interruptLinks(n *testNode, downtime, period time.Duration, count int) {
	for range count {
		c.isolateNode(n)
		time.Sleep(downtime)
		c.network.Heal()
		time.Sleep(period - downtime)
	}
}

// appendFor ignores the errors of appends that meet a handover.
func (g testGroup) appendFor(duration time.Duration, data []byte) {
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(duration / 25) {
		_, _ = g.tryAppend(data, nil)
	}
}

func TestDegradedNodeHandsOverAndReturns(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	const reactionTime = 4 * time.Second
	for name, test := range map[string]struct {
		// runFault returns when node 0 must have handed over.
		runFault       func(testGroup, *testNode)
		expectedReason string
	}{
		"delay": {func(g testGroup, n *testNode) {
			g.network.SetHostDelay(n.options.Address, 100*time.Millisecond)
			time.Sleep(reactionTime)
		}, "delay: added ping delay of 100 ms (other nodes: 0 ms), observed by 2 of 2 peers"},
		"thin link": {func(g testGroup, n *testNode) {
			g.network.SetBandwidth(n.options.Address, 1<<10)
			time.Sleep(2 * reactionTime)
		}, "added ping delay"},
		"stalls": {func(g testGroup, n *testNode) {
			g.interruptLinks(n, 700*time.Millisecond, 750*time.Millisecond, 6)
		}, "added ping delay"},
		"flapping": {func(g testGroup, n *testNode) {
			g.interruptLinks(n, 4*time.Second, 8*time.Second, 2)
		}, "2 outages"},
		"slow disk": {func(g testGroup, n *testNode) {
			n.setFaults(newSlowDiskFaults(100 * time.Millisecond))
			g.appendFor(reactionTime, []byte("record"))
		}, "slow-disk: commit latency"},
		"full disk": {func(_ testGroup, n *testNode) {
			n.setFaults(faultfs.Faults{FreeBytes: new(int64(64 << 20))})
			time.Sleep(reactionTime)
		}, "no disk space for payloads"},
		"unwritable side files": {func(g testGroup, n *testNode) {
			n.setFaults(faultfs.Faults{Rules: []faultfs.Rule{{Operations: []faultfs.Operation{faultfs.OperationCreate}, PathPattern: "side/*", Error: faultfs.EIO}}})
			_, err := g.tryAppend(generateData(1, payloadBytes), nil)
			require.Error(g.t, err)
			time.Sleep(reactionTime)
		}, "writes of side files fail"},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				g, impaired := c.createGroup(), c.nodes[0]
				time.Sleep(3 * time.Second)
				test.runFault(g, impaired)
				status := impaired.GetStatus()
				require.Contains(t, status.DegradedReason, test.expectedReason)
				require.Zero(t, status.LeaderCount)

				impaired.setFaults(faultfs.Faults{})
				c.network.SetHostDelay(impaired.options.Address, 0)
				c.network.SetBandwidth(impaired.options.Address, 0)
				time.Sleep(20 * time.Second)
				leader := g.getLeader()
				require.ErrorContains(t, leader.TransferLeader(t.Context(), g.id, impaired.StoreID()), "is degraded")
				g.moveLeader(impaired)
				require.Empty(t, impaired.GetStatus().DegradedReason)
				require.EqualValues(t, 1, leader.GetStatus().ElectionCount)
				for _, n := range c.listOthers(impaired) {
					require.Zero(t, n.GetStatus().DegradationCount)
				}
			})
		})
	}
}

func TestDegradedNodeStillFormsAQuorum(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, impaired, data := c.createGroup(), c.nodes[0], generateData(1, payloadBytes)
		time.Sleep(time.Second)
		c.network.SetHostDelay(impaired.options.Address, 100*time.Millisecond)
		waitUntil(t, "the degraded node hands over", func() bool { return g.getLeader() != impaired })
		g.getLeader().stop()
		g.appendRecords([]byte("small"), data)
		require.NotSame(t, impaired, g.getLeader())
		require.NotEmpty(t, impaired.GetStatus().DegradedReason)
		g.requireRecords(impaired, 0, []byte("small"), data)
	})
}

func TestBusiestGroupIsHandedOverFirst(t *testing.T) {
	t.Parallel()
	const groupCount = 600
	runCluster(t, func(t *testing.T, c *testCluster) {
		impaired := c.nodes[0]
		var descriptors []*pb.Descriptor
		var groupIDs []uint64
		for groupID := uint64(2); len(groupIDs) < groupCount; groupID++ {
			groupIDs = append(groupIDs, groupID)
			descriptors = append(descriptors, catalog.NewDescriptor(groupID, api.FormatID(groupID), []uint64{impaired.StoreID(), c.nodes[1].StoreID(), c.nodes[2].StoreID()}))
		}
		for _, n := range c.nodes {
			require.NoError(t, n.CreateReplicas(t.Context(), descriptors))
		}
		impaired.Campaign(groupIDs)
		waitUntil(t, "node 0 leads every group", func() bool { return impaired.GetStatus().LeaderCount == groupCount })
		busiest := testGroup{c, groupIDs[groupCount-1]}
		busiest.appendFor(time.Second, []byte("record"))

		c.network.SetHostDelay(impaired.options.Address, 40*time.Millisecond)
		waitUntil(t, "the handover starts", func() bool { return impaired.GetStatus().LeaderCount < groupCount })
		time.Sleep(time.Millisecond)
		summary, err := impaired.GetReplica(t.Context(), busiest.id)
		require.NoError(t, err)
		require.NotEqual(t, impaired.StoreID(), summary.LeaderStoreId)
		require.Positive(t, impaired.GetStatus().LeaderCount)
		time.Sleep(time.Second)
		require.Zero(t, impaired.GetStatus().LeaderCount)
	}, func(n *testNode) { n.options.WorkerCount = 1 })
}
