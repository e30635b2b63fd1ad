package recovery

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestTruncationsCompleteTheRecoveryOfAFullCluster(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{ExtraArgs: []string{"--max-disk", "256MiB"}})
	names := []string{"a", "b", "c"}
	sh.Run(append([]string{"group", "create"}, names...)...)
	var groups []*client.Group
	logClient := devtest.NewClient(t, client.Config{Addresses: sh.Addresses})
	for _, name := range names {
		group, err := logClient.OpenGroup(t.Context(), name)
		require.NoError(t, err)
		groups = append(groups, group)
	}
	for _, sizeBytes := range []int{2 << 20, 100_000} {
		record := []byte(clitest.GenerateData(1, sizeBytes))
		var err error
		for index := 0; err == nil; index++ {
			ctx, cancel := context.WithTimeout(t.Context(), clitest.WaitTimeout)
			_, err = groups[index%len(groups)].Append(ctx, record)
			cancel()
		}
		require.Equal(t, api.Code_CODE_DISK_FULL, api.GetCode(err), "%v", err)
	}
	for _, name := range names {
		clitest.WaitForReplicas(t, sh, name)
	}
	clitest.ReplaceWithEmptyNodes(t, cluster.Nodes[1:]...)
	sh.Via(cluster.Nodes[0]).Run("recover", "meta", "--accept-data-loss")

	// A group may have room for its copy only once another is truncated.
	pending := slices.Clone(names)
	for range len(names) + 1 {
		_, stderr, err := sh.TryRun("recover", "group", "--all", "--accept-data-loss", "--timeout", "10s")
		t.Log(stderr, err)
		groupIDs := sh.ListGroupIDs()
		pending = slices.DeleteFunc(pending, func(name string) bool {
			if catalog.GetGeneration(groupIDs[name]) == 0 {
				return false
			}
			sh.Run("truncate", name, "--before", fmt.Sprint(sh.GetGroupStatus(name).NextOffset-1))
			return true
		})
		if len(pending) == 0 {
			break
		}
	}
	require.Empty(t, pending)
	for _, name := range names {
		// A truncation returns once it has committed. Each replica deletes its files afterwards, and then reports its space to the leaders.
		nextOffset := sh.GetGroupStatus(name).NextOffset
		clitest.WaitUntil(t, "group "+name+" takes an append", func() bool {
			_, stderr, err := sh.WithInput("next").TryRun("append", name)
			if err != nil {
				require.Regexp(t, `the disk of node \S+ is full.*outcome: refused`, stderr)
			}
			return err == nil
		})
		require.Equal(t, nextOffset+1, sh.GetGroupStatus(name).NextOffset)
	}
	sh.WaitForVerify()
}
