package node

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/storage/segmentlog"
	"github.com/milvale/sidelog/internal/testing/slow"
)

func newClusterOfSize(t *testing.T, nodeCount int) *testCluster {
	c := newCluster(t)
	for len(c.nodes) < nodeCount {
		n := &testNode{cluster: c, baseFS: vfs.NewMem(), options: c.nodes[0].options, wrapConn: c.nodes[0].wrapConn}
		n.options.Address = fmt.Sprintf("node%d", len(c.nodes))
		n.options.Dial = c.network.NewDialer(n.options.Address)
		c.nodes = append(c.nodes, n)
	}
	return c
}

// runClusterOfSize is runCluster with nodeCount nodes, which must be at least 3.
func runClusterOfSize(t *testing.T, nodeCount int, test func(*testing.T, *testCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newClusterOfSize(t, nodeCount)
		c.startNodes()
		c.joinNodes()
		test(t, c)
	})
}

// createGroupOn returns a group whose first leader is voters[0].
func (c *testCluster) createGroupOn(voters []*testNode) testGroup {
	g, storeIDs := testGroup{c, c.nextGroupID}, []uint64(nil)
	c.nextGroupID++
	for _, n := range voters {
		storeIDs = append(storeIDs, n.StoreID())
	}
	for _, n := range voters {
		require.NoError(c.t, n.CreateReplicas(c.t.Context(), []*pb.Descriptor{catalog.NewDescriptor(g.id, fmt.Sprintf("group%d", g.id), storeIDs)}))
	}
	g.moveLeader(voters[0])
	return g
}

func (n *testNode) crashWithTornTransaction() {
	n.crashNode()
	path, content := n.readLastSegment(nil)
	transactions := segmentlog.ListTransactions(content)
	n.overwriteSegment(path, transactions[len(transactions)-1].End, []byte("the start of a transaction"))
}

func (g testGroup) requireLeaderWithin(timeout time.Duration) {
	g.t.Helper()
	startTime := time.Now()
	g.getLeader()
	require.Less(g.t, time.Since(startTime), timeout)
}

// The two voters that lack the record form a majority with the one whose transaction is altered.
func TestAlteredLastTransactionLosesNoAcknowledgedRecordOfFiveVoters(t *testing.T) {
	runClusterOfSize(t, 5, func(t *testing.T, c *testCluster) {
		g := c.createGroupOn(c.nodes)
		records := g.appendEntries(0, 1)
		time.Sleep(sweepTime)
		c.nodes[3].stop()
		c.nodes[4].stop()
		time.Sleep(time.Second)
		records = append(records, g.appendEntries(1, 2)...)
		for _, n := range c.nodes[:3] {
			n.crashNode()
		}
		logEndDamages["header"](c.nodes[2], records[1])
		for _, n := range c.nodes[2:] {
			n.start()
		}
		time.Sleep(time.Minute)
		c.nodes[1].start()
		g.requireRecords(c.nodes[3], 0, records...)
	})
}

func TestElectionAfterTornTransactionsOnAllNodesEndsInTime(t *testing.T) {
	slow.SkipIfShort(t)
	for _, test := range []struct {
		voterCount, startedCount int
		timeout                  time.Duration
	}{{1, 1, 2 * time.Second}, {3, 2, 3 * time.Second}, {5, 5, 4 * time.Second}, {5, 4, 4 * time.Second}, {5, 3, 4 * time.Second}} {
		t.Run(fmt.Sprintf("%d of %d voters", test.startedCount, test.voterCount), func(t *testing.T) {
			runClusterOfSize(t, max(test.voterCount, 3), func(t *testing.T, c *testCluster) {
				voters, groups := c.nodes[:test.voterCount], []testGroup(nil)
				for range 10 {
					groups = append(groups, c.createGroupOn(voters))
				}
				time.Sleep(time.Second)
				for _, n := range voters {
					n.crashWithTornTransaction()
				}
				for _, n := range voters[:test.startedCount] {
					n.start()
				}
				deadline := time.Now().Add(test.timeout)
				for _, g := range groups {
					g.requireLeaderWithin(time.Until(deadline))
				}
			})
		})
	}
}

func TestFailoverIsNotDelayedByAnEarlierTornTransaction(t *testing.T) {
	for name, isBlocked := range map[string]bool{"idle group": false, "blocked on a payload of an earlier term": true} {
		t.Run(name, func(t *testing.T) {
			runClusterOfSize(t, 3, func(t *testing.T, c *testCluster) {
				g, _ := c.createAppliedGroup(1)
				restarted := c.nodes[2]
				restarted.crashWithTornTransaction()
				restarted.faults = faultfs.New(restarted.baseFS, 1)
				if isBlocked {
					g.appendRecords(generateData(1, 1<<20))
					g.moveLeader(c.nodes[1])
				}
				restarted.open()
				if isBlocked {
					restarted.setFaults(faultfs.Faults{Rules: []faultfs.Rule{{Operations: []faultfs.Operation{faultfs.OperationCreate}, PathPattern: "side/*", Error: faultfs.EIO}}})
				}
				time.Sleep(2 * time.Second)
				require.EqualValues(t, 1, g.getSummary(restarted).NextOffset)
				g.getLeader().crashNode()
				restarted.setFaults(faultfs.Faults{})
				g.requireLeaderWithin(3 * time.Second)
			})
		})
	}
}

// Only the candidates know that the group has a live quorum.
func TestVoterWithATornTransactionAndAnObsoleteConfigurationVotes(t *testing.T) {
	runClusterOfSize(t, 4, func(t *testing.T, c *testCluster) {
		leader, removed, restarted, added := c.nodes[0], c.nodes[1], c.nodes[2], c.nodes[3]
		g, records := c.createAppliedGroup(1)
		restarted.crashWithTornTransaction()
		g.replaceMember(removed.StoreID(), added)
		records = append(records, g.appendEntries(1, 2)...)
		time.Sleep(time.Second)
		removed.stop()
		leader.stop()
		restarted.start()
		g.requireLeaderWithin(10 * time.Second)
		g.requireRecords(restarted, 0, records...)
	})
}
