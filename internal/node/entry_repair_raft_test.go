package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
)

// These scenarios cover Raft's rules for a replica with a damaged unapplied entry (I13).

// stopWithUnappliedDamage stops the node, whose next start must apply the damaged records again.
func (n *testNode) stopWithUnappliedDamage(records ...[]byte) {
	n.damageEntries(records...)
	n.stop()
}

func TestRepairNeedsNoLeader(t *testing.T) {
	runDamageTest(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		records := g.appendEntries(0, 5)
		g.requireRecordsOnAll(0, records...)
		for index, n := range c.nodes {
			n.stopWithUnappliedDamage(records[index])
			c.isolateNode(n)
		}
		c.startNodes()
		for index, n := range c.nodes {
			summary := g.getSummary(n)
			require.NotEmpty(t, summary.HaltCause)
			require.Equal(t, []uint64{uint64(index), 5}, []uint64{summary.NextOffset, summary.LastNextOffset})
		}
		c.network.Heal()
		g.requireRecordsOnAll(0, append(records, g.appendEntries(5, 6)...)...)
	})
}

// Nodes 0 and 1 committed the record. If node 1 dropped it, nodes 1 and 2 would elect a leader without it.
func TestDamagedLastEntryStillDeniesItsVoteToAShorterLog(t *testing.T) {
	runDamageTest(t, func(t *testing.T, c *testCluster) {
		g, records := c.createAppliedGroup(1)
		c.nodes[2].stop()
		records = append(records, g.appendEntries(1, 2)...)
		expected := g.getSummary(c.nodes[1])
		c.nodes[0].stop()
		c.nodes[1].stopWithUnappliedDamage(records[1])
		c.nodes[1].start()
		c.nodes[2].start()
		g.requireNoLeader(c.nodes[1:]...)
		actual := g.getSummary(c.nodes[1])
		require.Equal(t, []uint64{expected.Term, expected.LastIndex, expected.LastTerm}, []uint64{actual.Term, actual.LastIndex, actual.LastTerm})
		c.nodes[0].start()
		g.requireRecordsOnAll(0, append(records, g.appendEntries(2, 3)...)...)
		g.moveLeader(c.nodes[1])
	})
}

func TestReplicaWithADamagedUncommittedEntryVotesAndIsOverwritten(t *testing.T) {
	runDamageTest(t, func(t *testing.T, c *testCluster) {
		g, records := c.createAppliedGroup(1)
		damaged, uncommitted := c.nodes[0], []byte("<never committed>")
		c.isolateNode(damaged)
		g.startAppend(damaged, uncommitted)
		time.Sleep(time.Second)
		damaged.stopWithUnappliedDamage(uncommitted)
		c.stopNodes()
		c.network.Heal()
		c.nodes[1].start()
		c.nodes[2].start()
		records = append(records, g.appendEntries(1, 3)...)
		stopped := g.getLeader()
		stopped.stop()
		damaged.start()
		records = append(records, g.appendEntries(3, 4)...)
		g.requireRecords(damaged, 0, records...)
		require.Zero(t, damaged.GetStatus().RepairedEntryCount, "a copy of another term must not repair the entry")
		g.moveLeader(damaged)
	})
}

func TestUnappliedEntryWithoutAnIntactCopyStopsOnlyItsGroup(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		other, g := c.createGroup(), c.createGroup()
		records := g.appendEntries(0, 3)
		g.requireRecordsOnAll(0, records...)
		for _, n := range c.nodes {
			n.stopWithUnappliedDamage(records[1])
		}
		c.startNodes()
		g.requireNoLeader(c.nodes...)
		for _, n := range c.nodes {
			summary := g.getSummary(n)
			require.Equal(t, []uint64{1, 3}, []uint64{summary.NextOffset, summary.LastNextOffset})
		}
		g.requireRecordsOnAll(0, records[0])
		other.requireRecordsOnAll(0, other.appendEntries(0, 1)...)
	})
}

