package node

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/replica/raftgroup"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

func addUnknownField[M proto.Message](message M) M {
	message.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1))
	return message
}

func encodeEntry(t testing.TB, entry *pb.Entry) []byte {
	data, err := entry.MarshalVT()
	require.NoError(t, err)
	return data
}

func (g testGroup) describeReplica(n *testNode) *pb.ReplicaSummary {
	g.t.Helper()
	summary, err := n.GetReplica(g.t.Context(), g.id)
	require.NoError(g.t, err)
	return summary
}

// injectEntry gives receivers a committed entry that no check has seen, as a leader of another release could.
func (g testGroup) injectEntry(data []byte, receivers ...*testNode) {
	time.Sleep(time.Second) // Every replica has the whole log by then.
	last := g.describeReplica(g.getLeader())
	index, term := last.LastIndex+1, last.Term+1
	for _, n := range g.nodes {
		g.isolateNode(n)
	}
	for _, n := range receivers {
		sender := g.listOthers(n)[0]
		envelope := &replica.Envelope{
			GroupID: g.id, Kind: raftgroup.KindAppend, From: g.describeReplica(sender).ReplicaId, To: g.describeReplica(n).ReplicaId,
			Term: term, Index: last.LastIndex, LogTerm: last.LastTerm, Commit: index,
			Entries: []logstore.RaftEntry{{Index: index, Term: term, Type: logstore.EntryNormal, Data: data}},
		}
		n.workers.getWorker(g.id).post(task{run: func(set *replica.Set) { set.Receive(sender.StoreID(), envelope) }})
	}
	synctest.Wait()
	g.network.Heal()
}

func (g testGroup) requireHalted(n *testNode, cause string) {
	g.t.Helper()
	waitUntil(g.t, "the replica halts", func() bool { return g.describeReplica(n).HaltCause != "" })
	require.Contains(g.t, g.describeReplica(n).HaltCause, cause)
	require.EqualValues(g.t, 1, n.GetStatus().HaltedReplicaCount)
	check, err := n.CheckReplica(g.t.Context(), g.id, 0, 0)
	require.NoError(g.t, err)
	require.Len(g.t, check.Errors, 1)
	require.Contains(g.t, check.Errors[0], cause)
}

func withOneWorker(n *testNode) { n.options.WorkerCount = 1 }

func TestEntryOfALaterReleaseHaltsOnlyItsGroup(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, other := c.createGroup(), c.createGroup()
		g.appendRecords([]byte("applied"))
		batch := addUnknownField(&pb.Batch{RecordCount: 1, Records: pb.AppendRecord(nil, nil, nil)})
		g.injectEntry(encodeEntry(t, &pb.Entry{Batches: []*pb.Batch{batch}}), c.nodes...)
		for range 2 {
			time.Sleep(90 * time.Second) // It includes a retry.
			other.appendRecords([]byte("other"))
			g.requireRecordsOnAll(0, []byte("applied"))
			for _, n := range c.nodes {
				g.requireHalted(n, "Batch has a field that cluster version")
				summary := g.describeReplica(n)
				require.Equal(t, []uint64{summary.LastIndex - 1, 1, 0}, []uint64{summary.AppliedIndex, summary.NextOffset, summary.LeaderStoreId})
				_, err := g.getStatus(n, api.Consistency_CONSISTENCY_LEADER)
				require.ErrorContains(t, err, "is halted")
				n.restart()
			}
		}
	}, withOneWorker)
}

