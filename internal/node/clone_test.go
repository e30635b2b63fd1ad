package node

import (
	"context"
	"math"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/slow"
)

const cloneGroupID = 100

func (g testGroup) cloneReplica(n *testNode) (testGroup, *api.RecoverGroupResponse, error) {
	descriptor := catalog.NewDescriptor(cloneGroupID, "clone", []uint64{n.StoreID()})
	summary, err := n.CloneReplica(g.t.Context(), &pb.CloneRequest{SourceGroupId: g.id, Group: descriptor})
	return testGroup{g.testCluster, cloneGroupID}, summary, err
}

func TestCloneKeepsUncommittedEntries(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, data := createGroupWithPayload(c)
		survivor := c.nodes[0]
		c.isolateNode(survivor)
		survivor.Append(&api.AppendRequest{
			GroupId: g.id, Records: []*api.NewRecord{{Data: []byte("uncommitted")}}, Options: &api.AppendOptions{IdempotencyKey: "key"},
		}, func(*api.AppendResponse) {})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.Error(t, survivor.MarkDeleted(ctx, g.id, true, 0))

		clone, summary, err := g.cloneReplica(survivor)
		require.NoError(t, err)
		require.Equal(t, []uint64{2, 3}, []uint64{summary.CommittedOffset, summary.NextOffset})
		require.NoError(t, survivor.RemoveReplica(t.Context(), g.id, math.MaxUint64))
		survivor.restart()
		clone.requireRecords(survivor, 0, data, []byte("after"), []byte("uncommitted"))
		require.True(t, clone.hasKey("key"))
		_, err = clone.tryAppend([]byte("one copy"), nil)
		require.ErrorContains(t, err, "it has 1 voters, and writes need 3")
		c.requireCleanStop()
	})
}

func TestCloneOfReplicaThatIsCatchingUp(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, survivor := c.createGroup(), c.nodes[2]
		survivor.stop()
		g.appendRecords([]byte("truncated"))
		g.appendWithOptions([]byte("kept"), &api.AppendOptions{IdempotencyKey: "kept"})
		g.appendWithOptions(generateData(1, payloadBytes), &api.AppendOptions{IdempotencyKey: "lost", SnapshotCoversBefore: new(uint64(2))})
		g.setCursor("reader", 3)
		g.truncateBefore(1)
		c.isolateNode(survivor)
		survivor.start()
		survivor.setFaults(faultfs.Faults{Rules: []faultfs.Rule{{Operations: []faultfs.Operation{faultfs.OperationCreate}, PathPattern: "side/*", Error: faultfs.EIO}}})
		c.network.Heal()
		g.requireRecords(survivor, 1, []byte("kept"))
		c.isolateNode(survivor)

		clone, _, err := g.cloneReplica(survivor)
		require.NoError(t, err)
		_, status := clone.findLeader()
		require.Equal(t, []uint64{1, 2, 2}, []uint64{status.FirstOffset, status.NextOffset, status.Cursors[0].Offset})
		require.Nil(t, status.Snapshot)
		require.True(t, clone.hasKey("kept"))
		require.False(t, clone.hasKey("lost"))
	})
}

func TestAbandonedCloneLeavesNothing(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, data := createGroupWithPayload(c)
		require.NoError(t, c.nodes[0].RemoveReplica(t.Context(), cloneGroupID, math.MaxUint64))
		_, _, err := g.cloneReplica(c.nodes[0])
		require.ErrorContains(t, err, "abandoned")
		c.waitForSideFiles(1)
		g.requireRecordsOnAll(0, data)
		c.requireCleanStop()
	})
}

func TestInterruptedCloneIsCompleteOrUnreadable(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, data := createGroupWithPayload(c)
		records := append([][]byte{data, []byte("after")}, repeatRecord(30, 200<<10)...)
		g.appendRecords(records[2:]...)
		survivor := c.nodes[0]
		c.nodes[1].stop()
		c.nodes[2].stop()
		var mutex sync.Mutex
		var images []vfs.FS
		// An image from before a sync may hold the whole pending write. One from
		// before a file's next write holds exactly the synced ones, whatever its seed.
		isSynced := map[string]bool{}
		survivor.faults.SetObserver(func(event faultfs.Event) {
			mutex.Lock()
			defer mutex.Unlock()
			isSync := event.Operation == faultfs.OperationSync || event.Operation == faultfs.OperationSyncDirectory
			if isSync || isSynced[event.Path] {
				images = append(images, survivor.takeCrashImage(uint64(len(images))))
			}
			isSynced[event.Path] = isSync
		})
		clone, _, err := g.cloneReplica(survivor)
		require.NoError(t, err)
		survivor.faults.SetObserver(nil)
		images = append(images, survivor.takeCrashImage(0))
		survivor.stop()

		outcomes := map[string]bool{}
		for _, survivor.baseFS = range images {
			survivor.start()
			g.requireRecords(survivor, 0, records[:len(records)-1]...)
			if summary, err := survivor.GetReplica(t.Context(), clone.id); err != nil {
				outcomes["absent"] = true
			} else if summary.Deleted {
				outcomes["partial"] = true
				_, err := clone.getStatus(survivor, api.Consistency_CONSISTENCY_FOLLOWER)
				requireCode(t, api.Code_CODE_GROUP_NOT_FOUND, err)
			} else {
				outcomes["complete"] = true
				clone.requireRecords(survivor, 0, records...)
			}
			c.requireCleanStop()
		}
		require.Len(t, outcomes, 3, "%v", outcomes)
	})
}

func TestCloneDropsRestoredKeyOfLostRecord(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, restoreID := c.createGroup(), make([]byte, 16)
		g.executeCommand(&api.CommandRequest{Command: &api.CommandRequest_Restore{Restore: &api.Restore{Id: restoreID}}})
		keys, records := []string{"first", "lost", "last"}, [][]byte{{1}, generateData(1, api.SideloadThresholdBytes), {2}}
		source := c.createGroup()
		for offset, key := range keys {
			source.appendWithOptions(records[offset], &api.AppendOptions{IdempotencyKey: key})
			g.appendWithOptions(records[offset], &api.AppendOptions{RestoredTimeUnixMs: new(time.Now().UnixMilli())})
		}
		saved, err := source.getLeader().ListKeys(t.Context(), &api.ListKeysRequest{GroupId: source.id})
		require.NoError(t, err)
		step := &api.Restore{Id: restoreID, Finish: true}
		for _, key := range saved.Keys {
			step.Keys = append(step.Keys, key.Record)
		}
		survivor := g.getLeader()
		c.isolateNode(survivor)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err = survivor.Execute(ctx, &api.CommandRequest{GroupId: g.id, Command: &api.CommandRequest_Restore{Restore: step}})
		require.Error(t, err)
		require.Positive(t, survivor.removeSideFiles(""))

		descriptor := catalog.NewDescriptor(cloneGroupID, "clone", []uint64{survivor.StoreID()})
		report, err := survivor.CloneReplica(t.Context(), &pb.CloneRequest{SourceGroupId: g.id, Group: descriptor, FillLost: true})
		require.NoError(t, err)
		require.Equal(t, "[1, 2)", api.FormatOffsetRanges(report.LostOffsets))
		for _, key := range keys {
			require.Equal(t, key != "lost", testGroup{c, cloneGroupID}.hasKey(key), "presence of key %q", key)
		}
	})
}
