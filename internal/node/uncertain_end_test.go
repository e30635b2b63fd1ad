package node

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/storage/identity"
	"github.com/milvale/sidelog/internal/storage/logstore"
	"github.com/milvale/sidelog/internal/storage/segmentlog"
	"github.com/milvale/sidelog/internal/testing/faultfs"
	"github.com/milvale/sidelog/internal/testing/knownbug"
)

const format3WaitTitle = "Before cluster version 4, a torn write can make a majority wait for the other voters"

func runVersion3Cluster(t *testing.T, test func(*testing.T, *testCluster)) {
	runVersion3ClusterOfSize(t, 3, test)
}

func runVersion3ClusterOfSize(t *testing.T, nodeCount int, test func(*testing.T, *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := newClusterOfSize(t, nodeCount)
		c.startNodes()
		c.joinNodesAtVersion(pb.ClusterVersion3)
		test(t, c)
	})
}

// loseLastFrame stops all nodes. Only the first has the record "acknowledged", and the third has frameBytes in place of its frame.
func (c *testCluster) loseLastFrame(frameBytes []byte) testGroup {
	g := c.createGroup()
	c.nodes[1].stop()
	g.loseLastFrameOn(c.nodes[2:], frameBytes)
	return g
}

// loseLastFrameOn is loseLastFrame for a group whose running voters are the first node and damagedNodes.
func (g testGroup) loseLastFrameOn(damagedNodes []*testNode, frameBytes []byte) {
	time.Sleep(15 * time.Second)
	images := map[*testNode]vfs.FS{}
	for _, n := range damagedNodes {
		images[n] = n.takeCrashImage(1)
		// The acknowledgement arrives after the leader's own commit, which would save its sync position.
		n.setFaults(faultfs.Faults{Rules: []faultfs.Rule{{Operations: []faultfs.Operation{faultfs.OperationRename}, Delay: time.Millisecond}}})
	}
	g.appendRecords([]byte("acknowledged"))
	g.nodes[0].stopOnCrashImage()
	for _, n := range damagedNodes {
		n.stop()
		n.baseFS = images[n]
		path, content := n.readLastSegment(nil)
		frames := segmentlog.ListFrames(content)
		n.overwriteSegment(path, frames[len(frames)-1].End, frameBytes)
	}
}

func TestAlteredLastFrameOfAnEarlierReleaseLosesNoAcknowledgedRecord(t *testing.T) {
	checkUncertainEndIsBounded(t, func(c *testCluster) testGroup { return c.loseLastFrame([]byte("an altered frame")) })
}

func TestOldCopyBelowVersion4LosesNoAcknowledgedRecord(t *testing.T) {
	checkUncertainEndIsBounded(t, func(c *testCluster) testGroup {
		g, n := c.loseLastFrame(make([]byte, 16)), c.nodes[2]
		require.NoError(t, n.baseFS.Remove(n.options.Directory+"/"+n.findMarkerName())) // The store then counts as restored.
		return g
	})
}

func (n *testNode) findMarkerName() string {
	names, err := n.baseFS.List(n.options.Directory)
	require.NoError(n.cluster.t, err)
	return names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, identity.MarkerPrefix) })]
}

// checkUncertainEndIsBounded takes a function with the result of loseLastFrame.
func checkUncertainEndIsBounded(t *testing.T, loseRecord func(*testCluster) testGroup) {
	runVersion3Cluster(t, func(t *testing.T, c *testCluster) {
		g, holder, lagging, damaged := loseRecord(c), c.nodes[0], c.nodes[1], c.nodes[2]
		damaged.start()
		lagging.start()
		g.requireNoLeader(lagging, damaged)

		// The holder's handshake is no bound, and a restart forgets nothing.
		lagging.stop()
		holder.start()
		holder.stop()
		time.Sleep(2 * confirmationCheckInterval)
		require.Len(t, damaged.directory.GetRecord().ConfirmedBy, 2)
		damaged.restart()
		lagging.start()
		g.requireNoLeader(lagging, damaged)
		require.Equal(t, []string{holder.options.Address}, damaged.GetStatus().AwaitedAddresses)

		holder.start()
		g.requireRecordsOnAll(0, []byte("acknowledged"))
		waitUntil(t, "the uncertainty ends", func() bool { return !damaged.store.HasUncertainEnd() })
		holder.stop()
		damaged.restart()
		g.appendRecords([]byte("without node 0"))
	})
}