func TestPanicHaltsOneReplicaWhichVotesAndLaterResumes(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, other, victim := c.createGroup(), c.createGroup(), c.nodes[2]
		g.appendRecords([]byte("first"))
		other.moveLeader(victim)
		// The log refuses this entry after Raft has accepted it and its commit index.
		g.injectEntry([]byte{0xff}, victim)
		g.requireHalted(victim, "decode entry")
		other.appendRecords([]byte("other"))
		g.appendRecords([]byte("second"))
		_, err := g.readRecord(victim, 0, api.Consistency_CONSISTENCY_FOLLOWER)
		require.ErrorContains(t, err, "is halted")

		c.nodes[0].stop()
		waitUntil(t, "the halted replica elects the survivor", func() bool { return g.describeReplica(c.nodes[1]).LeaderStoreId == c.nodes[1].StoreID() })
		g.requireHalted(victim, "decode entry")
		c.nodes[0].start()
		g.requireRecordsOnAll(0, []byte("first"), []byte("second"))
		require.Zero(t, victim.GetStatus().HaltedReplicaCount)
		c.requireCleanStop()
	}, withOneWorker)
}

func TestPanicOnALeaderAnswersItsRequestsAndMovesTheLeadership(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, leader := c.createGroup(), c.nodes[0]
		_, err := leader.submitCommand(t.Context(), &replica.Command{Target: replica.Target{GroupID: g.id}}) // It has no Request.
		require.Equal(t, api.Outcome_OUTCOME_UNKNOWN, api.AsError(err).GetOutcome())
		startTime := time.Now()
		g.requireHalted(leader, "nil pointer")
		g.appendRecords([]byte("data"))
		require.Less(t, time.Since(startTime), 3*time.Second, "virtual time until the next leader")
		g.requireRecordsOnAll(0, []byte("data"))
	})
}

func TestHaltedReplicaStoresEntriesAndNeverLeads(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, halted := c.createGroup(), c.nodes[0]
		halted.HaltReplica(g.id, api.Refusedf(api.Code_CODE_INTERNAL, "test cause"))
		g.requireHalted(halted, "test cause")
		successor := g.getLeader()
		require.NotSame(t, halted, successor)
		successor.stop()
		g.appendRecords([]byte("data"))
		summary := g.describeReplica(halted)
		require.Equal(t, []uint64{0, 1}, []uint64{summary.NextOffset, summary.LastNextOffset})
	})
}

func TestLeaderRefusesWhatItCouldNotApply(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, leader := c.createGroup(), c.nodes[0]
		for _, change := range []func(*pb.Batch){
			func(batch *pb.Batch) { addUnknownField(batch) },
			func(batch *pb.Batch) { batch.ImportFile = addUnknownField(&api.ImportFile{}) },
		} {
			proposal, err := leader.prepareAppend(&api.AppendRequest{GroupId: g.id, Records: []*api.NewRecord{{}}})
			require.NoError(t, err)
			change(proposal.Batch)
			_, err = leader.submitAppend(t.Context(), proposal, 0)
			requireCode(t, api.Code_CODE_INVALID_ARGUMENT, err)
		}
		_, err := leader.submitCommand(t.Context(), &replica.Command{
			Target: replica.Target{GroupID: g.id}, RestoredKeys: []*pb.KeyRecord{{Pinned: true, StreamRun: &api.StreamRun{Index: 1}}},
			Request: &api.CommandRequest{Command: &api.CommandRequest_Restore{Restore: &api.Restore{Id: []byte("id")}}},
		})
		requireCode(t, api.Code_CODE_INVALID_ARGUMENT, err)
		retention := addUnknownField(&api.Retention{MaxBytes: 1})
		_, err = leader.Execute(t.Context(), &api.CommandRequest{GroupId: g.id, Command: &api.CommandRequest_SetRetention{SetRetention: retention}})
		requireCode(t, api.Code_CODE_UPGRADE_REQUIRED, err)
		g.appendRecords([]byte("data"))
		g.requireRecordsOnAll(0, []byte("data"))
	})
}

