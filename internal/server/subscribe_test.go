package server

import (
	"context"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
)

// testSubscriber checks that each group's records arrive once and in order.
type testSubscriber struct {
	t           *testing.T
	stream      api.Log_SubscribeClient
	nextOffsets map[string]uint64
	lastEvents  map[string]*api.SubscribeEvent
}

func subscribe(ctx context.Context, t *testing.T, log api.LogClient, groups ...string) *testSubscriber {
	stream, err := log.Subscribe(ctx)
	require.NoError(t, err)
	request := &api.SubscribeRequest{}
	for _, group := range groups {
		request.Add = append(request.Add, &api.ReadRequest{Group: group})
	}
	require.NoError(t, stream.Send(request))
	return &testSubscriber{t: t, stream: stream, nextOffsets: map[string]uint64{}, lastEvents: map[string]*api.SubscribeEvent{}}
}

func (s *testSubscriber) receiveUntil(condition func() bool) {
	for !condition() {
		message, err := s.stream.Recv()
		require.NoError(s.t, err)
		for _, event := range message.Events {
			s.lastEvents[event.Group] = event
			for _, record := range event.Page.GetRecords() {
				require.Equal(s.t, s.nextOffsets[event.Group], record.Offset)
				s.nextOffsets[event.Group]++
			}
		}
	}
}

// createGroups waits until the node at address has a replica of each group.
func (c *testCluster) createGroups(address string, count int) (names []string) {
	for index := range count {
		names = append(names, fmt.Sprintf("group-%d", index))
	}
	cluster := api.NewClusterClient(c.dial(address))
	_, err := cluster.CreateGroups(c.t.Context(), &api.CreateGroupsRequest{Groups: names})
	require.NoError(c.t, err)
	waitUntil(c.t, func(check *assert.CollectT) {
		status, err := cluster.GetNodeStatus(c.t.Context(), &api.GetNodeStatusRequest{})
		require.NoError(check, err)
		require.Greater(check, status.ReplicaCount, uint64(count), "the count includes the meta group")
	})
	return names
}

func TestSubscribeFollowsManyGroups(t *testing.T) {
	t.Parallel()
	c := startCluster(t, Config{})
	address := c.addresses[0]
	groups := c.createGroups(address, 300)
	s := subscribe(t.Context(), t, api.NewLogClient(c.dial(address)), append(groups, "missing", "_meta")...)
	s.receiveUntil(func() bool { return len(s.lastEvents) == len(groups)+2 })
	require.Equal(t, api.Code_CODE_GROUP_NOT_FOUND, s.lastEvents["missing"].Error.GetCode())
	require.Equal(t, api.Code_CODE_INVALID_ARGUMENT, s.lastEvents["_meta"].Error.GetCode())

	for round := range uint64(3) {
		for _, group := range groups[:20] {
			c.appendRecord(address, group, []byte(group))
		}
		for _, group := range groups[:20] {
			s.receiveUntil(func() bool { return s.nextOffsets[group] == round+1 || s.lastEvents[group].Error != nil })
			require.Nil(t, s.lastEvents[group].Error, "the subscription of %s has ended", group)
		}
	}

	c.send("POST", address, "/v1/groups/group-0/seal", nil).requireStatus(http.StatusOK)
	s.receiveUntil(func() bool { return s.lastEvents["group-0"].Page.GetSealed() })
	c.send("DELETE", address, "/v1/groups/group-1", nil).requireStatus(http.StatusOK)
	s.receiveUntil(func() bool { return s.lastEvents["group-1"].Error != nil })

	// The refusal of "marker" shows that the removal before it has been processed.
	require.NoError(t, s.stream.Send(&api.SubscribeRequest{
		RemoveGroupIds: []uint64{s.lastEvents["group-2"].GroupId}, Add: []*api.ReadRequest{{Group: "marker"}},
	}))
	s.receiveUntil(func() bool { return s.lastEvents["marker"] != nil })
	c.appendRecord(address, "group-2", []byte("removed"))
	c.appendRecord(address, "group-3", []byte("followed"))
	s.receiveUntil(func() bool { return s.nextOffsets["group-3"] == 4 })
	require.EqualValues(t, 3, s.nextOffsets["group-2"])
}

func TestSubscribeIsFairAndBounded(t *testing.T) {
	t.Parallel()
	c := startCluster(t, Config{MaxSubscriptions: 2})
	leader, _ := c.createGroup(c.addresses[0], "backlog")
	c.createGroup(leader, "quiet")
	c.createGroup(leader, "excess")
	const backlogCount = 100
	for range backlogCount {
		c.appendRecord(leader, "backlog", generateBytes(1, 200<<10))
	}
	c.appendRecord(leader, "quiet", []byte("x"))
	c.send("GET", leader, "/v1/groups/quiet/records/0?consistency=follower&min_offset=1", nil).requireStatus(http.StatusOK)

	ctx, cancel := context.WithCancel(t.Context())
	s := subscribe(ctx, t, api.NewLogClient(c.dial(leader)), "backlog", "quiet", "excess")
	s.receiveUntil(func() bool { return s.nextOffsets["quiet"] == 1 })
	require.Less(t, s.nextOffsets["backlog"], uint64(backlogCount))
	// The consumer is not reading now, and writers do not wait for it.
	c.appendRecord(leader, "backlog", []byte("x"))
	s.receiveUntil(func() bool { return s.nextOffsets["backlog"] == backlogCount+1 && s.lastEvents["excess"] != nil })
	require.Equal(t, api.Code_CODE_OVERLOADED, s.lastEvents["excess"].Error.GetCode())

	cancel()
	waitUntil(t, func(check *assert.CollectT) {
		require.Contains(check, string(c.send("GET", leader, "/metrics", nil).body), `sidelog_limit_used{resource="subscriptions"} 0`)
	})
}
