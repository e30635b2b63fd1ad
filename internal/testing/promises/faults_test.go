package promises

import (
	"fmt"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/devcluster"
	"github.com/milvale/sidelog/internal/testing/devcluster/devtest"
	"github.com/milvale/sidelog/internal/testing/faultfs"
)

// A fault takes the nodes in a random order, and returns with all of them running.
type fault struct {
	name   string
	inject func(*actor, []*devcluster.Node)
}

var allFaults = []fault{
	{"kill", (*actor).killNode},
	{"pause", (*actor).pauseNode},
	{"power loss of a minority", func(a *actor, nodes []*devcluster.Node) { a.cutPower(nodes[:len(nodes)/2]) }},
	{"power loss of all but one", func(a *actor, nodes []*devcluster.Node) { a.cutPower(nodes[1:]) }},
	{"power loss of all", (*actor).cutPower},
	{"wipe", (*actor).wipeNode},
	{"restore", func(a *actor, nodes []*devcluster.Node) { a.restoreCopy(nodes, devcluster.RestoreByRename) }},
	{"full disks", (*actor).fillDisks},
}

// crashFaults are the kill, the pause and the power losses.
var crashFaults = allFaults[:5]

// injectFaults runs every fault once in each round, until duration has passed.
func (a *actor) injectFaults(faults []fault, duration time.Duration) {
	for startTime := time.Now(); time.Since(startTime) < duration; {
		for _, index := range a.random.Perm(len(faults)) {
			nodes := slices.Clone(a.cluster.Nodes)
			a.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
			a.t.Logf("%d ns, at %s: %s, starting with node %d", a.advanceClock(), time.Now().Format(time.StampMicro), faults[index].name, nodes[0].Index)
			faults[index].inject(a, nodes)
			a.countEvent("fault: " + faults[index].name)
			a.runLoad(2 * time.Second)
		}
	}
}

// runLoad lets the clients work for between half of limit and limit.
func (a *actor) runLoad(limit time.Duration) { time.Sleep(limit/2 + a.chooseDuration(limit/2)) }

func (r *run) setFaults(nodes []*devcluster.Node, faults faultfs.Faults) {
	for _, node := range nodes {
		require.NoError(r.t, node.SetDiskFaults(r.ctx, faults))
	}
}

func (a *actor) killNode(nodes []*devcluster.Node) {
	devtest.KillNodes(a.t, nodes[0])
	a.runLoad(2 * time.Second)
	devtest.StartNodes(a.t, nodes[0])
}

func (a *actor) pauseNode(nodes []*devcluster.Node) {
	require.NoError(a.t, nodes[0].Pause())
	a.runLoad(4 * time.Second)
	require.NoError(a.t, nodes[0].Resume())
}

// cutPower slows the syncs first, so that many writes are unsynced.
func (a *actor) cutPower(nodes []*devcluster.Node) {
	a.setFaults(nodes, faultfs.Faults{Rules: []faultfs.Rule{{Operations: devcluster.SyncOperations, Delay: a.chooseDuration(50 * time.Millisecond)}}})
	a.runLoad(400 * time.Millisecond)
	results := make(chan error)
	for _, node := range nodes {
		go func() { results <- node.PowerLoss(a.ctx) }()
	}
	for range nodes {
		require.NoError(a.t, <-results)
	}
	start := a.advanceClock()
	a.runLoad(time.Second)
	if len(nodes) >= len(a.cluster.Nodes)-1 {
		a.outages = append(a.outages, a.endInterval(start))
	}
	devtest.StartNodes(a.t, nodes...)
}

func (a *actor) wipeNode(nodes []*devcluster.Node) {
	storeID := a.getStoreID(nodes[0])
	devtest.KillNodes(a.t, nodes[0])
	require.NoError(a.t, nodes[0].Wipe())
	devtest.StartNodes(a.t, nodes[0])
	a.waitForReplacement(nodes[0], storeID)
}

// restoreCopy starts an old copy of one node beside a node that missed the later
// writes. With three nodes, they are a majority that lacks acknowledged records.
func (a *actor) restoreCopy(nodes []*devcluster.Node, method devcluster.RestoreMethod) {
	restored, lagging := nodes[0], nodes[1]
	storeID := a.getStoreID(restored)
	devtest.KillNodes(a.t, restored, lagging)
	require.NoError(a.t, restored.SaveCopy())
	devtest.StartNodes(a.t, restored)
	a.runLoad(3 * time.Second)
	devtest.KillNodes(a.t, restored)
	devtest.KillNodes(a.t, nodes[2:]...)
	require.NoError(a.t, restored.RestoreCopy(method))
	devtest.StartNodes(a.t, restored, lagging)
	a.runLoad(3 * time.Second)
	devtest.StartNodes(a.t, nodes[2:]...)
	a.waitForReplacement(restored, storeID)
}

func (a *actor) fillDisks(nodes []*devcluster.Node) {
	a.setFaults(nodes, faultfs.Faults{FreeBytes: new(a.random.Int64N(4 << 20))})
	a.runLoad(3 * time.Second)
	a.setFaults(nodes, faultfs.Faults{})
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