func TestFaultyEntriesOfEarlierReleasesApplyAlikeOnEveryReplica(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		injectCommand := func(command *pb.Command) { g.injectEntry(encodeEntry(t, &pb.Entry{Command: command}), c.nodes...) }
		injectCommand(&pb.Command{Kind: &pb.Command_SetRetention{SetRetention: addUnknownField(&api.Retention{MaxBytes: 1000})}})
		// After a time mark in the same turn, a skip named the mark's index instead of its own.
		skipIndex := g.describeReplica(g.getLeader()).LastIndex + 1
		injectCommand(&pb.Command{Kind: &pb.Command_Truncate{Truncate: &pb.Truncation{BeforeOffset: 50, ThroughIndex: skipIndex - 1}}})
		g.appendRecords([]byte("data"))
		for _, n := range slices.Repeat(c.nodes, 2) {
			g.requireRecords(n, 50, []byte("data"))
			status, err := g.getStatus(n, api.Consistency_CONSISTENCY_FOLLOWER)
			require.NoError(t, err)
			require.True(t, status.Retention.EqualVT(&api.Retention{MaxBytes: 1000}), "retention %v", status.Retention)
			require.Equal(t, []uint64{50, 51, skipIndex + 1}, []uint64{status.FirstOffset, status.NextOffset, g.describeReplica(n).FirstIndex})
			n.restart()
		}
		c.requireCleanStop()
	})
}

func TestKeysOfAReplicaThatCannotStartAreNotListed(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, victim := c.createGroup(), c.nodes[2]
		victim.stop()
		victim.editStoredLogs(func(stored logstore.StoredReplica) {
			descriptor := stored.Checkpoint.Descriptors[0]
			descriptor.Members = append(descriptor.Members, &pb.Member{ReplicaId: 1, StoreId: 1, Learner: true})
			stored.Checkpoint.State.KeyCount = 1
			stored.Log.SaveCheckpoint(stored.Checkpoint)
		})
		victim.start()
		require.Contains(t, g.describeReplica(victim).HaltCause, "panic")
		victim.workers.getWorker(g.id).post(task{run: func(set *replica.Set) {
			var keyed replica.Listing[*replica.View]
			assert.True(t, set.AddKeyedPage(&keyed))
			assert.Empty(t, keyed.Items)
		}})
		time.Sleep(time.Second)
	})
}

func TestReplicaThatCannotStartStopsNoOtherGroup(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, other, victim := c.createGroup(), c.createGroup(), c.nodes[2]
		// Raft panics on a configuration that lists a member as a voter and as a learner.
		descriptor := g.describeReplica(victim).Group.CloneVT()
		descriptor.GroupId, g.id = 9, 9
		descriptor.Members = append(descriptor.Members, &pb.Member{ReplicaId: 1, StoreId: 1, Learner: true})
		data, err := (&pb.Snapshot{Base: &pb.Position{Index: 1, Term: 1}, Group: descriptor, State: &pb.GroupState{Index: 1}, Streamed: true}).MarshalVT()
		require.NoError(t, err)
		envelope := &replica.Envelope{GroupID: g.id, Kind: raftgroup.KindSnapshot, From: 1, To: 3, Term: 1, Snapshot: data}
		victim.workers.getWorker(g.id).post(task{run: func(set *replica.Set) { set.Receive(c.nodes[0].StoreID(), envelope) }})
		time.Sleep(90 * time.Second)
		require.Contains(t, g.describeReplica(victim).HaltCause, "panic")
		other.appendRecords([]byte("other"))
		other.requireRecordsOnAll(0, []byte("other"))
		require.NoError(t, victim.RemoveReplica(t.Context(), g.id, 3))
		require.Zero(t, victim.GetStatus().HaltedReplicaCount)
		c.requireCleanStop()
	}, withOneWorker)
}

func TestMalformedPlacementRequestsAreRefused(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, leader := c.createGroup(), c.nodes[0]
		requireCode(t, api.Code_CODE_INVALID_ARGUMENT, leader.CreateReplicas(t.Context(), []*pb.Descriptor{nil}))
		for _, change := range []*pb.MembershipChange{nil, {Kind: 99, StoreId: c.nodes[1].StoreID(), DescriptorIndex: 1}} {
			_, err := leader.ChangeMembership(t.Context(), g.id, change)
			requireCode(t, api.Code_CODE_INVALID_ARGUMENT, err)
		}
	})
}
