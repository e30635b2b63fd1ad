package node

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/faultfs"
)

// EMFILE stands for every error of disk.IsResourceExhausted in these tests.

func TestReadWithoutResourcesFailsTheSalvage(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, _ := createGroupWithPayload(c)
		n := c.nodes[2]
		n.restart() // The replay of the WAL creates a table.
		require.NoError(t, n.directory.MarkLost())
		n.restart()
		request := &pb.SourceRequest{GroupId: g.id, Part: &pb.SourceRequest_EntriesAfterIndex{}}
		for _, pattern := range []string{"lost-*/segment-*", "lost-*/*.log", "lost-*/*.sst"} {
			n.setDiskFault(faultfs.OperationRead, pattern, "EMFILE")
			_, err := n.SalvageFormerStores(t.Context())
			assert.ErrorContains(t, err, "too many open files", "summary, %s", pattern)
			_, err = n.ReadCopy(t.Context(), request)
			assert.ErrorContains(t, err, "too many open files", "scan, %s", pattern)
		}
		n.setFaults(faultfs.Faults{})
		response, err := n.ReadCopy(t.Context(), request)
		require.NoError(t, err)
		require.NotEmpty(t, response.Entries)

		n.setDiskFault(faultfs.OperationRead, "lost-*/segment-*", "EMFILE")
		_, err = n.ReadCopy(t.Context(), request)
		assert.ErrorContains(t, err, "too many open files", "read after the scan")
		n.setDiskFault(faultfs.OperationRead, "lost-*/segment-*", "EIO")
		_, err = n.ReadCopy(t.Context(), request)
		assert.NoError(t, err, "EIO is damage")
		n.setFaults(faultfs.Faults{})
	})
}

func TestReadWithoutResourcesIsNotALostSideFile(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		n := g.getLeader()
		require.NoError(t, g.tryUpload(n))
		references, err := n.store.ListReferences()
		require.NoError(t, err)
		require.Len(t, references, 1)
		n.setDiskFault(faultfs.OperationRead, "side/*", "EMFILE")
		_, err = n.readUncheckedChunk(references[0].Name, 0)
		assert.ErrorContains(t, err, "too many open files")
		n.setDiskFault(faultfs.OperationRead, "side/*", "EIO")
		chunk, err := n.readUncheckedChunk(references[0].Name, 0)
		assert.NoError(t, err, "EIO is damage")
		assert.Empty(t, chunk)
		n.setFaults(faultfs.Faults{})
	})
}