func TestZeroedLastFrameOfAnEarlierReleaseLosesNoAcknowledgedRecord(t *testing.T) {
	runVersion3Cluster(t, func(t *testing.T, c *testCluster) {
		g := c.loseLastFrame(make([]byte, 16))
		knownbug.ExpectFailure(t, "Before cluster version 4, a lost end of the log can pass for a torn write", g.findLeaderWithoutHolder(c.nodes[2].start))
	})
}

// findLeaderWithoutHolder starts the second node, and the third with start. It reports a leader, which lacks the first node's last record.
func (g testGroup) findLeaderWithoutHolder(start func()) error {
	start()
	g.nodes[1].start()
	if g.hasLeaderWithoutFirstNode() {
		return errors.New("a leader lacks an acknowledged record")
	}
	return nil
}

func (g testGroup) hasLeaderWithoutFirstNode() bool {
	time.Sleep(15 * time.Second)
	return slices.ContainsFunc(g.nodes[1:], func(n *testNode) bool {
		_, err := g.getStatus(n, api.Consistency_CONSISTENCY_LEADER)
		return err == nil
	})
}

func TestTornFramesOfAnEarlierReleaseOnAllNodesElect(t *testing.T) {
	runVersion3Cluster(t, func(_ *testing.T, c *testCluster) {
		g := c.createGroup()
		g.appendRecords([]byte("acknowledged"))
		for _, n := range c.nodes {
			n.crashWithTornFrame()
		}
		c.startNodes()
		g.requireRecordsOnAll(0, []byte("acknowledged"))
	})
}

func TestTornFrameOfAnEarlierReleaseIsSettledByALeader(t *testing.T) {
	runVersion3Cluster(t, func(t *testing.T, c *testCluster) {
		g, n := c.createGroup(), c.nodes[2]
		n.crashWithTornFrame()
		n.start()
		require.True(t, n.store.HasUncertainEnd())
		waitUntil(t, "the uncertainty ends", func() bool { return !n.store.HasUncertainEnd() })
		c.nodes[0].stop()
		g.appendRecords([]byte("without node 0"))
	})
}

// The second group keeps the store's end uncertain, and format 3 cannot hold the first group's bound.
func TestRestartWithAnUncertainEndKeepsTheCaughtUpGroupsAvailable(t *testing.T) {
	runVersion3Cluster(t, func(t *testing.T, c *testCluster) {
		g, n := c.createGroup(), c.nodes[2]
		unavailable := catalog.NewDescriptor(c.nextGroupID, "unavailable", []uint64{n.StoreID(), 4, 8})
		require.NoError(t, n.CreateReplicas(t.Context(), []*pb.Descriptor{unavailable}))
		n.crashWithTornFrame()
		n.start()
		time.Sleep(5 * confirmationCheckInterval)
		c.nodes[0].stop()
		n.restart()
		require.True(t, n.store.HasUncertainEnd())
		knownbug.ExpectFailure(t, format3WaitTitle, g.checkElectionWithoutFirstNode())
		c.nodes[0].start()
		g.appendRecords([]byte("with node 0"))
	})
}

// A torn frame equals a damaged one of release 9e0eb49, and format 3 does not name its writer.
func TestTornFrameOfThisReleaseInFormat3NeedsNoConfirmation(t *testing.T) {
	runVersion3Cluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		c.nodes[0].stop()
		c.nodes[2].crashWithTornFrame()
		c.nodes[2].start()
		knownbug.ExpectFailure(t, format3WaitTitle, g.checkElectionWithoutFirstNode())
		c.nodes[0].start()
		g.appendRecords([]byte("with node 0"))
	})
}

func (g testGroup) checkElectionWithoutFirstNode() error {
	if !g.hasLeaderWithoutFirstNode() {
		return errors.New("two of three voters elect no leader")
	}
	return nil
}

func TestKillBetweenWritesInFormat3NeedsNoConfirmation(t *testing.T) {
	runVersion3Cluster(t, func(_ *testing.T, c *testCluster) {
		g := c.createGroup()
		c.nodes[0].stop()
		for range 2 {
			time.Sleep(time.Second)
			c.nodes[2].stopOnCrashImage()
			c.nodes[2].start()
			g.appendRecords([]byte("without node 0"))
		}
	})
}

