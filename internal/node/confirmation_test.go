package node

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/storage/identity"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

func (n *testNode) countUnconfirmed() (count uint64) {
	parts, err := queryAllWorkers(n.cluster.t.Context(), n.workers, (*replica.Set).DescribeUnconfirmed)
	require.NoError(n.cluster.t, err)
	for _, part := range parts {
		count += part.Count
	}
	return count
}

// startAfterReboot starts a stopped node on a new mount.
func (n *testNode) startAfterReboot() {
	n.options.MountID = fmt.Sprint(identity.NewRandomID())
	n.start()
}

// stopOnCrashImage leaves the node stopped, with what a power loss at the time of the call would have kept.
func (n *testNode) stopOnCrashImage() {
	image := n.takeCrashImage(1)
	n.stop()
	n.baseFS = image
}

func withStampDirectory(n *testNode) { n.options.StampDirectory = n.cluster.t.TempDir() }

// The leader crashes before it has saved the sync position that came with the acknowledgement.
func TestCopyTakesItsBoundFromTheLogOfACrashedLeader(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		holder, lagging, restored := c.nodes[0], c.nodes[1], c.nodes[2]
		lagging.stop()
		time.Sleep(15 * time.Second)
		oldCopy, storeID := restored.takeCrashImage(1), restored.StoreID()
		// The acknowledgement arrives after the leader's own commit, which would save its sync position.
		restored.setFaults(faultfs.Faults{Rules: []faultfs.Rule{{Operations: []faultfs.Operation{faultfs.OperationRename}, Delay: time.Millisecond}}})
		g.appendRecords([]byte("acknowledged"))
		holder.stopOnCrashImage()
		restored.stop()
		restored.baseFS = oldCopy

		// The holder has no objection in the handshake.
		holder.start()
		restored.startAfterReboot()
		time.Sleep(4 * time.Second)
		require.NoError(t, restored.Err())
		require.Equal(t, storeID, restored.StoreID())
		holder.stop()
		lagging.start()
		g.requireNoLeader(lagging, restored)
		require.Equal(t, []string{holder.options.Address}, restored.GetStatus().AwaitedAddresses)
		holder.start()
		g.requireRecordsOnAll(0, []byte("acknowledged"))
	})
}

func TestOldImageDoesNotVoteWithoutAStampDirectory(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		holder, lagging, rolledBack := c.nodes[0], c.nodes[1], c.nodes[2]
		lagging.stop()
		image := rolledBack.takeCrashImage(1)
		g.appendRecords([]byte("acknowledged"))
		c.stopNodes()

		rolledBack.baseFS = image
		rolledBack.startAfterReboot()
		lagging.start()
		g.requireNoLeader(lagging, rolledBack)
		rolledBack.restart() // The same mount proves nothing about the earlier start.
		g.requireNoLeader(lagging, rolledBack)
		status := rolledBack.GetStatus()
		require.EqualValues(t, 1, status.UnconfirmedReplicaCount)
		require.Equal(t, api.UnconfirmedAfterReboot, status.UnconfirmedCause)
		require.Equal(t, []string{holder.options.Address}, status.AwaitedAddresses)
		_, err := g.getStatus(rolledBack, api.Consistency_CONSISTENCY_FOLLOWER)
		require.ErrorContains(t, err, "waits for [node0]")
		holder.start()
		g.requireRecords(lagging, 0, []byte("acknowledged"))
	})
}

func TestClusterThatRebootsConfirmsItself(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		g.appendRecords([]byte("on all"))
		c.nodes[1].stopOnCrashImage()
		g.appendRecords([]byte("on two"))
		c.nodes[0].stopOnCrashImage()
		c.nodes[2].stopOnCrashImage()
		for _, n := range c.nodes {
			n.startAfterReboot()
		}
		g.appendRecords([]byte("new"))
		g.requireRecordsOnAll(0, []byte("on all"), []byte("on two"), []byte("new"))

		// The confirmations are durable, and cover a group that is created while a founder is down.
		for _, n := range c.nodes {
			n.RecordUnusedGroupIDs(c.nextGroupID, catalog.GenerationStride)
		}
		time.Sleep(2 * confirmationCheckInterval)
		c.nodes[0].stop()
		for _, n := range c.nodes[1:] {
			require.Empty(t, n.FormerStoreIDs())
			n.stopOnCrashImage()
			n.start()
		}
		g.appendRecords([]byte("without node 0"))
		later := testGroup{c, c.nextGroupID}
		descriptor := catalog.NewDescriptor(later.id, "later", []uint64{c.nodes[0].StoreID(), c.nodes[1].StoreID(), c.nodes[2].StoreID()})
		for _, n := range c.nodes[1:] {
			require.NoError(t, n.CreateReplicas(t.Context(), []*pb.Descriptor{descriptor}))
		}
		later.appendRecords([]byte("without node 0"))
	})
}

