package promises

import (
	"fmt"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// A fault takes the nodes in a random order, and returns with all of them running.
type fault struct {
	name   string
	inject func(*testClient, []*devcluster.Node)
}

var allFaults = []fault{
	{"kill", (*testClient).killNode},
	{"pause", (*testClient).pauseNode},
	{"power loss of a minority", func(c *testClient, nodes []*devcluster.Node) { c.cutPower(nodes[:len(nodes)/2]) }},
	{"power loss of all but one", func(c *testClient, nodes []*devcluster.Node) { c.cutPower(nodes[1:]) }},
	{"power loss of all", (*testClient).cutPower},
	{"wipe", (*testClient).wipeNode},
	{"restore", func(c *testClient, nodes []*devcluster.Node) { c.restoreCopy(nodes, devcluster.RestoreByRename) }},
	{"full disks", (*testClient).fillDisks},
}

// crashFaults are the kill, the pause and the power losses.
var crashFaults = allFaults[:5]

// injectFaults runs every fault once in each round, until duration has passed.
func (c *testClient) injectFaults(faults []fault, duration time.Duration) {
	for startTime := time.Now(); time.Since(startTime) < duration; {
		for _, index := range c.random.Perm(len(faults)) {
			nodes := slices.Clone(c.cluster.Nodes)
			c.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
			c.t.Logf("%d ns, at %s: %s, starting with node %d", c.advanceClock(), time.Now().Format(time.StampMicro), faults[index].name, nodes[0].Index)
			faults[index].inject(c, nodes)
			c.countEvent("fault: " + faults[index].name)
			c.runLoad(2 * time.Second)
		}
	}
}

// runLoad lets the clients work for between half of limit and limit.
func (c *testClient) runLoad(limit time.Duration) { time.Sleep(limit/2 + c.chooseDuration(limit/2)) }

func (r *run) setFaults(nodes []*devcluster.Node, faults faultfs.Faults) {
	for _, node := range nodes {
		require.NoError(r.t, node.SetDiskFaults(r.ctx, faults))
	}
}

func (c *testClient) killNode(nodes []*devcluster.Node) {
	devtest.KillNodes(c.t, nodes[0])
	c.runLoad(2 * time.Second)
	devtest.StartNodes(c.t, nodes[0])
}

func (c *testClient) pauseNode(nodes []*devcluster.Node) {
	require.NoError(c.t, nodes[0].Pause())
	c.runLoad(4 * time.Second)
	require.NoError(c.t, nodes[0].Resume())
}

// cutPower slows the syncs first, so that many writes are unsynced.
func (c *testClient) cutPower(nodes []*devcluster.Node) {
	c.setFaults(nodes, faultfs.Faults{Rules: []faultfs.Rule{{Operations: devcluster.SyncOperations, Delay: c.chooseDuration(50 * time.Millisecond)}}})
	c.runLoad(400 * time.Millisecond)
	results := make(chan error)
	for _, node := range nodes {
		go func() { results <- node.PowerLoss(c.ctx) }()
	}
	for range nodes {
		require.NoError(c.t, <-results)
	}
	start := c.advanceClock()
	c.runLoad(time.Second)
	if len(nodes) >= len(c.cluster.Nodes)-1 {
		c.outages = append(c.outages, c.endInterval(start))
	}
	devtest.StartNodes(c.t, nodes...)
}

func (c *testClient) wipeNode(nodes []*devcluster.Node) {
	storeID := c.getStoreID(nodes[0])
	devtest.KillNodes(c.t, nodes[0])
	require.NoError(c.t, nodes[0].Wipe())
	devtest.StartNodes(c.t, nodes[0])
	c.waitForReplacement(nodes[0], storeID)
}

// restoreCopy starts an old copy of one node beside a node that missed the later
// writes. With three nodes, they are a majority that lacks acknowledged records.
func (c *testClient) restoreCopy(nodes []*devcluster.Node, method devcluster.RestoreMethod) {
	restored, lagging := nodes[0], nodes[1]
	storeID := c.getStoreID(restored)
	devtest.KillNodes(c.t, restored, lagging)
	require.NoError(c.t, restored.SaveCopy())
	devtest.StartNodes(c.t, restored)
	c.runLoad(3 * time.Second)
	devtest.KillNodes(c.t, restored)
	devtest.KillNodes(c.t, nodes[2:]...)
	require.NoError(c.t, restored.RestoreCopy(method))
	devtest.StartNodes(c.t, restored, lagging)
	c.runLoad(3 * time.Second)
	devtest.StartNodes(c.t, nodes[2:]...)
	c.waitForReplacement(restored, storeID)
}

func (c *testClient) fillDisks(nodes []*devcluster.Node) {
	c.setFaults(nodes, faultfs.Faults{FreeBytes: new(c.random.Int64N(4 << 20))})
	c.runLoad(3 * time.Second)
	c.setFaults(nodes, faultfs.Faults{})
}

func (r *run) getStoreID(node *devcluster.Node) uint64 {
	status, err := r.client.GetNodeStatus(r.ctx, node.Address)
	require.NoError(r.t, err)
	return status.StoreId
}

// waitForReplacement keeps the next fault from taking a second disk of any group.
func (r *run) waitForReplacement(node *devcluster.Node, lostStoreID uint64) {
	r.waitUntil("the lost store is replaced", func() error {
		if r.getStoreID(node) == lostStoreID {
			return fmt.Errorf("node %d still has store ID %x", node.Index, lostStoreID)
		}
		return r.verifyCluster()
	})
}

func (r *run) verifyCluster() error {
	status, err := r.client.GetClusterStatus(r.ctx)
	if err != nil || status.UnderReplicatedGroupCount > 0 {
		return fmt.Errorf("%d groups are under-replicated, status error: %w", status.GetUnderReplicatedGroupCount(), err)
	}
	report, err := r.client.Verify(r.ctx, "")
	if err != nil || report.ErrorCount > 0 || report.UnreachableReplicaCount > 0 {
		return fmt.Errorf("verify reported %q, error: %w", report.GetErrors(), err)
	}
	return nil
}
