package promises

import (
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/devcluster"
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
	{"restore", (*actor).restoreNode},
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

func (r *run) startNodes(nodes ...*devcluster.Node) {
	for _, node := range nodes {
		require.NoError(r.t, node.StartProcess())
	}
	for _, node := range nodes {
		require.NoError(r.t, node.WaitUntilReady(r.ctx))
	}
}

func (r *run) killNodes(nodes ...*devcluster.Node) {
	for _, node := range nodes {
		require.True(r.t, node.IsRunning(), "node %d exited by itself", node.Index)
		require.NoError(r.t, node.Kill())
	}
}

func (r *run) setFaults(nodes []*devcluster.Node, faults faultfs.Faults) {
	for _, node := range nodes {
		require.NoError(r.t, faultfs.NewControl(node.Address).SetFaults(r.ctx, faults))
	}
}

func (a *actor) killNode(nodes []*devcluster.Node) {
	a.killNodes(nodes[0])
	a.runLoad(2 * time.Second)
	a.startNodes(nodes[0])
}

func (a *actor) pauseNode(nodes []*devcluster.Node) {
	require.NoError(a.t, nodes[0].Pause())
	a.runLoad(4 * time.Second)
	require.NoError(a.t, nodes[0].Resume())
}

// cutPower slows the syncs first, so that many writes are unsynced.
func (a *actor) cutPower(nodes []*devcluster.Node) {
	syncs := []faultfs.Operation{faultfs.OperationSync, faultfs.OperationSyncDirectory}
	a.setFaults(nodes, faultfs.Faults{Rules: []faultfs.Rule{{Operations: syncs, Delay: a.chooseDuration(50 * time.Millisecond)}}})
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
	a.startNodes(nodes...)
}

func (a *actor) wipeNode(nodes []*devcluster.Node) {
	storeID := a.getStoreID(nodes[0])
	a.killNodes(nodes[0])
	require.NoError(a.t, os.RemoveAll(nodes[0].Directory))
	a.startNodes(nodes[0])
	a.waitForReplacement(nodes[0], storeID)
}

// restoreNode starts an old copy of one node beside a node that missed the later
// writes. With three nodes, they are a majority that lacks acknowledged records.
func (a *actor) restoreNode(nodes []*devcluster.Node) {
	a.restoreCopy(nodes, func(source, destination string) {
		require.NoError(a.t, os.RemoveAll(destination))
		require.NoError(a.t, os.Rename(source, destination))
	})
}

func (a *actor) restoreCopy(nodes []*devcluster.Node, restore func(source, destination string)) {
	restored, lagging := nodes[0], nodes[1]
	storeID, copyDirectory := a.getStoreID(restored), restored.Directory+".copy"
	a.killNodes(restored, lagging)
	require.NoError(a.t, os.CopyFS(copyDirectory, os.DirFS(restored.Directory)))
	a.startNodes(restored)
	a.runLoad(3 * time.Second)
	a.killNodes(restored)
	a.killNodes(nodes[2:]...)
	restore(copyDirectory, restored.Directory)
	a.startNodes(restored, lagging)
	a.runLoad(3 * time.Second)
	a.startNodes(nodes[2:]...)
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
