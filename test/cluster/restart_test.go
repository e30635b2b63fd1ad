package cluster

import (
	"bytes"
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestRollingRestartUnderLoadFailsNoRequest(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{NodeCount: 3})
	c := devtest.NewClient(t, client.Config{Addresses: cluster.Addresses()})

	var writers errgroup.Group
	var isStopping atomic.Bool
	recordCounts := make([]atomic.Uint64, 6)
	for index := range recordCounts {
		name, data := fmt.Sprint("group", index), []byte("small")
		if index%3 == 0 {
			data = bytes.Repeat([]byte{byte(index)}, clitest.SideloadedBytes)
		}
		sh.Run("group", "create", name)
		group, err := c.OpenGroup(t.Context(), name)
		require.NoError(t, err)
		writers.Go(func() error {
			for offset := uint64(0); !isStopping.Load(); offset = recordCounts[index].Add(1) {
				if err := appendAndTruncate(t.Context(), group, data, offset); err != nil {
					isStopping.Store(true)
					return fmt.Errorf("%s, offset %d: %w", name, offset, err)
				}
			}
			return nil
		})
	}

	for _, node := range cluster.Nodes {
		sh.Run("node", "safe-to-stop", node.Address, "--wait")
		require.NoError(t, node.Stop())
		for index := range recordCounts {
			count := recordCounts[index].Load()
			clitest.WaitUntil(t, "the group takes writes without the node", func() bool { return recordCounts[index].Load() > count+1 || isStopping.Load() })
		}
		require.NoError(t, node.Restart(t.Context()))
	}
	isStopping.Store(true)
	require.NoError(t, writers.Wait())
	sh.Run("verify")
}

// appendAndTruncate fails if data is not stored at expectedOffset, as after a lost or duplicated record.
func appendAndTruncate(ctx context.Context, group *client.Group, data []byte, expectedOffset uint64) error {
	ctx, cancel := context.WithTimeout(ctx, clitest.WaitTimeout)
	defer cancel()
	result, err := group.Append(ctx, data)
	if err != nil {
		return err
	}
	if result.Offset != expectedOffset {
		return fmt.Errorf("the record has offset %d", result.Offset)
	}
	_, err = group.Truncate(ctx, expectedOffset, false)
	return err
}
