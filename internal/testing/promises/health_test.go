package promises

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// statusTimeout is the sum of the 5 s for which a replica stays healthy, and the 10 s that a status can be behind.
const statusTimeout = 15 * time.Second

type healthRun struct {
	*run
	groups []*client.Group
}

// TestReportedHealthIsTrue has zones of 2, 2 and 1 nodes.
func TestReportedHealthIsTrue(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(t *testing.T, seed uint64) {
		zones := &zoneHistory{zoneOf: map[string]string{}}
		r := &healthRun{run: startConfiguredRun(t, seed, devcluster.Config{NodeCount: 5, ConfigureNode: func(index int, address string) (devcluster.NodeOptions, error) {
			zones.zoneOf[address] = fmt.Sprint("zone", index/2)
			return devcluster.NodeOptions{ExtraArgs: []string{"--zone", zones.zoneOf[address]}}, nil
		}})}
		defer r.checkHistory()
		for index := range 8 {
			r.groups = append(r.groups, r.createGroup(fmt.Sprint("group", index), 3, &api.Retention{}))
		}
		load := r.newLoad()
		defer load.stop()
		// Half of the groups are idle, apart from the records that make an impaired node lag.
		load.startClients(2, r.groups[:4], (*testClient).appendBatch, (*testClient).readPage)
		load.startClients(1, r.groups, func(_ *testClient, ctx context.Context, _ *client.Group) {
			voters, err := r.listVoters(ctx)
			r.countResult("list", err)
			zones.voters = append(zones.voters, voters...)
		})
		r.newTestClient().injectFaults([]fault{
			{"kill or pause", r.stopNode}, {"full or stalled disk", r.impairDisk}, {"drain", r.drainNode}, {"rolling restart", r.restartNodes},
		}, *faultDuration)
		load.stop()
		r.waitUntil("verify finds no error", r.verifyCluster)
		r.reportViolations("the placement", checkZones(zones))
		r.requireSuccesses("list", "batch", "health sample")
	})
}

func (r *run) listVoters(ctx context.Context) (voters [][]string, err error) {
	routes, err := r.client.ListGroups(ctx, "")
	for _, route := range routes {
		voters = append(voters, route.Replicas)
	}
	return voters, err
}

// appendToAll appends one sideloaded record to each group.
func (r *healthRun) appendToAll(c *testClient) {
	for _, group := range r.groups {
		c.requireAppend(group, api.SideloadThresholdBytes)
	}
}

func (r *healthRun) stopNode(c *testClient, nodes []*devcluster.Node) {
	r.waitUntil("every replica is healthy", r.verifyCluster)
	if c.random.IntN(2) == 0 {
		devtest.KillNodes(r.t, nodes[0])
		defer devtest.StartNodes(r.t, nodes[0])
	} else {
		require.NoError(r.t, nodes[0].Pause())
		defer func() { require.NoError(r.t, nodes[0].Resume()) }()
	}
	r.sampleHealth(c, nodes)
}

// impairDisk leaves the node reachable.
func (r *healthRun) impairDisk(c *testClient, nodes []*devcluster.Node) {
	r.waitUntil("every replica is healthy", r.verifyCluster)
	syncs := []faultfs.Operation{faultfs.OperationSync}
	r.setFaults(nodes[:1], []faultfs.Faults{
		{FreeBytes: new(int64(128 << 10))},
		{Rules: []faultfs.Rule{{Operations: syncs, Stall: true}}},
		{Rules: []faultfs.Rule{{Operations: syncs, PathPattern: "side/*", Stall: true}}},
	}[c.random.IntN(3)])
	r.sampleHealth(c, nodes)
	r.setFaults(nodes[:1], faultfs.Faults{})
}

// sampleHealth asks the other nodes about a cluster in which nodes[0] cannot store a record.
func (r *healthRun) sampleHealth(c *testClient, nodes []*devcluster.Node) {
	r.appendToAll(c)
	deadline := time.Now().Add(statusTimeout)
	sample := &healthSample{impaired: nodes[0].Address}
	var commands sync.WaitGroup
	commands.Go(func() {
		sample.verifyPassed = r.runCommand(r.ctx, "verify", "--timeout=3s", "--addr", nodes[1].Address).exitCode == 0
	})
	for _, node := range nodes[1:] {
		if r.runCommand(r.ctx, "node", "safe-to-stop", node.Address, "--addr", nodes[1+c.random.IntN(4)].Address).exitCode == 0 {
			sample.safeToStop = append(sample.safeToStop, node.Address)
		}
	}
	commands.Wait()
	for ; ; time.Sleep(pollInterval) {
		isLate := time.Now().After(deadline)
		status, err := r.client.GetClusterStatus(r.ctx)
		require.NoError(r.t, err)
		sample.underReplicatedCount = min(int(status.UnderReplicatedGroupCount), r.readUnderReplicatedMetric(nodes[2]))
		// No replica moves to an impaired node, so one that is listed now was there for the whole sample.
		sample.voters, err = r.listVoters(r.ctx)
		require.NoError(r.t, err)
		if found := checkHealth(sample); len(found) == 0 || isLate {
			r.reportViolations(fmt.Sprintf("the health with status %v", status.UnhealthyGroups), found)
			r.countResult("health sample", nil)
			return
		}
	}
}

// readUnderReplicatedMetric returns 0 if the metric is absent.
func (r *run) readUnderReplicatedMetric(node *devcluster.Node) (groupCount int) {
	request, err := http.NewRequestWithContext(r.ctx, http.MethodGet, "http://"+node.Address+"/metrics", nil)
	require.NoError(r.t, err)
	metrics, err := sendRequest(httpClient, request)
	require.NoError(r.t, err)
	_, value, _ := strings.Cut(string(metrics), "\nsidelog_under_replicated_groups ")
	_, _ = fmt.Sscan(value, &groupCount)
	return groupCount
}

// drainNode drains the only node of a zone, or a random one.
func (r *healthRun) drainNode(c *testClient, nodes []*devcluster.Node) {
	node := []*devcluster.Node{nodes[0], r.cluster.Nodes[4]}[c.random.IntN(2)]
	r.requireCommand("node", "drain", node.Address)
	c.runLoad(4 * time.Second)
	for _, group := range r.groups {
		assert.NotEqual(r.t, node.Address, c.getStatus(r.ctx, group).GetLeader(), "the drained node leads group %s", group.Name())
	}
	r.requireCommand("node", "undrain", node.Address)
}

// restartNodes runs the loop of docs/operations/restart.md. Once a node is safe to stop, every group must take a record without it.
func (r *healthRun) restartNodes(c *testClient, nodes []*devcluster.Node) {
	for _, node := range nodes[:3] {
		r.requireCommand("node", "safe-to-stop", node.Address, "--wait", "--timeout", convergenceTimeout.String())
		require.NoError(r.t, node.Stop())
		r.appendToAll(c)
		require.NoError(r.t, node.StartProcess())
	}
	require.NoError(r.t, nodes[2].WaitUntilReady(r.ctx))
}