func TestUnusedGroupIDsCoverOneGenerationAndOneReboot(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		const stride = catalog.GenerationStride
		n := c.nodes[2]
		listNewGroups := func() []uint64 {
			return slices.DeleteFunc([]uint64{4, 5, stride + 4, stride + 5}, func(groupID uint64) bool { return !n.confirmation.peers.IsNewGroup(groupID) })
		}
		n.stop()
		n.startAfterReboot()
		n.RecordUnusedGroupIDs(5, stride)
		n.RecordUnusedGroupIDs(6, stride)
		require.Equal(t, []uint64{5}, listNewGroups())
		n.RecordUnusedGroupIDs(stride+5, 2*stride)
		n.RecordUnusedGroupIDs(4, stride)
		time.Sleep(2 * confirmationCheckInterval)
		n.restart()
		require.Equal(t, []uint64{stride + 5}, listNewGroups())
		n.stop()
		n.startAfterReboot()
		require.Empty(t, listNewGroups())
	})
}

func TestMajorityElectsAfterARebootIfItsStampsAgree(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		g.appendRecords([]byte("acknowledged"))
		c.stopNodes()
		for range 2 {
			for _, n := range c.nodes[1:] {
				n.startAfterReboot()
				require.False(t, n.directory.GetRecord().MayBeOutdated)
			}
			g.appendRecords([]byte("without node 0"))
			c.stopNodes()
		}
	}, withStampDirectory)
}

// No periodic task runs between the image and the crash.
func TestStampExposesAnImageThatLacksOnlyTheLastCommit(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, n := c.createGroup(), c.nodes[2]
		c.nodes[1].stop()
		g.appendRecords([]byte("first"))
		image := n.takeCrashImage(1)
		g.appendRecords([]byte("second"))
		stamps := filepath.Join(t.TempDir(), "stamps")
		require.NoError(t, os.CopyFS(stamps, os.DirFS(n.options.StampDirectory)))
		c.stopNodes()
		n.baseFS, n.options.StampDirectory = image, stamps
		n.start()
		require.True(t, n.directory.GetRecord().MayBeOutdated)
	}, withStampDirectory)
}

func TestStampProvesNothingIfItMayBeOutdated(t *testing.T) {
	for name, prepare := range map[string]func(*testing.T, *testNode){
		"deleted": func(t *testing.T, n *testNode) { require.NoError(t, os.RemoveAll(n.options.StampDirectory)) },
		"restored": func(t *testing.T, n *testNode) {
			stamps := filepath.Join(t.TempDir(), "stamps")
			n.start()
			require.NoError(t, os.CopyFS(stamps, os.DirFS(n.options.StampDirectory)))
			for range 2 {
				require.NoError(t, n.writer.Commit(t.Context(), logstore.NewTombstone(2, 1)))
			}
			n.stop()
			n.options.StampDirectory = stamps
		},
		"omitted in one run": func(_ *testing.T, n *testNode) {
			stampDirectory := n.options.StampDirectory
			n.options.StampDirectory = ""
			n.start()
			n.stop()
			n.options.StampDirectory = stampDirectory
		},
		"on the data volume": func(t *testing.T, n *testNode) {
			withRealDirectory(n)
			n.start()
			require.NoError(t, n.RaiseClusterVersion(0, pb.MaxClusterVersion))
			n.stop()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				n := c.nodes[2]
				c.stopNodes()
				prepare(t, n)
				n.startAfterReboot()
				require.True(t, n.directory.GetRecord().MayBeOutdated)
			}, withStampDirectory)
		})
	}
}

func TestOperatorAcceptsAPossibleImageAcrossAnotherMount(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, n := c.createGroup(), c.nodes[2]
		g.appendRecords([]byte("acknowledged"))
		c.stopNodes()
		c.nodes[1].start()
		n.startAfterReboot()
		g.requireNoLeader(c.nodes[1], n)
		n.stop()
		n.runScript(`grep -v '"is_copy"' $DIR/store.json > $COPY; cat $COPY > $DIR/store.json`)
		n.startAfterReboot()
		g.appendRecords([]byte("without node 0"))
		g.requireRecords(n, 0, []byte("acknowledged"))

		n.stop()
		n.startAfterReboot()
		require.True(t, n.directory.GetRecord().MayBeOutdated, "the acceptance applies to one start")
	}, withRealDirectory)
}

// The declaration is false, and the image has forgotten records that only the declared node still has.
func TestReturnedVoterAcknowledgesNoEntryThatContradictsItsCommittedOnes(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		holder, lagging, restored := c.nodes[0], c.nodes[1], c.nodes[2]
		lagging.stop()
		image, holderID := restored.takeCrashImage(1), holder.StoreID()
		for range 10 {
			g.appendRecords([]byte("lost"))
		}
		c.stopNodes()
		restored.baseFS = image
		restored.startAfterReboot()
		lagging.start()
		time.Sleep(5 * time.Second)
		require.NoError(t, restored.OmitLostStores(t.Context(), []uint64{holderID}))
		g.appendRecords([]byte("new"))
		restored.stop()
		holder.start()
		time.Sleep(20 * time.Second)
		require.EqualValues(t, 1, holder.GetStatus().HaltedReplicaCount)
		_, err := g.getStatus(holder, api.Consistency_CONSISTENCY_FOLLOWER)
		require.Error(t, err)
		// A leader would need the holder's acknowledgement.
		_, err = g.getStatus(lagging, api.Consistency_CONSISTENCY_LEADER)
		require.Error(t, err)
	})
}
