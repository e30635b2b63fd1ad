package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestFollowerReadLeavesANodeWhoseDiskHangs(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Config{FaultLayer: true})
	group := f.createGroup()
	f.append(group, "record")
	followerRead := client.ReadOptions{Follower: true, MinOffset: 1}
	// Each handle starts its follower reads on a replica of its own choice, so some of these use the stalled node.
	var handles []*client.Group
	for range 40 {
		handles = append(handles, f.reopen(group, client.Config{}))
	}
	stalled := f.findLeader(group)
	require.NoError(t, stalled.Stop())
	require.NoError(t, stalled.Restart(f.ctx))
	rule := faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationRead, faultfs.OperationWrite, faultfs.OperationSync}, Stall: true}
	require.NoError(t, stalled.SetDiskFaults(f.ctx, faultfs.Faults{Rules: []faultfs.Rule{rule}}))
	f.append(group, "stalls the node's writer")

	ctx, cancel := context.WithTimeout(f.ctx, 45*time.Second)
	defer cancel()
	results := make(chan error, len(handles))
	for _, handle := range handles {
		go func() {
			_, err := handle.Read(ctx, 0, followerRead)
			results <- err
		}()
	}
	for range handles {
		require.NoError(t, <-results)
	}
}
