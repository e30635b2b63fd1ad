package promises

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
	"github.com/milvale/sidelog/internal/tools/history"
)

const (
	week = 7 * 24 * time.Hour
	// clockSettleTime covers the 2 s after its start, return or correction in which a voter's clock does not count.
	clockSettleTime = 3 * time.Second
)

var retentionFaults = []fault{
	{"clock ahead", func(c *testClient, nodes []*devcluster.Node) { c.moveClock(nodes, 1) }},
	{"clock behind", func(c *testClient, nodes []*devcluster.Node) { c.moveClock(nodes, -1) }},
	{"outage beyond the retention", func(c *testClient, nodes []*devcluster.Node) {
		devtest.KillNodes(c.t, nodes[0])
		c.runLoad(8 * time.Second)
		devtest.StartNodes(c.t, nodes[0])
	}},
	{"power loss of all", (*testClient).cutPower},
	{"default retention lifted during a pause", (*testClient).liftDefaultRetention},
}

// TestRetentionAndKeysSurviveWrongClocks truncates so quickly that a returning node needs Raft snapshots.
func TestRetentionAndKeysSurviveWrongClocks(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(t *testing.T, seed uint64) {
		nodeCount := chooseNodeCount(seed)
		r := startRun(t, seed, nodeCount)
		defer r.checkHistory()
		var groups []*client.Group
		for index, retention := range []*api.Retention{
			{MaxAgeMs: 2000}, {MaxBytes: 32 << 10, DropOldest: true}, {MaxAgeMs: uint64(week.Milliseconds())},
			{MaxAgeMs: 2000}, {MaxBytes: 32 << 10, DropOldest: true},
		} {
			groups = append(groups, r.createGroup(fmt.Sprint("group", index), nodeCount, retention))
		}
		load := r.newLoad()
		defer load.stop()
		load.startClients(3, groups, (*testClient).appendNewKeys, (*testClient).repeatRandomKey)
		load.startClients(1, groups[3:], (*testClient).appendSnapshot)
		load.startClients(3, groups, (*testClient).readPage, func(c *testClient, ctx context.Context, group *client.Group) { c.getStatus(ctx, group) })

		operator := r.newTestClient()
		operator.injectFaults(retentionFaults, *faultDuration)
		load.stop()
		for _, node := range r.cluster.Nodes {
			r.moveLeaderships(node, groups)
			for _, group := range groups {
				for records := range slices.Chunk(r.listKeyedRecords(group), 1000) {
					require.NoError(t, operator.sendKeyedRecords(r.ctx, "repeated key", group, records))
				}
			}
		}
		r.waitUntil("every record has expired", func() error {
			if status := operator.getStatus(r.ctx, groups[0]); status == nil || status.FirstOffset < status.NextOffset {
				return fmt.Errorf("status is %v", status)
			}
			return nil
		})
		r.waitUntil("verify finds no error", r.verifyCluster)
		r.requireSuccesses("keyed append", "repeated key", "snapshot", "status", "follower read")
	})
}

// moveClock makes one node's clock wrong, first beside running nodes and then while another one fails.
func (c *testClient) moveClock(nodes []*devcluster.Node, sign time.Duration) {
	offset := sign * []time.Duration{time.Minute, week + time.Hour, 1000 * week}[c.random.IntN(3)]
	c.waitUntil("every replica is healthy", c.verifyCluster)
	settledTime := time.Now().Add(clockSettleTime)
	control := nodes[0].GetFaultControl()
	require.NoError(c.t, control.SetClockOffset(c.ctx, offset))
	c.waitUntil("status shows the skew of that node only", func() error {
		status, err := c.client.GetClusterStatus(c.ctx)
		for _, node := range status.GetNodes() {
			if skew := time.Duration(node.ClockSkewMs) * time.Millisecond; (skew.Abs() > history.SkewLimit) != (node.Address == nodes[0].Address) {
				return fmt.Errorf("%s has skew %v after the clock of %s moved by %v", node.Address, skew, nodes[0].Address, offset)
			}
		}
		return err
	})
	time.Sleep(time.Until(settledTime))
	start := c.advanceClock()
	c.runLoad(2 * time.Second)
	steady := c.endInterval(start)
	c.mutex.Lock()
	for _, g := range c.groups {
		g.SteadyIntervals = append(g.SteadyIntervals, steady)
	}
	c.mutex.Unlock()
	crashFaults[c.random.IntN(2)].inject(c, nodes[1:])
	require.NoError(c.t, control.SetClockOffset(c.ctx, 0))
}

