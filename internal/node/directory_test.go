package node

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/storage/identity"
)

// copyDirectory returns a copy of a stopped node's real directory.
func (n *testNode) copyDirectory() string {
	path := filepath.Join(n.cluster.t.TempDir(), "copy")
	require.NoError(n.cluster.t, os.CopyFS(path, os.DirFS(n.options.Directory)))
	return path
}

// replaceMember does what placement does for a node that returns as a new store.
func (g testGroup) replaceMember(formerID uint64, successor *testNode) {
	g.t.Helper()
	for _, n := range g.nodes {
		require.NoError(g.t, n.SetAddresses(map[uint64]string{successor.StoreID(): successor.options.Address}))
	}
	g.addVoter(successor)
	g.commitMembershipChange(pb.MembershipChange_KIND_REMOVE, formerID)
}

func (g testGroup) addVoter(n *testNode) {
	g.t.Helper()
	g.commitMembershipChange(pb.MembershipChange_KIND_ADD_LEARNER, n.StoreID())
	g.commitMembershipChange(pb.MembershipChange_KIND_PROMOTE, n.StoreID())
}

func (g testGroup) commitMembershipChange(kind pb.MembershipChange_Kind, storeID uint64) {
	g.t.Helper()
	waitUntil(g.t, kind.String()+" is committed", func() bool {
		leader := g.getLeader()
		summary, err := leader.GetReplica(g.t.Context(), g.id)
		require.NoError(g.t, err)
		_, err = leader.ChangeMembership(g.t.Context(), g.id, &pb.MembershipChange{Kind: kind, StoreId: storeID, DescriptorIndex: summary.Group.Index})
		return err == nil
	})
}

func (n *testNode) waitUntilLost() {
	n.cluster.t.Helper()
	waitUntil(n.cluster.t, "the node has stopped", func() bool { return n.Err() != nil })
	require.ErrorIs(n.cluster.t, n.Err(), ErrStoreLost)
}

func TestCurrentCopyServesOnlyAfterConfirmation(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, data := createGroupWithPayload(c)
		moved, storeID := c.nodes[2], c.nodes[2].StoreID()
		moved.stop()
		c.nodes[1].stop()
		moved.options.Directory = moved.copyDirectory()
		for range 2 {
			moved.restart()
			time.Sleep(5 * time.Second)
			_, err := g.getStatus(moved, api.Consistency_CONSISTENCY_FOLLOWER)
			require.ErrorContains(t, err, "was copied")
		}
		c.nodes[1].start()
		g.requireRecords(moved, 0, data)
		require.Equal(t, storeID, moved.StoreID())
		waitUntil(t, "the confirmation is stored", func() bool { return moved.countUnconfirmed() == 0 })
		c.nodes[1].stop()
		moved.restart()
		g.appendRecords([]byte("needs the moved node"))
	}, withRealDirectory)
}

func TestOldCopyCannotEraseAcknowledgedRecord(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, data := createGroupWithPayload(c)
		holder, lagging, restored := c.nodes[0], c.nodes[1], c.nodes[2]
		formerID := restored.StoreID()
		lagging.stop()
		restored.stop()
		oldCopy := restored.copyDirectory()
		restored.start()
		g.moveLeader(holder)
		g.appendRecords([]byte("acknowledged"))
		c.stopNodes()

		// These two are a majority, and neither has the record or knows of it.
		restored.options.Directory = oldCopy
		restored.start()
		lagging.start()
		time.Sleep(30 * time.Second)
		for _, n := range []*testNode{lagging, restored} {
			_, err := g.getStatus(n, api.Consistency_CONSISTENCY_LEADER)
			require.Error(t, err)
		}
		holder.start()
		restored.waitUntilLost()
		restored.restart()
		require.Equal(t, []uint64{formerID}, restored.FormerStoreIDs())
		g.replaceMember(formerID, restored)
		g.requireRecordsOnAll(0, data, []byte("after"), []byte("acknowledged"))
	}, withRealDirectory)
}

