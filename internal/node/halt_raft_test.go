package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/replica/raftgroup"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/storage/logstore"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

// The halted replica has yet to apply the addition of a learner, which is a voter in the snapshot.
// Applied after the snapshot, that change would demote it, and leave the replica as the only voter.
func TestResumingReplicaAppliesNoMembershipChangeAfterASnapshot(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, halted, added := c.createGroup(), c.nodes[1], c.nodes[2]
		records := g.appendEntries(0, 2)
		added.replaceDisk()
		g.addLearner(added)
		g.requireRecordsOnAll(0, append(records, g.appendEntries(2, 3)...)...)
		summary := g.getSummary(halted)
		response, err := added.readEntryCopies(t.Context(), &pb.EntryRequest{Queries: []*pb.EntryQuery{{GroupId: g.id, FirstIndex: 2, LastIndex: summary.LastIndex}}})
		require.NoError(t, err)
		copies, err := decodeCopies(response.Groups[0])
		require.NoError(t, err)
		own, sender := summary.Group.FindStore(halted.StoreID()), summary.Group.FindStore(added.StoreID()).CloneVT()
		halted.stopWithUnappliedDamage(records[0])
		c.stopNodes()
		halted.start()
		require.NotEmpty(t, g.getSummary(halted).HaltCause)

		base, descriptor := &pb.Position{Index: summary.LastIndex + 10, Term: summary.Term + 1, NextOffset: 3}, summary.Group.CloneVT()
		sender.Learner, descriptor.Index, descriptor.Members = false, base.Index, []*pb.Member{own, sender}
		snapshot, err := (&pb.Snapshot{Base: base, Group: descriptor, State: &pb.GroupState{Index: base.Index, FirstOffset: 3, NextOffset: 3}, Streamed: true}).MarshalVT()
		require.NoError(t, err)
		receive := func(set *replica.Set, kind raftgroup.Kind) {
			set.Receive(sender.StoreId, &replica.Envelope{GroupID: g.id, Kind: kind, From: sender.ReplicaId, To: own.ReplicaId, Term: base.Term, Snapshot: snapshot})
		}
		// The snapshot and the retry of the halt share one turn of the worker.
		halted.workers.getWorker(g.id).post(task{run: func(set *replica.Set) {
			repairedCount, err := halted.store.RepairEntries(t.Context(), map[uint64][]*logstore.Entry{g.id: copies})
			assert.NoError(t, err)
			assert.Equal(t, 1, repairedCount)
			receive(set, raftgroup.KindSnapshot)
			for range 1000 {
				set.Tick()
			}
		}})
		waitUntil(t, "the snapshot is restored", func() bool { return g.getSummary(halted).AppliedIndex >= base.Index })
		time.Sleep(time.Second)
		halted.workers.getWorker(g.id).post(task{run: func(set *replica.Set) {
			receive(set, raftgroup.KindHeartbeat)
			receive(set, raftgroup.KindTimeoutNow)
		}})
		time.Sleep(time.Second)
		summary = g.getSummary(halted)
		require.Equal(t, []uint64{base.Term + 1, 0, base.Index}, []uint64{summary.Term, summary.LeaderStoreId, summary.LastIndex}, "one of two voters must not win alone")
		require.Empty(t, summary.HaltCause)
	})
}

// The worker waits for each failed read, and so do its other groups (I14).
func TestUnreadableUnappliedEntriesAreNotReadOneByOne(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		// A replica saves a checkpoint after 256 entries, and a start does not apply the entries that it covers.
		const entryCount, readDelay = 250, 100 * time.Millisecond
		g, n := c.createGroup(), c.nodes[2]
		g.requireRecordsOnAll(0, g.appendEntries(0, entryCount)...)
		n.compactMainStore()
		g.requireRecordsOnAll(entryCount, g.appendEntries(entryCount, entryCount+1)...)
		c.stopNodes()
		n.setFaults(faultfs.Faults{Rules: []faultfs.Rule{{Operations: []faultfs.Operation{faultfs.OperationRead}, PathPattern: "*.data", Delay: readDelay, Error: faultfs.EIO}}})
		startTime := time.Now()
		n.open()
		summary := g.getSummary(n)
		require.NotEmpty(t, summary.HaltCause)
		require.Equal(t, []uint64{0, entryCount + 1}, []uint64{summary.NextOffset, summary.LastNextOffset}, "every record must be unapplied")
		require.Less(t, time.Since(startTime), 20*readDelay, "the simulated clock counts the failed reads")
		n.setFaults(faultfs.Faults{})
	})
}

func TestDamagedUncommittedEntryOfADamagedSideFileHaltsNothing(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, _ := c.createAppliedGroup(1)
		n := c.nodes[0]
		c.isolateNode(n)
		for offset := range 2 {
			g.startAppend(n, g.makeRecord(1+offset))
			synctest.Wait()
		}
		name := sidestore.FileName{GroupID: g.id, Index: g.getSummary(n).LastIndex - 1}
		n.stopWithUnappliedDamage(g.makeRecord(1))
		n.start()
		n.workers.getWorker(g.id).post(task{run: func(set *replica.Set) {
			set.ReportDamage(name)
			set.Campaign(g.id)
		}})
		require.Empty(t, g.getSummary(n).HaltCause)
		require.EqualValues(t, 1, n.GetStatus().DamagedEntryCount)
	})
}
