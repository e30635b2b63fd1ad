package node

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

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

func runVersion3Cluster(t *testing.T, test func(*testing.T, *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.startNodes()
		c.joinNodesAtVersion(pb.ClusterVersion3)
		test(t, c)
	})
}

// imitateEarlierRelease makes the next start take this boot for one of a binary of cluster version 3.
func (n *testNode) imitateEarlierRelease() {
	write := &logstore.Write{}
	write.DeleteValue("checked-end-boot")
	require.NoError(n.cluster.t, n.writer.Commit(n.cluster.t.Context(), write))
}

// loseLastFrame stops all nodes. Only the first has the record "acknowledged", and the third has frameBytes in place of its frame.
func (c *testCluster) loseLastFrame(frameBytes []byte) testGroup {
	g, holder, damaged := c.createGroup(), c.nodes[0], c.nodes[2]
	c.nodes[1].stop()
	time.Sleep(15 * time.Second)
	damaged.imitateEarlierRelease()
	image := damaged.takeCrashImage(1)
	// The acknowledgement arrives after the leader's own commit, which would save its sync position.
	damaged.setFaults(faultfs.Faults{Rules: []faultfs.Rule{{Operations: []faultfs.Operation{faultfs.OperationRename}, Delay: time.Millisecond}}})
	g.appendRecords([]byte("acknowledged"))
	holder.stopOnCrashImage()
	damaged.stop()
	damaged.baseFS = image
	path, content := damaged.readLastSegment(nil)
	frames := segmentlog.ListFrames(content)
	damaged.overwriteSegment(path, frames[len(frames)-1].End, frameBytes)
	return g
}

func TestAlteredLastFrameOfAnEarlierReleaseLosesNoAcknowledgedRecord(t *testing.T) {
	checkUncertainEndIsBounded(t, func(c *testCluster) testGroup { return c.loseLastFrame([]byte("an altered frame")) })
}

func TestOldCopyBelowVersion4LosesNoAcknowledgedRecord(t *testing.T) {
	checkUncertainEndIsBounded(t, func(c *testCluster) testGroup {
		g, n := c.loseLastFrame(make([]byte, 16)), c.nodes[2]
		names, err := n.baseFS.List(n.options.Directory)
		require.NoError(t, err)
		marker := names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, identity.MarkerPrefix) })]
		require.NoError(t, n.baseFS.Remove(n.options.Directory+"/"+marker)) // The store then counts as restored.
		return g
	})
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
		waitUntil(t, "the holder's handshake arrives", func() bool { return damaged.confirmation.peers.IsConfirmedBy(holder.StoreID()) })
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
	time.Sleep(15 * time.Second)
	for _, n := range g.nodes[1:] {
		if _, err := g.getStatus(n, api.Consistency_CONSISTENCY_LEADER); err == nil {
			return errors.New("a leader lacks an acknowledged record")
		}
	}
	return nil
}

func TestTornFramesOfAnEarlierReleaseOnAllNodesElect(t *testing.T) {
	runVersion3Cluster(t, func(_ *testing.T, c *testCluster) {
		g := c.createGroup()
		g.appendRecords([]byte("acknowledged"))
		for _, n := range c.nodes {
			n.imitateEarlierRelease()
			n.crashWithTornFrame()
		}
		c.startNodes()
		g.requireRecordsOnAll(0, []byte("acknowledged"))
	})
}

func TestTornFrameOfAnEarlierReleaseIsSettledByALeader(t *testing.T) {
	runVersion3Cluster(t, func(t *testing.T, c *testCluster) {
		g, n := c.createGroup(), c.nodes[2]
		n.imitateEarlierRelease()
		n.crashWithTornFrame()
		n.start()
		require.True(t, n.store.HasUncertainEnd())
		waitUntil(t, "the uncertainty ends", func() bool { return !n.store.HasUncertainEnd() })
		c.nodes[0].stop()
		g.appendRecords([]byte("without node 0"))
	})
}

// The second group keeps the store's end uncertain.
func TestRestartKeepsTheBoundOfAnUncertainEndUntilTheNextCopy(t *testing.T) {
	runVersion3Cluster(t, func(t *testing.T, c *testCluster) {
		g, n := c.createGroup(), c.nodes[2]
		unavailable := catalog.NewDescriptor(c.nextGroupID, "unavailable", []uint64{n.StoreID(), 4, 8})
		require.NoError(t, n.CreateReplicas(t.Context(), []*pb.Descriptor{unavailable}))
		crashEarlierRelease := func() {
			n.imitateEarlierRelease()
			n.crashWithTornFrame()
		}
		crashEarlierRelease()
		n.start()
		time.Sleep(5 * confirmationCheckInterval)
		c.nodes[0].stop()
		n.restart()
		require.True(t, n.store.HasUncertainEnd())
		g.appendRecords([]byte("without node 0"))

		loadBound := func() []byte {
			stored, err := n.store.GetValue(fmt.Sprintf("%s%d/3", logstore.UncertainEndValuePrefix, g.id))
			require.NoError(t, err)
			return stored
		}
		require.NotEmpty(t, loadBound())
		crashEarlierRelease()
		n.start()
		require.Empty(t, loadBound())
	})
}

func TestTornFrameOfThisReleaseInFormat3NeedsNoConfirmation(t *testing.T) {
	runVersion3Cluster(t, func(_ *testing.T, c *testCluster) {
		g := c.createGroup()
		c.nodes[0].stop()
		c.nodes[2].crashWithTornFrame()
		c.nodes[2].start()
		g.appendRecords([]byte("without node 0"))
	})
}

func TestOperatorAcceptsAnUncertainEnd(t *testing.T) {
	runVersion3Cluster(t, func(t *testing.T, c *testCluster) {
		g, n := c.createGroup(), c.nodes[2]
		c.nodes[0].stop()
		n.imitateEarlierRelease()
		n.crashWithTornFrame()
		n.start()
		g.requireNoLeader(c.nodes[1], n)
		require.NoError(t, n.directory.UpdateRecord(func(r *identity.Record) { r.IsCopy = false }))
		n.restart()
		g.appendRecords([]byte("without node 0"))
		require.False(t, n.store.HasUncertainEnd())
	})
}
