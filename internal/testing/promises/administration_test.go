package promises

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/tools/devcluster"
	"github.com/milvale/sidelog/internal/tools/faultnet"
)

// TestAdministrationHoldsWhileTheMetaLeaderFails replaces settings and groups while the meta leader is paused, cut off or
// killed, and while requests reach it late. No abandoned command may undo a later one, and no existing group may count as deleted.
func TestAdministrationHoldsWhileTheMetaLeaderFails(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(t *testing.T, seed uint64) {
		network := faultnet.New()
		t.Cleanup(network.Close)
		r := startConfiguredRun(t, seed, devcluster.Config{NodeCount: max(chooseNodeCount(seed), 4), ConfigureNode: network.AddProxy})
		var names []string
		for index := range 2 * len(r.addresses) {
			names = append(names, fmt.Sprint("default", index))
		}
		defaultGroups, err := r.client.CreateGroups(r.ctx, names, 3)
		require.NoError(t, err)

		load := r.newLoad()
		defer load.stop()
		repeatStep := func(step func(*testClient)) {
			c := r.newTestClient()
			load.clients.Go(func() {
				for load.ctx.Err() == nil && !t.Failed() {
					step(c)
				}
			})
		}
		repeatStep(func(c *testClient) {
			c.replaceRetention("default retention", r.client.SetDefaultRetention, defaultGroups...)
		})
		for index := range r.addresses {
			group := r.createGroup(fmt.Sprint("own", index), 3, &api.Retention{})
			repeatStep(func(c *testClient) {
				c.replaceRetention("group retention", func(ctx context.Context, retention *api.Retention) (*api.Retention, error) {
					status, err := group.SetRetention(ctx, retention)
					return status.GetRetention(), err
				}, group)
			})
			repeatStep(func(c *testClient) { c.replaceGroup(fmt.Sprint("replaced", index)) })
		}

		r.newTestClient().injectFaults(newMetaLeaderFaults(network), *faultDuration)
		load.stop()
		r.waitUntil("verify finds no error", r.verifyCluster)
		r.checkHistory()
		r.requireSuccesses("default retention", "group retention", "retained record", "read by name")
	})
}

func newMetaLeaderFaults(network *faultnet.Network) []fault {
	newFault := func(name string, inject func(*testClient, []*devcluster.Node)) fault {
		return fault{name, func(c *testClient, nodes []*devcluster.Node) {
			var leader *devcluster.Node
			c.waitUntil("the meta group has a leader", func() error {
				status, err := c.client.GetClusterStatus(c.ctx)
				if leader = c.cluster.FindNode(status.GetMetaLeader()); leader == nil {
					return fmt.Errorf("the meta leader is %q, error: %w", status.GetMetaLeader(), err)
				}
				return nil
			})
			inject(c, slices.Insert(slices.DeleteFunc(nodes, func(node *devcluster.Node) bool { return node == leader }), 0, leader))
		}}
	}
	isolateNode := func(c *testClient, nodes []*devcluster.Node) {
		defer network.BlockLinks(listLinks(nodes[0].Index, nodes[1:]))()
		c.runLoad(10 * time.Second)
	}
	return []fault{
		newFault("killed meta leader", (*testClient).killNode),
		newFault("paused meta leader", (*testClient).pauseNode),
		newFault("isolated meta leader", isolateNode),
		newFault("late requests to the meta leader", func(c *testClient, nodes []*devcluster.Node) {
			defer network.HoldConnections(nodes[0].Index)()
			c.runLoad(8 * time.Second)
		}),
		{"isolated node", isolateNode},
	}
}

// repeatUntilSuccess abandons an attempt after at most 2 s, so that it may arrive after later commands. It reports whether one succeeded.
func (c *testClient) repeatUntilSuccess(kind string, attempt func(context.Context) error) bool {
	for c.ctx.Err() == nil {
		ctx, cancel := context.WithTimeout(c.ctx, c.chooseDuration(2*time.Second))
		err := attempt(ctx)
		cancel()
		if c.countResult(kind, err); err == nil {
			return true
		}
		time.Sleep(pollInterval)
	}
	c.t.Errorf("no %s succeeded before the end of the run", kind)
	return false
}

// replaceRetention tries to set a retention that drops everything, replaces it, and checks that later records stay.
func (c *testClient) replaceRetention(kind string, setRetention func(context.Context, *api.Retention) (*api.Retention, error), groups ...*client.Group) {
	ctx, cancel := context.WithTimeout(c.ctx, c.chooseDuration(500*time.Millisecond))
	_, err := setRetention(ctx, &api.Retention{MaxAgeMs: 1})
	cancel()
	c.countResult("short "+kind, err)
	if _, err := setRetention(c.ctx, &api.Retention{}); err != nil {
		// An attempt with an unknown outcome met the abandoned command.
		c.countResult(kind, err)
		return
	}
	c.countResult(kind, nil)
	offsets := make([]uint64, len(groups))
	for index, group := range groups {
		c.repeatUntilSuccess("append", func(ctx context.Context) error {
			result, err := group.Append(ctx, []byte("retained"))
			offsets[index] = result.Offset
			return err
		})
	}
	// A leader applies a retention once a second.
	c.runLoad(3 * time.Second)
	for index, group := range groups {
		c.repeatUntilSuccess("retained record", func(ctx context.Context) error {
			status, err := group.GetStatus(ctx, client.ReadOptions{})
			if status.GetFirstOffset() > offsets[index] {
				c.t.Errorf("a replaced %s truncated offset %d of group %s", kind, offsets[index], group.Name())
			}
			return err
		})
	}
}

// replaceGroup creates a group, reads its record by name through random nodes, and deletes it.
func (c *testClient) replaceGroup(name string) {
	var group *client.Group
	isCreated := c.repeatUntilSuccess("create", func(ctx context.Context) (err error) {
		group, err = c.client.CreateGroup(ctx, name, 3)
		return err
	})
	if !isCreated {
		return
	}
	expected := fmt.Sprint("record of group ", group.ID())
	c.repeatUntilSuccess("append", func(ctx context.Context) error {
		_, err := group.Append(ctx, []byte(expected))
		if api.GetCode(err) == api.Code_CODE_GROUP_NOT_FOUND {
			c.t.Errorf("the new group %s with ID %d does not exist: %v", name, group.ID(), err)
			return nil
		}
		return err
	})
	for range c.addresses {
		ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
		data, err := c.sendHTTP(ctx, http.MethodGet, name+"/records/0", "", nil)
		cancel()
		c.countResult("read by name", err)
		isDefinite := slices.Contains([]api.Code{api.Code_CODE_GROUP_NOT_FOUND, api.Code_CODE_NOT_WRITTEN}, api.GetCode(err))
		if isDefinite || err == nil && string(data) != expected {
			c.t.Errorf("a read of %s with ID %d returned %q and error %v", name, group.ID(), data, err)
		}
	}
	c.repeatUntilSuccess("delete", func(ctx context.Context) error {
		if err := group.Delete(ctx, true); api.GetCode(err) != api.Code_CODE_GROUP_NOT_FOUND {
			return err
		}
		return nil
	})
}
