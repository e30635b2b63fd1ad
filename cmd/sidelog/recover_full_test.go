package main

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestTruncationsCompleteTheRecoveryOfAFullCluster(t *testing.T) {
	t.Parallel()
	sh, cluster := startCluster(t, devcluster.Config{ExtraArgs: []string{"--max-disk", "256MiB"}})
	names := []string{"a", "b", "c"}
	sh.run(append([]string{"group", "create"}, names...)...)
	var groups []*client.Group
	logClient := devtest.NewClient(t, client.Config{Addresses: sh.addresses})
	for _, name := range names {
		group, err := logClient.OpenGroup(t.Context(), name)
		require.NoError(t, err)
		groups = append(groups, group)
	}
	for _, sizeBytes := range []int{2 << 20, 100_000} {
		record := []byte(generateData(1, sizeBytes))
		var err error
		for index := 0; err == nil; index++ {
			ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
			_, err = groups[index%len(groups)].Append(ctx, record)
			cancel()
		}
		require.Equal(t, api.Code_CODE_DISK_FULL, api.GetCode(err), "%v", err)
	}
	for _, name := range names {
		waitForReplicas(t, sh, name)
	}
	replaceWithEmptyNodes(t, cluster.Nodes[1:]...)
	sh.via(cluster.Nodes[0]).run("recover", "meta", "--accept-data-loss")

	// A group may have room for its copy only once another is truncated.
	pending := slices.Clone(names)
	for range len(names) + 1 {
		_, stderr, err := sh.tryRun("recover", "group", "--all", "--accept-data-loss", "--timeout", "10s")
		t.Log(stderr, err)
		groupIDs := sh.listGroupIDs()
		pending = slices.DeleteFunc(pending, func(name string) bool {
			if catalog.GetGeneration(groupIDs[name]) == 0 {
				return false
			}
			sh.run("truncate", name, "--before", fmt.Sprint(sh.getGroupStatus(name).NextOffset-1))
			return true
		})
		if len(pending) == 0 {
			break
		}
	}
	require.Empty(t, pending)
	for _, name := range names {
		// A truncation returns once it has committed. Each replica deletes its files afterwards, and then reports its space to the leaders.
		nextOffset := sh.getGroupStatus(name).NextOffset
		waitUntil(t, "group "+name+" takes an append", func() bool {
			_, stderr, err := sh.withInput("next").tryRun("append", name)
			if err != nil {
				require.Regexp(t, `the disk of node \S+ is full.*outcome: refused`, stderr)
			}
			return err == nil
		})
		require.Equal(t, nextOffset+1, sh.getGroupStatus(name).NextOffset)
	}
	sh.waitForVerify()
}