func TestRolledBackDiskIsDetectedByPeer(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, data := createGroupWithPayload(c)
		rolledBack, formerID := c.nodes[2], c.nodes[2].StoreID()
		image := rolledBack.takeCrashImage(1)
		c.nodes[1].stop()
		g.appendRecords([]byte("acknowledged"))
		rolledBack.stop()
		rolledBack.baseFS = image
		c.isolateNode(rolledBack) // Otherwise Open itself may find the loss.
		rolledBack.start()
		c.network.Heal()
		rolledBack.waitUntilLost()
		rolledBack.restart()
		require.NotEqual(t, formerID, rolledBack.StoreID())
		c.nodes[1].start()
		g.replaceMember(formerID, rolledBack)
		g.requireRecordsOnAll(0, data, []byte("after"), []byte("acknowledged"))
	})
}

// forEachMainStoreFile calls damage with the path, within the data directory, of each file whose name contains part.
func (n *testNode) forEachMainStoreFile(part string, damage func(path string)) {
	names, err := n.baseFS.List("/data/db")
	require.NoError(n.cluster.t, err)
	for _, name := range names {
		if strings.Contains(name, part) {
			damage("db/" + name)
		}
	}
}

func (n *testNode) corruptMainStoreFiles(part string) {
	n.forEachMainStoreFile(part, func(path string) { n.writeFile(path, 20, bytes.Repeat([]byte{0xa5}, 16)) })
}

func TestDamagedMainStoreKeepsSideFiles(t *testing.T) {
	t.Parallel()
	removeFiles := func(part string) func(*testNode) {
		return func(n *testNode) {
			n.forEachMainStoreFile(part, func(path string) { require.NoError(n.cluster.t, n.baseFS.Remove("/data/"+path)) })
		}
	}
	overwriteFiles := func(part string) func(*testNode) {
		return func(n *testNode) { n.corruptMainStoreFiles(part) }
	}
	for name, damage := range map[string]func(*testNode){
		"empty directory":  removeFiles(""),
		"missing WAL":      removeFiles(".log"),
		"missing manifest": removeFiles("MANIFEST"),
		"missing table":    removeFiles(".sst"),
		"corrupt WAL":      overwriteFiles(".log"),
		"corrupt manifest": overwriteFiles("MANIFEST"),
		"corrupt table":    overwriteFiles(".sst"),
		"marked as lost": func(n *testNode) {
			require.NoError(n.cluster.t, n.directory.MarkLost())
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newCluster(t)
				c.startNodes()
				damaged, formerID := c.nodes[2], c.nodes[2].StoreID()
				// Without the compaction, only Pebble's WAL holds the first checkpoint of the segment log.
				if name != "corrupt WAL" {
					require.NoError(t, damaged.store.Compact(t.Context()))
				}
				c.joinNodes()
				g, data := createGroupWithPayload(c)
				damaged.stop()
				sideFiles := damaged.listSideFiles()
				damage(damaged)
				for range 2 {
					damaged.restart()
					require.Equal(t, []uint64{formerID}, damaged.FormerStoreIDs())
					require.Equal(t, sideFiles, damaged.listSideFiles())
				}
				damaged.stop()
				report, err := Fsck(damaged.baseFS, damaged.options.Directory)
				require.NoError(t, err)
				require.Equal(t, &FsckReport{RetainedCount: uint64(len(sideFiles)), Errors: []string{}}, report)
				damaged.start()
				g.replaceMember(formerID, damaged)
				require.NoError(t, damaged.DiscardFormerStore(formerID, nil))
				g.requireRecords(damaged, 0, data, []byte("after"))
				c.waitForSideFiles(1)
				c.requireCleanStop()
			})
		})
	}
}

func TestRemovedReplicaIsNotCreatedAgain(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, _ := createGroupWithPayload(c)
		n := c.nodes[2]
		summary, err := n.GetReplica(t.Context(), g.id)
		require.NoError(t, err)
		require.NoError(t, n.RemoveReplica(t.Context(), g.id, math.MaxUint64))
		n.restart()
		require.NoError(t, n.CreateReplicas(t.Context(), []*pb.Descriptor{summary.Group}))
		g.appendRecords([]byte("reaches the node as a Raft message"))
		time.Sleep(time.Second)
		_, err = g.getStatus(n, api.Consistency_CONSISTENCY_FOLLOWER)
		requireCode(t, api.Code_CODE_GROUP_NOT_FOUND, err)
		require.Empty(t, n.listSideFiles())
	})
}

