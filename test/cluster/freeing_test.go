package cluster

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// I15: two groups share every segment, and the cap is below what the nodes hold.
func TestFreeingAGroupAboveMaxDiskResumesWrites(t *testing.T) {
	devtest.RunInParallel(t)
	const recordCount, recordBytes = 50, 200 << 10
	for _, command := range [][]string{{"group", "delete", "freed"}, {"truncate", "freed", "--before", fmt.Sprint(recordCount)}} {
		t.Run(strings.Join(command, " "), func(t *testing.T) {
			devtest.RunInParallel(t)
			s, cluster := clitest.StartCluster(t, devcluster.Config{NodeCount: 3, ExtraArgs: []string{"--max-disk", "128MiB"}})
			s.Run("group", "create", "freed", "kept")
			data := clitest.GenerateData(1, recordBytes)
			for range recordCount {
				s.WithInput(data).Run("append", "freed")
				s.WithInput(data).Run("append", "kept")
			}
			for _, node := range cluster.Nodes {
				node.Command = append(node.Command, "--max-disk", "18MiB")
				require.NoError(t, node.Restart(t.Context()))
			}
			clitest.WaitUntil(t, "every disk is exhausted", func() bool { return strings.Count(s.Run("node", "list"), "exhausted") == 3 })
			s.WithInput("refused").RequireFailure("is full", "append", "kept")
			s.Run(command...)
			clitest.WaitUntil(t, "an append is accepted", func() bool {
				_, _, err := s.WithInput("accepted").TryRun("append", "kept")
				return err == nil
			})
			clitest.RequireSameBytes(t, strings.Repeat(data, recordCount)+"accepted", s.Run("read", "kept", "--raw"))
		})
	}
}

// I15: the follower lacks more keys than a full store fetches, and the truncation is beyond its log.
func TestExhaustedFollowerRecoversAfterTruncation(t *testing.T) {
	devtest.RunInParallel(t)
	s, cluster := clitest.StartCluster(t, devcluster.Config{NodeCount: 3})
	follower := cluster.Nodes[2]
	follower.Command = append(follower.Command, "--max-disk", "16MiB")
	require.NoError(t, follower.Restart(t.Context()))
	logClient := devtest.NewClient(t, client.Config{Addresses: s.Addresses})
	group, err := logClient.CreateGroup(t.Context(), "g", 3)
	require.NoError(t, err)
	recordCount := 0
	appendKeyed := func(count, sizeBytes int) {
		var appends errgroup.Group
		appends.SetLimit(32)
		for range count {
			recordCount++
			key := client.WithKey(fmt.Sprint(recordCount))
			appends.Go(func() error { _, err := group.Append(t.Context(), make([]byte, sizeBytes), key); return err })
		}
		require.NoError(t, appends.Wait())
	}
	appendKeyed(200, 128<<10)
	clitest.WaitUntil(t, "the follower is exhausted", func() bool { return strings.Contains(s.Run("node", "list"), "exhausted") })
	appendKeyed(3000, 1)
	s.Run("truncate", "g", "--before", fmt.Sprint(recordCount))
	clitest.WaitUntil(t, "the follower has space", func() bool { return !strings.Contains(s.Run("node", "list"), "exhausted") })

	// Without the first node, a majority needs the follower.
	require.NoError(t, cluster.Nodes[0].Kill())
	clitest.WaitUntil(t, "an append is accepted", func() bool { _, _, err := s.WithInput("accepted").TryRun("append", "g"); return err == nil })
}
