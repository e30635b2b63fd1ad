package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
)

func TestOffsetProbeAsksNoQuorumAndIsRefusedByFollowers(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		g.appendWithOptions([]byte("first"), nil)
		probeOffset := func(n *testNode) *api.AppendResponse {
			responses := make(chan *api.AppendResponse, 1)
			n.Append(&api.AppendRequest{GroupId: g.id, IsOffsetProbe: true}, func(response *api.AppendResponse) { responses <- response })
			return <-responses
		}
		leader := g.getLeader()
		for _, follower := range c.listOthers(leader) {
			require.Equal(t, api.Code_CODE_NOT_LEADER, probeOffset(follower).Error.GetCode())
		}
		c.isolateNode(leader)
		response := probeOffset(leader)
		require.Nil(t, response.Error)
		require.EqualValues(t, 1, response.Offset)
	})
}