func TestUnusableDirectoryIsRefusedAndUnchanged(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, data := createGroupWithPayload(c)
		n := c.nodes[2]
		_, err := Open(n.options)
		require.ErrorContains(t, err, "locked by another node")
		require.ErrorContains(t, n.SetClusterID(testClusterID+1), "belongs to cluster")
		n.stop()
		content, err := n.directory.ReadFile(identity.RecordFileName)
		require.NoError(t, err)

		require.NoError(t, n.baseFS.Remove("/data/"+identity.RecordFileName))
		_, err = Open(n.options)
		require.ErrorContains(t, err, "store.json is missing")
		n.writeFile(identity.RecordFileName, 0, bytes.Replace(content, fmt.Appendf(nil, `"format_version": %d`, pb.MaxClusterVersion), []byte(`"format_version": 9`), 1))
		_, err = Open(n.options)
		require.ErrorContains(t, err, "has format version 9, and this release supports versions 1 to ")
		_, err = Fsck(n.baseFS, "/data")
		require.ErrorContains(t, err, "has format version 9")

		n.writeFile(identity.RecordFileName, 0, content)
		c.isolateNode(n)
		n.start()
		require.Empty(t, n.FormerStoreIDs())
		require.True(t, n.hasIntactSideFile(data))
		c.network.Heal()
		g.requireRecords(n, 0, data, []byte("after"))
	})
}

// A later format may change the other fields of the identity file.
func TestLaterFormatIsRefusedByItsVersion(t *testing.T) {
	directory, record := t.TempDir(), fmt.Appendf(nil, `{"store_id": [1, 2], "format_version": %d}`, pb.MaxClusterVersion+1)
	require.NoError(t, os.WriteFile(filepath.Join(directory, identity.RecordFileName), record, 0o600))
	_, err := Open(Config{Directory: directory})
	require.ErrorContains(t, err, fmt.Sprintf("has format version %d, and this release supports versions 1 to %d", pb.MaxClusterVersion+1, pb.MaxClusterVersion))
}

// Placement creates an initial replica wherever it is missing, also on a copy that has forgotten it.
func TestOldCopyCannotRestartAGroupThatItLacks(t *testing.T) {
	for name, earlierGroupCount := range map[string]int{"copy without replicas": 0, "copy with another group": 1} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				for range earlierGroupCount {
					c.createGroup()
				}
				holder, lagging, restored := c.nodes[0], c.nodes[1], c.nodes[2]
				g := testGroup{c, c.nextGroupID}
				descriptors := []*pb.Descriptor{catalog.NewDescriptor(g.id, "late", []uint64{holder.StoreID(), lagging.StoreID(), restored.StoreID()})}
				lagging.stop()
				restored.stop()
				oldCopy := restored.copyDirectory()
				restored.start()
				for _, n := range []*testNode{holder, restored} {
					require.NoError(t, n.CreateReplicas(t.Context(), descriptors))
				}
				g.appendRecords([]byte("acknowledged"))
				c.stopNodes()

				restored.options.Directory = oldCopy
				restored.start()
				lagging.start()
				time.Sleep(5 * time.Second)
				for _, n := range []*testNode{lagging, restored} {
					require.NoError(t, n.CreateReplicas(t.Context(), descriptors))
				}
				time.Sleep(30 * time.Second)
				for _, n := range []*testNode{lagging, restored} {
					status, err := g.getStatus(n, api.Consistency_CONSISTENCY_LEADER)
					require.Error(t, err, "a leader without the record reported %v", status)
				}
				holder.start()
				g.requireRecords(lagging, 0, []byte("acknowledged"))
			}, withRealDirectory)
		})
	}
}

// No peer can detect this rollback, and none needs to: the store has sent no vote or acknowledgement.
func TestStoreRolledBackBeforeItsFirstHandshakeCatchesUp(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		rolledBack, storeID := c.nodes[2], c.nodes[2].StoreID()
		c.isolateNode(rolledBack)
		image := rolledBack.takeCrashImage(1)
		g, data := c.createGroup(), generateData(1, payloadBytes)
		g.appendRecords(data)
		rolledBack.stop()
		rolledBack.baseFS = image
		c.network.Heal()
		rolledBack.start()
		g.requireRecords(rolledBack, 0, data)
		require.Equal(t, storeID, rolledBack.StoreID())
		c.nodes[0].stop()
		g.appendRecords([]byte("needs the rolled back store"))
	})
}
