package node

import (
	"archive/zip"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/recovery/logmerge"
	"github.com/milvale/sidelog/internal/testing/slow"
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
		batch := addUnknownField(&pb.Batch{RecordCount: 1, Records: pb.AppendRecord(nil, nil, nil)})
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

// startLostFixture starts the nodes of a fixture without their MANIFESTs. Unless seed is 0, it also flips a bit in each table.
func startLostFixture(t *testing.T, path string, seed uint64) *testCluster {
	archive, err := zip.OpenReader(path)
	require.NoError(t, err)
	defer archive.Close()
	root, random := t.TempDir(), rand.New(rand.NewPCG(seed, 0))
	require.NoError(t, os.CopyFS(root, archive))
	for _, file := range archive.File {
		if filePath := filepath.Join(root, file.Name); strings.Contains(file.Name, "/MANIFEST-") {
			require.NoError(t, os.Remove(filePath))
		} else if strings.HasSuffix(file.Name, ".sst") && seed > 0 {
			content, err := os.ReadFile(filePath)
			require.NoError(t, err)
			content[random.IntN(len(content))] ^= 1 << random.IntN(8)
			require.NoError(t, os.WriteFile(filePath, content, 0o600))
		}
	}
	c := newCluster(t, func(n *testNode) {
		n.baseFS, n.options.Directory, n.options.Logger = vfs.Default, filepath.Join(root, n.options.Address), slog.New(slog.DiscardHandler)
	})
	c.startNodes()
	require.Len(t, c.nodes[0].FormerStoreIDs(), 1)
	return c
}

func TestCloneFromLostStoresOfEarlierReleases(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	for path, records := range map[string][][]byte{
		format1FixturePath: fixtureRecords,
		format2FixturePath: {[]byte("rewritten"), fixturePayload, {}, []byte("state"), []byte("after the checkpoint")},
	} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(path, "/", seed), func(t *testing.T) {
				c := startLostFixture(t, path, seed)
				clone, report := testGroup{c, 2}.mergeCopies()
				require.False(t, report.NeedsPlaceholders())
				require.EqualValues(t, 7, report.NextOffset)
				firstOffset := max(report.FirstOffset, 2)
				clone.requireRecords(c.nodes[0], firstOffset, records[firstOffset-2:]...)
				// Only the tables of format 1 hold entries.
				require.True(t, firstOffset == 2 || (path == format1FixturePath && seed > 0 && report.LostOffsets[0].NextOffset == firstOffset), "%v", report)
				if seed == 0 || report.LostEntryCount == 0 {
					status, err := clone.getStatus(c.nodes[0], api.Consistency_CONSISTENCY_FOLLOWER)
					require.NoError(t, err)
					require.Equal(t, []uint64{2, 5, 4, 0}, []uint64{status.FirstOffset, status.Epoch, status.Cursors[0].Offset, report.LostEntryCount})
				}
				c.requireCleanStop()
			})
		}
	}
}
