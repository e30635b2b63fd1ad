package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/faultfs"
)

func TestSalvageWithoutSpaceFailsAndCanBeRepeated(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, _ := createGroupWithPayload(c)
		n := c.nodes[2]
		require.NoError(t, n.directory.MarkLost())
		n.restart()
		for _, pattern := range []string{"salvage/db/*", "salvage/db/*.log"} {
			n.setFaults(faultfs.Faults{Rules: []faultfs.Rule{{Operations: []faultfs.Operation{faultfs.OperationWrite}, PathPattern: pattern, Error: faultfs.ENOSPC}}})
			_, err := n.SalvageFormerStores(t.Context())
			require.ErrorContains(t, err, "no space", pattern)
		}
		n.setFaults(faultfs.Faults{})
		groups, err := n.SalvageFormerStores(t.Context())
		require.NoError(t, err)
		require.Equal(t, g.id, groups[0].GroupId)
	})
}