// liftDefaultRetention records appends that follow `retention set --keep-all`, so that the checker allows them no truncation.
func (c *testClient) liftDefaultRetention(nodes []*devcluster.Node) {
	var names []string
	for range 2 * len(nodes) {
		names = append(names, fmt.Sprint("default", c.recordCount.Add(1)))
	}
	groups, err := c.client.CreateGroups(c.ctx, names, len(nodes))
	require.NoError(c.t, err)
	c.requireCommand("retention", "set", "--max-age=1ms")
	require.NoError(c.t, nodes[0].Pause())
	c.requireCommand("retention", "set", "--keep-all")
	require.NoError(c.t, nodes[0].Resume())
	for _, group := range groups {
		c.appendNewKeys(c.ctx, group)
	}
	c.runLoad(3 * time.Second)
	for _, group := range groups {
		require.NotNil(c.t, c.getStatus(c.ctx, group))
	}
}

// moveLeaderships drains every node but leader, so that its replicas answer from their own state.
func (r *run) moveLeaderships(leader *devcluster.Node, groups []*client.Group) {
	r.requireCommand("node", "undrain", leader.Address)
	for _, address := range r.addresses {
		if address != leader.Address {
			r.requireCommand("node", "drain", address)
		}
	}
	for _, group := range groups {
		status, err := group.GetStatus(r.ctx, client.ReadOptions{})
		require.NoError(r.t, err)
		require.Equal(r.t, leader.Address, status.Leader, "a drained node leads group %s", group.Name())
	}
}

// sendKeyedRecords sends all records at once, each with its ID as the key, and returns one of the errors.
func (c *testClient) sendKeyedRecords(ctx context.Context, kind string, group *client.Group, records []recordID) error {
	var pending sync.WaitGroup
	failures := make(chan error, len(records))
	for _, id := range records {
		call := c.beginAppend(id)
		call.hasKey = true
		pending.Add(1)
		group.AppendAsync(ctx, id.generateData(), func(result client.AppendResult, err error) {
			defer pending.Done()
			if c.recordAppend(kind, group.ID(), call, result, err); err != nil {
				failures <- err
			}
		}, client.WithKey(id.String()))
	}
	pending.Wait()
	close(failures)
	return <-failures
}

func (c *testClient) appendNewKeys(ctx context.Context, group *client.Group) {
	records := make([]recordID, 1+c.random.IntN(12))
	for index := range records {
		records[index] = c.allocateSmallRecord()
	}
	_ = c.sendKeyedRecords(ctx, "keyed append", group, records)
}

func (c *testClient) repeatRandomKey(ctx context.Context, group *client.Group) {
	var key recordID
	c.updateGroup(group.ID(), func(g *groupHistory) {
		if len(g.keys) > 0 {
			key = g.keys[c.random.IntN(len(g.keys))]
		}
	})
	if key != 0 {
		_ = c.sendKeyedRecords(ctx, "repeated key", group, []recordID{key})
	}
}

func (r *run) listKeyedRecords(group *client.Group) (records []recordID) {
	r.updateGroup(group.ID(), func(g *groupHistory) { records = slices.Compact(slices.Sorted(slices.Values(g.keys))) })
	return slices.DeleteFunc(records, func(key recordID) bool { return key == 0 })
}

// appendSnapshot sends snapshots that may exceed the group's limit, and then gives the policy time to drop them.
func (c *testClient) appendSnapshot(ctx context.Context, group *client.Group) {
	status := c.getStatus(ctx, group)
	if status == nil {
		return
	}
	coversBefore := status.NextOffset - c.random.Uint64N(status.NextOffset-status.FirstOffset+1)
	call := c.beginAppend(c.allocateAnyRecord())
	call.IsSnapshot = true
	if c.sendRecord(ctx, "snapshot", group, call, client.AsSnapshot(coversBefore)) == nil {
		c.runLoad(2 * time.Second)
	}
}
