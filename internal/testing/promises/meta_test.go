package promises

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/testing/devtest"
)

func TestGroupsRestartAndServeWithoutMetaQuorum(t *testing.T) {
	t.Parallel()
	r := startRun(t, 1, 5)
	c, survivors := r.newTestClient(), r.cluster.Nodes[3:]
	appendRecords := func(group *client.Group) {
		for _, id := range []recordID{c.allocateSmallRecord(), c.allocateRecord(api.SideloadThresholdBytes)} {
			require.NoError(t, c.sendRecord(r.ctx, "append", group, c.beginAppend(id)))
		}
	}
	var names []string
	for index := range 20 {
		group := r.createGroup(fmt.Sprintf("group%d", index), 3, &api.Retention{})
		if replicas := group.GetRoute().Replicas; slices.Contains(replicas, survivors[0].Address) && slices.Contains(replicas, survivors[1].Address) {
			appendRecords(group)
			names = append(names, group.Name())
		}
	}
	require.NotEmpty(t, names)
	r.waitUntil("every replica exists", r.verifyCluster)
	devtest.KillNodes(r.t, r.cluster.Nodes[:3]...)
	c.cutPower(survivors)

	r.addresses = r.addresses[3:]
	restarted := devtest.NewClient(t, client.Config{Addresses: r.addresses})
	ctx, cancel := context.WithTimeout(r.ctx, time.Second)
	defer cancel()
	_, err := restarted.CreateGroup(ctx, "needs-meta", 3)
	require.Error(t, err)
	groups, err := restarted.OpenGroups(r.ctx, names)
	require.NoError(t, err)
	for _, group := range groups {
		appendRecords(group)
		require.NoError(t, c.getLastRecord(r.ctx, group.Name()))
		require.NotNil(t, c.sealGroup(r.ctx, group))
		c.archiveLog(r.ctx, group)
		status, err := group.Truncate(r.ctx, 2, true)
		require.NoError(t, err)
		require.EqualValues(t, 1, status.SideFileCount)
	}
	r.checkHistory()
}
