package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/replica"
)

func (g testGroup) tryAppendSnapshot(coversBefore uint64, sizeBytes int) error {
	_, err := g.tryAppend(generateData(9, sizeBytes), &api.AppendOptions{SnapshotCoversBefore: &coversBefore})
	return err
}

// requireStableSnapshot takes nil for a group without a snapshot.
func (g testGroup) requireStableSnapshot(firstOffset uint64, expected *api.Snapshot) {
	g.t.Helper()
	g.requireStableFirstOffset(firstOffset)
	_, status := g.findLeader()
	require.True(g.t, expected.EqualVT(status.Snapshot), "snapshot %v, expected %v", status.Snapshot, expected)
}

func TestDropOldestKeepsSnapshotUntilLaterRecordsExceedLimit(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		for _, snapshotBytes := range []int{1, 900, payloadBytes} {
			g := c.createGroup()
			g.setRetention(&api.Retention{MaxBytes: 1000, DropOldest: true})
			g.appendRecords(repeatRecord(10, 100)...)
			require.NoError(t, g.tryAppendSnapshot(2, snapshotBytes))
			g.appendRecords(repeatRecord(10, 100)...)
			g.requireStableSnapshot(2, &api.Snapshot{Offset: 10, CoversBefore: 2})
			g.appendRecords([]byte("x"))
			g.requireStableSnapshot(12, nil)
		}
	})
}

func TestMaxAgeKeepsSnapshotUntilItsRecordExpires(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		g.setRetention(&api.Retention{MaxAgeMs: uint64(time.Minute.Milliseconds())})
		g.appendRecords(repeatRecord(4, 100)...)
		time.Sleep(50 * time.Second)
		require.NoError(t, g.tryAppendSnapshot(2, 100))
		time.Sleep(30 * time.Second)
		g.requireStableSnapshot(2, &api.Snapshot{Offset: 4, CoversBefore: 2})
		require.NoError(t, g.tryAppendSnapshot(3, 100))
		g.requireStableSnapshot(3, &api.Snapshot{Offset: 5, CoversBefore: 3})
		time.Sleep(time.Minute)
		g.requireStableSnapshot(6, nil)
	})
}

func TestPolicyTruncationKeepsSnapshotAppendedAfterItsPlan(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, policy := c.createGroup(), &api.Retention{MaxBytes: 1 << 20, DropOldest: true}
		g.setRetention(policy)
		g.appendRecords(repeatRecord(4, 100)...)
		planned := &api.CommandRequest{Command: &api.CommandRequest_Truncate{Truncate: &api.Truncate{BeforeOffset: 4, Force: true}}}
		require.NoError(t, g.tryAppendSnapshot(2, 100))
		_, err := g.getLeader().submitCommand(t.Context(), &replica.Command{Target: replica.Target{GroupID: g.id}, Request: planned, Policy: policy})
		requireCode(t, api.Code_CODE_FORCE_REQUIRED, err)
	})
}

func TestSnapshotThatCannotBecomeLatestIsRefused(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		g.appendRecords(repeatRecord(6, 100)...)
		g.truncateBefore(2)
		require.NoError(t, g.tryAppendSnapshot(2, 100))
		require.NoError(t, g.tryAppendSnapshot(4, 100))
		for _, sizeBytes := range []int{100, payloadBytes} {
			requireCode(t, api.Code_CODE_TRUNCATED, g.tryAppendSnapshot(1, sizeBytes))
			requireCode(t, api.Code_CODE_CONFLICT, g.tryAppendSnapshot(3, sizeBytes))
		}
		require.NoError(t, g.tryAppendSnapshot(4, 100))
		g.requireStableSnapshot(2, &api.Snapshot{Offset: 8, CoversBefore: 4})
	})
}

func TestPolicyTruncatesNothingByACursorDeletedAfterItsPlan(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, policy := c.createGroup(), &api.Retention{TruncateConsumed: true}
		g.setRetention(policy)
		g.appendRecords(repeatRecord(4, 100)...)
		planned := policy.ComputeTruncation(0, 0, []*api.Cursor{{Name: "deleted", Offset: 4}}, nil)
		_, err := g.getLeader().executeCommand(t.Context(), &api.CommandRequest{GroupId: g.id, Command: &api.CommandRequest_Truncate{Truncate: planned}}, policy)
		requireCode(t, api.Code_CODE_CONFLICT, err)
		g.requireStableFirstOffset(0)
	})
}
