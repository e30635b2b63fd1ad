package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
)

func TestListKeysDescribesTheAppendedRecords(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		requirePage := func(expectedBytes uint64) {
			page, err := g.getLeader().ListKeys(t.Context(), &api.ListKeysRequest{GroupId: g.id})
			require.NoError(t, err)
			require.Equal(t, expectedBytes, page.AppendedBytes)
			require.False(t, page.LastRecordFromVersion_1)
		}
		g.appendWithOptions([]byte("first"), &api.AppendOptions{})
		requirePage(5)
		g.appendWithOptions([]byte("second"), &api.AppendOptions{})
		requirePage(11)
		g.executeCommand(&api.CommandRequest{Command: &api.CommandRequest_Truncate{Truncate: &api.Truncate{BeforeOffset: 2}}})
		requirePage(11)
	})
}
