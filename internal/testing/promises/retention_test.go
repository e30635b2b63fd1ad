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
	"github.com/milvale/sidelog/internal/testing/devcluster"
	"github.com/milvale/sidelog/internal/testing/devcluster/devtest"
	"github.com/milvale/sidelog/internal/testing/history"
)

const (
	week = 7 * 24 * time.Hour
	// clockSettleTime covers the 2 s after its start, return or correction in which a voter's clock does not count.
	clockSettleTime = 3 * time.Second
)

var retentionFaults = []fault{
	{"clock ahead", func(a *actor, nodes []*devcluster.Node) { a.moveClock(nodes, 1) }},
	{"clock behind", func(a *actor, nodes []*devcluster.Node) { a.moveClock(nodes, -1) }},
	{"outage beyond the retention", func(a *actor, nodes []*devcluster.Node) {
		devtest.KillNodes(a.t, nodes[0])
		a.runLoad(8 * time.Second)
		devtest.StartNodes(a.t, nodes[0])
	}},
	{"power loss of all", (*actor).cutPower},
	{"default retention lifted during a pause", (*actor).liftDefaultRetention},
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
		load.startActors(3, groups, (*actor).appendNewKeys, (*actor).repeatRandomKey)
		load.startActors(1, groups[3:], (*actor).appendSnapshot)
		load.startActors(3, groups, (*actor).readPage, func(a *actor, ctx context.Context, group *client.Group) { a.getStatus(ctx, group) })

		operator := r.newActor()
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
func (a *actor) moveClock(nodes []*devcluster.Node, sign time.Duration) {
	offset := sign * []time.Duration{time.Minute, week + time.Hour, 1000 * week}[a.random.IntN(3)]
	a.waitUntil("every replica is healthy", a.verifyCluster)
	settledTime := time.Now().Add(clockSettleTime)
	control := nodes[0].GetFaultControl()
	require.NoError(a.t, control.SetClockOffset(a.ctx, offset))
	a.waitUntil("status shows the skew of that node only", func() error {
		status, err := a.client.GetClusterStatus(a.ctx)
		for _, node := range status.GetNodes() {
			if skew := time.Duration(node.ClockSkewMs) * time.Millisecond; (skew.Abs() > history.SkewLimit) != (node.Address == nodes[0].Address) {
				return fmt.Errorf("%s has skew %v after the clock of %s moved by %v", node.Address, skew, nodes[0].Address, offset)
			}
		}
		return err
	})
	time.Sleep(time.Until(settledTime))
	start := a.advanceClock()
	a.runLoad(2 * time.Second)
	steady := a.endInterval(start)
	a.mutex.Lock()
	for _, g := range a.groups {
		g.SteadyIntervals = append(g.SteadyIntervals, steady)
	}
	a.mutex.Unlock()
	crashFaults[a.random.IntN(2)].inject(a, nodes[1:])
	require.NoError(a.t, control.SetClockOffset(a.ctx, 0))
}

// liftDefaultRetention records appends that follow `retention set --keep-all`, so that the checker allows them no truncation.
func (a *actor) liftDefaultRetention(nodes []*devcluster.Node) {
	var names []string
	for range 2 * len(nodes) {
		names = append(names, fmt.Sprint("default", a.recordCount.Add(1)))
	}
	groups, err := a.client.CreateGroups(a.ctx, names, len(nodes))
	require.NoError(a.t, err)
	a.requireCommand("retention", "set", "--max-age=1ms")
	require.NoError(a.t, nodes[0].Pause())
	a.requireCommand("retention", "set", "--keep-all")
	require.NoError(a.t, nodes[0].Resume())
	for _, group := range groups {
		a.appendNewKeys(a.ctx, group)
	}
	a.runLoad(3 * time.Second)
	for _, group := range groups {
		require.NotNil(a.t, a.getStatus(a.ctx, group))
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
func (a *actor) sendKeyedRecords(ctx context.Context, kind string, group *client.Group, records []recordID) error {
	var pending sync.WaitGroup
	failures := make(chan error, len(records))
	for _, id := range records {
		call := a.beginAppend(id)
		call.hasKey = true
		pending.Add(1)
		group.AppendAsync(ctx, id.generateData(), func(result client.AppendResult, err error) {
			defer pending.Done()
			if a.recordAppend(kind, group.ID(), call, result, err); err != nil {
				failures <- err
			}
		}, client.WithKey(id.String()))
	}
	pending.Wait()
	close(failures)
	return <-failures
}

func (a *actor) appendNewKeys(ctx context.Context, group *client.Group) {
	records := make([]recordID, 1+a.random.IntN(12))
	for index := range records {
		records[index] = a.allocateSmallRecord()
	}
	_ = a.sendKeyedRecords(ctx, "keyed append", group, records)
}

func (a *actor) repeatRandomKey(ctx context.Context, group *client.Group) {
	var key recordID
	a.updateGroup(group.ID(), func(g *groupHistory) {
		if len(g.keys) > 0 {
			key = g.keys[a.random.IntN(len(g.keys))]
		}
	})
	if key != 0 {
		_ = a.sendKeyedRecords(ctx, "repeated key", group, []recordID{key})
	}
}

func (r *run) listKeyedRecords(group *client.Group) (records []recordID) {
	r.updateGroup(group.ID(), func(g *groupHistory) { records = slices.Compact(slices.Sorted(slices.Values(g.keys))) })
	return slices.DeleteFunc(records, func(key recordID) bool { return key == 0 })
}

// appendSnapshot sends snapshots that may exceed the group's limit, and then gives the policy time to drop them.
func (a *actor) appendSnapshot(ctx context.Context, group *client.Group) {
	status := a.getStatus(ctx, group)
	if status == nil {
		return
	}
	coversBefore := status.NextOffset - a.random.Uint64N(status.NextOffset-status.FirstOffset+1)
	call := a.beginAppend(a.allocateAnyRecord())
	call.IsSnapshot = true
	if a.sendRecord(ctx, "snapshot", group, call, client.AsSnapshot(coversBefore)) == nil {
		a.runLoad(2 * time.Second)
	}
}