func TestSnapshotReplacesADamagedEntryThatPeersTruncated(t *testing.T) {
	runDamageTest(t, func(t *testing.T, c *testCluster) {
		g, damaged := c.createGroup(), c.nodes[2]
		records := g.appendEntries(0, 4)
		g.requireRecordsOnAll(0, records...)
		damaged.stopWithUnappliedDamage(records[0])
		g.appendWithOptions(g.makeRecord(4), &api.AppendOptions{IdempotencyKey: "key"})
		g.truncateBefore(2)
		damaged.start()
		g.requireRecords(damaged, 2, records[2], records[3], g.makeRecord(4))
		g.moveLeader(damaged)
		require.True(t, g.appendWithOptions(g.makeRecord(4), &api.AppendOptions{IdempotencyKey: "key"}).Duplicate)
		damaged.restart()
		g.requireRecordsOnAll(5, g.appendEntries(5, 6)...)
	})
}

func TestHaltedReplicasFindAMemberThatTheyDoNotKnowYet(t *testing.T) {
	runDamageTest(t, func(t *testing.T, c *testCluster) {
		g, learner := c.createGroup(), c.nodes[2]
		records := g.appendEntries(0, 2)
		learner.replaceDisk()
		g.addLearner(learner)
		g.requireRecordsOnAll(0, records...)
		for _, n := range c.nodes[:2] {
			n.stopWithUnappliedDamage(records[0])
		}
		for _, n := range c.nodes[:2] {
			n.start()
			require.Nil(t, g.getSummary(n).Group.FindStore(learner.StoreID()))
		}
		g.requireRecordsOnAll(0, records...)
	})
}

// A copy carries its source's commit index, which a leader of an earlier term must never see.
func TestReplicaEntersTheTermOfItsSourceBeforeItStoresACopy(t *testing.T) {
	runDamageTest(t, func(t *testing.T, c *testCluster) {
		g, _ := c.createAppliedGroup(1)
		source, receiver := c.nodes[1], c.nodes[2]
		c.isolateNode(receiver)
		g.moveLeader(source)
		require.Less(t, g.getSummary(receiver).Term, g.getSummary(source).Term)
		g.copyEntries(source, receiver)
		receiver.crashNode()
		receiver.start()
		require.Equal(t, g.getSummary(source).Term, g.getSummary(receiver).Term)
	})
}

func TestRepairedLastEntryRestoresTheCommitIndex(t *testing.T) {
	runDamageTest(t, func(t *testing.T, c *testCluster) {
		g, damaged := c.createGroup(), c.nodes[2]
		// As part of each majority, the node stores each entry before its commit. Only the second then holds the first's.
		c.isolateNode(c.nodes[1])
		records := g.appendEntries(0, 2)
		c.network.Heal()
		g.requireRecordsOnAll(0, records...)
		damaged.stopWithUnappliedDamage(records[1])
		c.isolateNode(damaged)
		damaged.start()
		require.Zero(t, g.getSummary(damaged).NextOffset)
		g.copyEntries(c.nodes[0], damaged)
		waitUntil(t, "the first record is applied without a leader", func() bool { return g.getSummary(damaged).NextOffset > 0 })
	})
}

// copyEntries runs one repair exchange without the network.
func (g testGroup) copyEntries(source, receiver *testNode) {
	query := &pb.EntryQuery{GroupId: g.id, FirstIndex: 2, LastIndex: g.getSummary(receiver).LastIndex}
	response, err := source.readEntryCopies(g.t.Context(), &pb.EntryRequest{Queries: []*pb.EntryQuery{query}})
	require.NoError(g.t, err)
	require.NoError(g.t, receiver.entryRepairer.storeCopies(source.StoreID(), response.Groups))
}

// The voters cannot campaign, and they are not halted, because they do not know that the damaged entry is committed.
func TestLeaderlessReplicasFindAMemberThatTheyDoNotKnowYet(t *testing.T) {
	runDamageTest(t, func(t *testing.T, c *testCluster) {
		g, records := c.createAppliedGroup(1)
		learner := c.nodes[2]
		learner.replaceDisk()
		g.addLearner(learner)
		records = append(records, g.appendEntries(1, 2)...)
		g.requireRecordsOnAll(0, records...)
		for _, n := range c.nodes[:2] {
			n.stopWithUnappliedDamage(records[1])
		}
		for _, n := range c.nodes[:2] {
			n.start()
			require.Nil(t, g.getSummary(n).Group.FindStore(learner.StoreID()))
			require.Empty(t, g.getSummary(n).HaltCause)
		}
		g.requireRecordsOnAll(0, records...)
	})
}
