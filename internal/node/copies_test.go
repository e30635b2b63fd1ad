package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/faultfs"
)

func TestSalvageWithoutSpaceFailsAndCanBeRepeated(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, _ := createGroupWithPayload(c)
		n := c.nodes[2]
		require.NoError(t, n.directory.MarkLost())
		n.restart()
		for _, pattern := range []string{"salvage/db/*", "salvage/db/*.log"} {
			n.setFaults(faultfs.Faults{Rules: []faultfs.Rule{{Operations: []faultfs.Operation{faultfs.OperationWrite}, PathPattern: pattern, Error: faultfs.ENOSPC}}})
			_, err := n.ReadCopy(t.Context(), &pb.SourceRequest{GroupId: g.id})
			require.ErrorContains(t, err, "no space", pattern)
		}
		n.setFaults(faultfs.Faults{})
		response, err := n.ReadCopy(t.Context(), &pb.SourceRequest{GroupId: g.id})
		require.NoError(t, err)
		require.Equal(t, g.id, response.Log.Group.GroupId)
	})
}

func TestListingTheGroupsOfALostStoreNeedsNoIndex(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, _ := createGroupWithPayload(c)
		n := c.nodes[2]
		require.NoError(t, n.directory.MarkLost())
		n.restart()
		n.setFaults(faultfs.Faults{Rules: []faultfs.Rule{{Operations: []faultfs.Operation{faultfs.OperationWrite}, PathPattern: "salvage/db/*", Error: faultfs.ENOSPC}}})
		groups, err := n.SalvageFormerStores(t.Context())
		require.NoError(t, err)
		require.Equal(t, g.id, groups[0].GroupId)

		// A later recovery still builds the index.
		n.setFaults(faultfs.Faults{})
		response, err := n.ReadCopy(t.Context(), &pb.SourceRequest{GroupId: g.id, Part: &pb.SourceRequest_EntriesAfterIndex{}})
		require.NoError(t, err)
		require.NotEmpty(t, response.Entries)

		// A discard invalidates the cached summary.
		require.NoError(t, n.DiscardFormerStore(n.FormerStoreIDs()[0], nil))
		groups, err = n.SalvageFormerStores(t.Context())
		require.NoError(t, err)
		require.Empty(t, groups)
	})
}