// Release 9e0eb49 has found the invalid bytes. It has also kept confirmed_by of a copy that an operator once accepted.
func TestUncertainEndOfAnEarlierReleaseMakesACopy(t *testing.T) {
	for name, confirmedBy := range map[string][]uint64{"never a copy": nil, "accepted copy": {4}} {
		t.Run(name, func(t *testing.T) {
			runVersion3Cluster(t, func(t *testing.T, c *testCluster) {
				g, n := c.createGroup(), c.nodes[2]
				c.nodes[0].stop()
				require.NoError(t, n.directory.UpdateRecord(func(r *identity.Record) { r.ConfirmedBy = confirmedBy }))
				require.NoError(t, n.store.SaveUncertainEnd(n.commitWrite))
				n.stop()
				time.Sleep(time.Second)
				n.writeFile(n.findMarkerName(), 0, nil) // Its modification time is that of the last start.
				n.start()
				g.requireNoLeader(c.nodes[1], n)
			})
		})
	}
}

func (n *testNode) commitWrite(write *logstore.Write) error {
	return n.writer.Commit(n.cluster.t.Context(), write)
}

// Release 9e0eb49 clears has_uncertain_end while the replicas of a copy wait for handshakes.
func TestCopyThatRanAnEarlierReleaseLosesNoAcknowledgedRecord(t *testing.T) {
	checkUncertainEndIsBounded(t, func(c *testCluster) testGroup {
		g, n := c.loseLastFrame([]byte("an altered frame")), c.nodes[2]
		n.start()
		require.NoError(t, n.store.ClearUncertainEnd(n.commitWrite))
		n.stop()
		return g
	})
}

// That release saves both handshakes before the copy has caught up. The directory then equals that of a copy that has.
func TestCopyThatAnEarlierReleaseConfirmedLosesNoAcknowledgedRecord(t *testing.T) {
	runVersion3Cluster(t, func(t *testing.T, c *testCluster) {
		storeIDs := []uint64{c.nodes[0].StoreID(), c.nodes[1].StoreID()}
		g, n := c.loseLastFrame(make([]byte, 16)), c.nodes[2]
		n.start()
		require.NoError(t, n.directory.UpdateRecord(func(r *identity.Record) { r.IsCopy, r.ConfirmedBy = true, storeIDs }))
		n.stop()
		knownbug.ExpectFailure(t, "An old copy that release 9e0eb49 has confirmed counts as current", g.findLeaderWithoutHolder(n.start))
	})
}

func TestTwoUncertainEndsOfFiveVotersLoseNoAcknowledgedRecord(t *testing.T) {
	runVersion3ClusterOfSize(t, 5, func(_ *testing.T, c *testCluster) {
		g := c.createGroupOn(c.nodes)
		for _, n := range c.nodes[3:] {
			n.stop()
		}
		g.loseLastFrameOn(c.nodes[1:3], []byte("an altered frame"))
		for _, n := range c.nodes[1:] {
			n.start()
		}
		g.requireNoLeader(c.nodes[1:]...)
		c.nodes[0].start()
		g.requireRecordsOnAll(0, []byte("acknowledged"))
	})
}

func TestOperatorAcceptsAnUncertainEnd(t *testing.T) {
	runVersion3Cluster(t, func(t *testing.T, c *testCluster) {
		g, n := c.createGroup(), c.nodes[2]
		c.nodes[0].stop()
		n.crashWithTornFrame()
		n.start()
		g.requireNoLeader(c.nodes[1], n)
		require.NoError(t, n.directory.UpdateRecord(func(r *identity.Record) { r.IsCopy = false }))
		n.restart()
		g.appendRecords([]byte("without node 0"))
		require.False(t, n.store.HasUncertainEnd())
	})
}

// The leader's entry follows a payload whose link is slow, so it is in the log long before it is durable.
func TestUncertainEndLastsUntilTheCatchUpIsDurable(t *testing.T) {
	runVersion3Cluster(t, func(t *testing.T, c *testCluster) {
		const linkDelay = 10 * confirmationCheckInterval
		g, n := c.createGroup(), c.nodes[2]
		n.crashWithTornFrame()
		g.appendRecords(generateData(1, 1<<20))
		c.nodes[0].restart()
		g.appendRecords([]byte("in a later term"))
		n.faults = faultfs.New(n.baseFS, 1)
		n.setFaults(faultfs.Faults{Rules: []faultfs.Rule{{Operations: []faultfs.Operation{faultfs.OperationSyncDirectory}, PathPattern: "side", Delay: linkDelay}}})
		n.open()
		time.Sleep(linkDelay / 2)
		require.Positive(t, n.writer.GetQueuedBytes())
		require.True(t, n.store.HasUncertainEnd())
		waitUntil(t, "the uncertainty ends", func() bool { return !n.store.HasUncertainEnd() })
	})
}
