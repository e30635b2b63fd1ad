package node

import (
	"archive/zip"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/replica/logmerge"
)

// mergeCopies clones the group on the first node, from all nodes.
func (g testGroup) mergeCopies() (testGroup, *api.RecoverGroupResponse) {
	var peers []logmerge.Source
	for _, n := range g.nodes[1:] {
		peers = append(peers, n.ReadCopy)
	}
	descriptor := catalog.NewDescriptor(cloneGroupID, "clone", []uint64{g.nodes[0].StoreID()})
	report, err := g.nodes[0].CloneReplica(g.t.Context(), &pb.CloneRequest{SourceGroupId: g.id, Group: descriptor, FillLost: true}, peers...)
	require.NoError(g.t, err)
	return testGroup{g.testCluster, cloneGroupID}, report
}

func TestCloneReplacesEntryThatCannotBeApplied(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		g.appendRecords([]byte("applied"))
		batch := addUnknownField(&pb.Batch{RecordCount: 1, Frames: pb.AppendRecordFrame(nil, nil, nil)})
		g.injectEntry(encodeEntry(t, &pb.Entry{Batches: []*pb.Batch{batch}}), c.nodes...)
		g.requireHalted(c.nodes[0], "Batch has a field")
		clone, report := g.mergeCopies()
		require.Equal(t, "[1, 2)", api.FormatOffsetRanges(report.LostOffsets))
		clone.requireRecords(c.nodes[0], 0, []byte("applied"), []byte{})
		page, err := c.nodes[0].Read(t.Context(), &api.ReadRequest{GroupId: clone.id, FromOffset: 1, Consistency: api.Consistency_CONSISTENCY_FOLLOWER})
		require.NoError(t, err)
		require.Equal(t, []byte(api.LostRecordMetadata), page.Records[0].Metadata)
	}, withOneWorker)
}

func TestCloneFromLostStoresOfEarlierReleases(t *testing.T) {
	for path, records := range map[string][][]byte{
		format1FixturePath: fixtureRecords,
		format2FixturePath: {[]byte("rewritten"), fixturePayload, {}, []byte("state"), []byte("after the checkpoint")},
	} {
		archive, err := zip.OpenReader(path)
		require.NoError(t, err)
		root := t.TempDir()
		require.NoError(t, os.CopyFS(root, archive))
		require.NoError(t, archive.Close())
		manifests, err := filepath.Glob(filepath.Join(root, "*", "db", "MANIFEST-*"))
		require.NoError(t, err)
		for _, manifest := range manifests {
			require.NoError(t, os.Remove(manifest))
		}
		c := newCluster(t, func(n *testNode) {
			n.baseFS, n.options.Directory, n.options.Logger = vfs.Default, filepath.Join(root, n.options.Address), slog.New(slog.DiscardHandler)
		})
		c.startNodes()
		require.Len(t, c.nodes[0].FormerStoreIDs(), 1)
		clone, report := testGroup{c, 2}.mergeCopies()
		require.Empty(t, report.LostOffsets)
		require.Zero(t, report.LostEntryCount)
		clone.requireRecords(c.nodes[0], 2, records...)
		status, err := clone.getStatus(c.nodes[0], api.Consistency_CONSISTENCY_FOLLOWER)
		require.NoError(t, err)
		require.Equal(t, []uint64{2, 7, 5, 4}, []uint64{status.FirstOffset, status.NextOffset, status.Epoch, status.Cursors[0].Offset})
		c.requireCleanStop()
	}
}
