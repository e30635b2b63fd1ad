package cluster

import (
	"context"
	"flag"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

var (
	keyedGroupCount = flag.Int("keyed-group-count", 8, "groups of TestKeyedGroupsCatchUpUnderRetention")
	groupKeyCount   = flag.Int("group-key-count", 5000, "keys of each of those groups")
	keyedMaxAge     = flag.Duration("keyed-max-age", 2*time.Second, "retention of those groups")
)

// appendKeys appends one record to each group for each key in [0, keyCount), and returns the number of duplicates.
func appendKeys(t *testing.T, groups []*client.Group, keyCount int) int64 {
	var pending sync.WaitGroup
	var duplicateCount atomic.Int64
	pending.Add(keyCount * len(groups))
	for number := range keyCount * len(groups) {
		groups[number%len(groups)].AppendAsync(t.Context(), []byte("record"), func(result client.AppendResult, err error) {
			defer pending.Done()
			if assert.NoError(t, err) && result.Duplicate {
				duplicateCount.Add(1)
			}
		}, client.WithKey(strconv.Itoa(number/len(groups))))
	}
	pending.Wait()
	return duplicateCount.Load()
}

// writeKeys appends about 7 new keys a second until ctx ends.
func writeKeys(ctx context.Context, group *client.Group) error {
	for number := 0; ctx.Err() == nil; number++ {
		if _, err := group.Append(ctx, []byte("record"), client.WithKey(fmt.Sprint("later-", number))); err != nil && ctx.Err() == nil {
			return err
		}
		time.Sleep(time.Second / 7)
	}
	return nil
}

func TestKeyedGroupsCatchUpUnderRetention(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{NodeCount: 3})
	c := devtest.NewClient(t, client.Config{Addresses: cluster.Addresses()})
	ctx, stopWriters := context.WithCancel(t.Context())
	var writers errgroup.Group
	defer func() {
		stopWriters()
		require.NoError(t, writers.Wait())
	}()
	groups := make([]*client.Group, *keyedGroupCount)
	for index := range groups {
		var err error
		groups[index], err = c.CreateGroup(ctx, fmt.Sprint("group", index), 3)
		require.NoError(t, err)
		sh.Run("group", "set", groups[index].Name(), "--max-age", keyedMaxAge.String())
		writers.Go(func() error { return writeKeys(ctx, groups[index]) })
	}
	appendKeys(t, groups, *groupKeyCount)

	restarted := cluster.Nodes[2]
	require.NoError(t, restarted.Kill())
	keyCount := *groupKeyCount + 100
	appendKeys(t, groups, keyCount)
	last := groups[len(groups)-1]
	status, err := last.GetStatus(ctx, client.ReadOptions{})
	require.NoError(t, err)
	clitest.WaitUntil(t, "the missed records are truncated", func() bool {
		current, _ := last.GetStatus(ctx, client.ReadOptions{})
		return current.GetFirstOffset() > status.NextOffset
	})
	require.NoError(t, restarted.Restart(ctx))
	restartTime := time.Now()
	for _, group := range groups {
		clitest.WaitUntil(t, group.Name()+" has caught up", func() bool {
			leader, _ := group.GetStatus(ctx, client.ReadOptions{})
			follower, _ := group.GetStatus(ctx, client.ReadOptions{Follower: true, Address: restarted.Address})
			return leader != nil && follower.GetNextOffset() >= leader.NextOffset
		})
	}
	t.Logf("%d groups caught up in %v", len(groups), time.Since(restartTime))

	// The restarted node is the only one left that may lead.
	sh.Run("node", "drain", cluster.Nodes[0].Address)
	sh.Run("node", "drain", cluster.Nodes[1].Address)
	for _, group := range groups {
		clitest.WaitUntil(t, "the restarted node leads "+group.Name(), func() bool {
			status, _ := group.GetStatus(ctx, client.ReadOptions{})
			return status.GetLeader() == restarted.Address
		})
	}
	require.EqualValues(t, keyCount*len(groups), appendKeys(t, groups, keyCount))
	sh.Run("verify")
}
