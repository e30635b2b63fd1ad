package node

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
)

func TestListKeysDescribesTheAppendedRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.startNodes()
		c.joinNodesAtVersion(pb.ClusterVersion1)
		g := c.createGroup()
		requirePage := func(expectedBytes uint64, isFromVersion1 bool) {
			page, err := g.getLeader().ListKeys(t.Context(), &api.ListKeysRequest{GroupId: g.id})
			require.NoError(t, err)
			require.Equal(t, expectedBytes, page.AppendedBytes)
			require.Equal(t, isFromVersion1, page.LastRecordFromVersion_1)
		}
		g.appendWithOptions([]byte("first"), &api.AppendOptions{})
		for _, n := range c.nodes {
			require.NoError(t, n.RaiseClusterVersion(pb.ClusterVersion2, pb.ClusterVersion4))
		}
		requirePage(5, true)
		g.appendWithOptions([]byte("second"), &api.AppendOptions{})
		requirePage(11, false)
		g.executeCommand(&api.CommandRequest{Command: &api.CommandRequest_Truncate{Truncate: &api.Truncate{BeforeOffset: 2}}})
		requirePage(11, false)
	})
}
