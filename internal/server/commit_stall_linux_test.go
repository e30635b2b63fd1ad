package server

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestGroupsThatCannotCommitDoNotBlockOtherGroups(t *testing.T) {
	t.Parallel()
	c := &budgetCluster{testCaller: testCaller{t: t}}
	c.Cluster = devtest.StartCluster(t, devcluster.Config{NodeCount: 5, FaultLayer: true, ExtraArgs: []string{"--memory", "512MiB"}})
	var follower string
	c.leader, follower = c.createGroup(c.Nodes[0].Address, "g")
	const groupCount = 2
	for index := range groupCount {
		group := "stalled" + strconv.Itoa(index)
		c.send("PUT", c.leader, "/v1/groups/"+group+"?replicas=5", nil).requireStatus(http.StatusOK)
		c.moveLeader(c.leader, group)
	}
	// Only "g" keeps a majority that syncs.
	for _, node := range c.Nodes {
		if node.Address != c.leader && node.Address != follower {
			stallSyncs(t, node, "")
		}
	}
	log := c.dialLog(c.Nodes[slices.Index(c.Addresses(), c.leader)])
	appendRecord := func(group string, sizeBytes int, timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(withDirectRouting(t.Context()), timeout)
		defer cancel()
		_, err := log.Append(ctx, &api.AppendRequest{Group: group, Records: []*api.NewRecord{{Data: make([]byte, sizeBytes)}}})
		return err
	}
	// These exceed the node's 16 MiB of appends in flight.
	var appends errgroup.Group
	for index := range 700 {
		appends.Go(func() error { return appendRecord("stalled"+strconv.Itoa(index%groupCount), 30_000, 3*time.Second) })
		if index%350 == 349 {
			assert.Error(t, appends.Wait())
		}
	}
	require.NoError(t, appendRecord("g", 31_000, waitTimeout))
}
