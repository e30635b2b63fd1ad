package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// I15: two groups share every segment, and the cap is below what the nodes hold.
func TestFreeingAGroupAboveMaxDiskResumesWrites(t *testing.T) {
	t.Parallel()
	const recordCount, recordBytes = 50, 200 << 10
	for _, command := range [][]string{{"group", "delete", "freed"}, {"truncate", "freed", "--before", fmt.Sprint(recordCount)}} {
		t.Run(strings.Join(command, " "), func(t *testing.T) {
			t.Parallel()
			s, cluster := startCluster(t, devcluster.Config{NodeCount: 3, ExtraArgs: []string{"--max-disk", "128MiB"}})
			s.run("group", "create", "freed", "kept")
			data := generateData(1, recordBytes)
			for range recordCount {
				s.withInput(data).run("append", "freed")
				s.withInput(data).run("append", "kept")
			}
			for _, node := range cluster.Nodes {
				node.Command = append(node.Command, "--max-disk", "18MiB")
				require.NoError(t, node.Restart(t.Context()))
			}
			waitUntil(t, "every disk is exhausted", func() bool { return strings.Count(s.run("node", "list"), "exhausted") == 3 })
			s.withInput("refused").requireFailure("is full", "append", "kept")
			s.run(command...)
			waitUntil(t, "an append is accepted", func() bool {
				_, _, err := s.withInput("accepted").tryRun("append", "kept")
				return err == nil
			})
			requireSameBytes(t, strings.Repeat(data, recordCount)+"accepted", s.run("read", "kept", "--raw"))
		})
	}
}

// I15: the follower lacks more keys than a full store fetches, and the truncation is beyond its log.
func TestExhaustedFollowerRecoversAfterTruncation(t *testing.T) {
	t.Parallel()
	s, cluster := startCluster(t, devcluster.Config{NodeCount: 3})
	follower := cluster.Nodes[2]
	follower.Command = append(follower.Command, "--max-disk", "16MiB")
	require.NoError(t, follower.Restart(t.Context()))
	logClient := devtest.NewClient(t, client.Config{Addresses: s.addresses})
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
	waitUntil(t, "the follower is exhausted", func() bool { return strings.Contains(s.run("node", "list"), "exhausted") })
	appendKeyed(3000, 1)
	s.run("truncate", "g", "--before", fmt.Sprint(recordCount))
	waitUntil(t, "the follower has space", func() bool { return !strings.Contains(s.run("node", "list"), "exhausted") })

	// Without the first node, a majority needs the follower.
	require.NoError(t, cluster.Nodes[0].Kill())
	waitUntil(t, "an append is accepted", func() bool { _, _, err := s.withInput("accepted").tryRun("append", "g"); return err == nil })
}
