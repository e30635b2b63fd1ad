package node

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/storage/faultfs"
)

func (g testGroup) addOtherVoters(voter *testNode) {
	for _, n := range g.nodes {
		if n != voter {
			g.addVoter(n)
		}
	}
}

func TestCloneTruncatesNothingUntilItsRetentionIsSetAgain(t *testing.T) {
	maxAge := &api.Retention{MaxAgeMs: 60_000}
	for name, retention := range map[string]*api.Retention{"own": maxAge, "default": {UseClusterDefault: true}} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				g := c.createGroup()
				g.appendRecords([]byte("record"))
				survivor := g.getLeader()
				c.isolateNode(survivor)
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				// The clone applies this uncommitted command, which must not end the suspension.
				_, err := survivor.Execute(ctx, &api.CommandRequest{GroupId: g.id, Command: &api.CommandRequest_SetRetention{SetRetention: retention}})
				require.Error(t, err)

				clone, _, err := g.cloneReplica(survivor)
				require.NoError(t, err)
				survivor.restart()
				c.network.Heal()
				clone.addOtherVoters(survivor)
				defer c.serveDefaultRetention(maxAge)()
				time.Sleep(2 * time.Minute)
				clone.requireStableFirstOffset(0)
				_, status := clone.findLeader()
				require.Equal(t, []any{true, maxAge.MaxAgeMs}, []any{status.RetentionSuspended, status.Retention.MaxAgeMs})
				page, err := clone.getLeader().ListKeys(t.Context(), &api.ListKeysRequest{GroupId: clone.id})
				require.NoError(t, err)
				require.False(t, page.Status.RetentionSuspended, "release 9e0eb49 cannot read a backup with that field")

				clone.setRetention(retention)
				clone.requireStableFirstOffset(1)
				_, status = clone.findLeader()
				require.False(t, status.RetentionSuspended)
			})
		})
	}
}

func TestBackupStatusOfACloneTruncatesNothing(t *testing.T) {
	for name, test := range map[string]struct{ retention, expected *api.Retention }{
		"default":     {&api.Retention{UseClusterDefault: true}, &api.Retention{}},
		"drop oldest": {&api.Retention{MaxBytes: 100, DropOldest: true}, &api.Retention{}},
		"byte limit":  {&api.Retention{MaxBytes: 100, MaxAgeMs: 60_000, TruncateConsumed: true}, &api.Retention{MaxBytes: 100}},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				g := c.createGroup()
				g.setRetention(test.retention)
				survivor := g.getLeader()
				clone, _, err := g.cloneReplica(survivor)
				require.NoError(t, err)
				clone.addOtherVoters(survivor)
				requireRetentions := func(expected, expectedSuspended *api.Retention) {
					page, err := clone.getLeader().ListKeys(t.Context(), &api.ListKeysRequest{GroupId: clone.id})
					require.NoError(t, err)
					require.True(t, expected.EqualVT(page.Status.Retention) && expectedSuspended.EqualVT(page.SuspendedRetention), "%v", page)
				}
				requireRetentions(test.expected, test.retention)
				clone.setRetention(test.retention)
				requireRetentions(test.retention, nil)
			})
		})
	}
}

func TestSuspendedRetentionCanBeSetAgainOnAFullDisk(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, retention := c.createGroup(), &api.Retention{TruncateConsumed: true}
		g.setRetention(retention)
		g.appendRecords([]byte("record"))
		survivor := g.getLeader()
		clone, _, err := g.cloneReplica(survivor)
		require.NoError(t, err)
		clone.addOtherVoters(survivor)
		for _, n := range c.nodes {
			n.setFaults(faultfs.Faults{FreeBytes: new(int64(0))})
			defer n.setFaults(faultfs.Faults{})
		}
		requireCode(t, api.Code_CODE_DISK_FULL, clone.repeatFence(20_000))
		require.NoError(t, clone.executeAtLeader(&api.CommandRequest{Command: &api.CommandRequest_SetRetention{SetRetention: retention}}))
	}, withTinyReserve)
}
