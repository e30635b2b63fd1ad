package client_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestDegradedNodeRedirectsOnlyOneOfItsGroups(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Config{FaultLayer: true})
	groups := f.createGroups(12)
	degraded := f.findLeader(groups[0])
	isLedByDegradedNode := func(group *client.Group) bool { return f.findLeader(group) == degraded }
	require.True(t, slices.ContainsFunc(groups[1:], isLedByDegradedNode))

	var redirectCount atomic.Int64
	writer := f.newClient(streamHooks{method: api.Log_AppendStream_FullMethodName, afterReceive: func(message any) error {
		if message.(*api.AppendResponses).Responses[0].Error.GetNodeDegraded() {
			redirectCount.Add(1)
		}
		return nil
	}}.buildConfig())
	var handles []*client.Group
	for _, group := range groups {
		handle, err := writer.OpenGroup(f.ctx, group.Name())
		require.NoError(t, err)
		f.append(handle, "before")
		handles = append(handles, handle)
	}

	require.NoError(t, degraded.SetDiskFaults(f.ctx, faultfs.Faults{FreeBytes: new(int64(64 << 20))}))
	// A full node can lose its leaderships before it is marked, and only a marked node says so in its redirects.
	isMarked := func() bool {
		status, err := writer.GetNodeStatus(f.ctx, degraded.Address)
		require.NoError(t, err)
		return status.DegradedReason != ""
	}
	for !isMarked() || slices.ContainsFunc(groups, isLedByDegradedNode) {
		time.Sleep(50 * time.Millisecond)
	}
	for _, handle := range handles {
		require.EqualValues(t, 1, f.append(handle, "after").Offset)
	}
	require.EqualValues(t, 1, redirectCount.Load())
}
