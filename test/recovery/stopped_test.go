package recovery

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// damagedTail describes the last records of a group. The first of them is damaged on every replica.
type damagedTail struct {
	group       string
	firstOffset uint64
	records     []string
}

// startStoppedGroups returns a cluster whose groups have stopped at their tails, and the preview of their recovery. prepare creates the groups.
// A group stops only at a record that no periodic checkpoint has covered, so the setup starts again if one has.
func startStoppedGroups(t *testing.T, config devcluster.Config, prepare func(clitest.Shell), tails ...damagedTail) (sh clitest.Shell, cluster *devcluster.Cluster, preview string) {
	const maxAttemptCount = 10
	for attempt := range maxAttemptCount {
		sh, cluster = clitest.StartCluster(t, config)
		prepare(sh)
		holders := map[string][]*devcluster.Node{}
		for _, tail := range tails {
			holders[tail.group] = clitest.FindReplicaNodes(sh, cluster, tail.group)
		}
		countReplicasBeyond := func(tail damagedTail, offset uint64) int {
			return len(slices.DeleteFunc(slices.Clone(holders[tail.group]), func(node *devcluster.Node) bool {
				return clitest.GetReplicaStatus(t, node.Address, tail.group).GetNextOffset() <= offset
			}))
		}
		time.Sleep(time.Duration(attempt) * time.Second) // The checkpoints come at fixed times after a start.
		appendTails(sh, tails)
		for _, tail := range tails {
			// A follower may apply the tail only just before its checkpoint, so this waits for the files.
			for _, node := range holders[tail.group] {
				clitest.WaitUntil(t, "the replica has stored the tail", func() bool {
					return slices.ContainsFunc(clitest.ListFiles(t, node.Directory, "db/segment-*"), func(path string) bool {
						return strings.Contains(clitest.ReadFile(t, path), tail.records[len(tail.records)-1])
					})
				})
			}
		}
		devtest.KillNodes(t, cluster.Nodes...)
		for _, tail := range tails {
			for _, node := range holders[tail.group] {
				clitest.DamageText(t, node, "db/segment-*", tail.records[0])
			}
		}
		devtest.StartNodes(t, cluster.Nodes...)
		var isCheckpointed bool
		clitest.WaitUntil(t, "the groups have stopped", func() bool {
			preview, _, _ = sh.TryRun("recover", "group", "--all")
			isCheckpointed = slices.ContainsFunc(tails, func(tail damagedTail) bool { return countReplicasBeyond(tail, tail.firstOffset) > 0 })
			return isCheckpointed || strings.Count(preview, "would keep") == len(tails)
		})
		if !isCheckpointed {
			return sh, cluster, preview
		}
		t.Log("a checkpoint has covered a damaged record")
		devtest.KillNodes(t, cluster.Nodes...)
	}
	require.FailNow(t, "a checkpoint has covered a damaged record in every attempt")
	return sh, cluster, preview
}

// appendTails starts no process, which on a loaded machine takes longer than the interval between checkpoints.
func appendTails(sh clitest.Shell, tails []damagedTail) {
	ctx, cancel := context.WithTimeout(sh.T.Context(), clitest.WaitTimeout)
	defer cancel()
	logClient := devtest.NewClient(sh.T, client.Config{Addresses: sh.Addresses})
	for _, tail := range tails {
		group, err := logClient.OpenGroup(ctx, tail.group)
		require.NoError(sh.T, err)
		for _, record := range tail.records {
			_, err := group.Append(ctx, []byte(record))
			require.NoError(sh.T, err)
		}
	}
}
