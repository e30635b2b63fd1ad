package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
)

func TestStatusListsUnhealthyNodesFirstAndNumbersInOrder(t *testing.T) {
	status := &api.ClusterStatus{Overview: &api.Overview{}}
	for _, address := range []string{"node100:7400", "node10:7400", "node2:10000", "node2:7400", "node:7400"} {
		status.Nodes = append(status.Nodes, &api.NodeStatus{Address: address, Live: true, Space: "ok"})
	}
	status.Nodes = append(status.Nodes,
		&api.NodeStatus{Address: "node250:7400"},
		&api.NodeStatus{Address: "node30:7400", Live: true, Space: "writes-refused"},
		&api.NodeStatus{Address: "node4:7400", Live: true, Space: "ok", DamagedFileCount: 1},
		&api.NodeStatus{Address: "node3:7400", State: api.NodeState_NODE_STATE_DECOMMISSIONED},
	)
	var addresses []string
	for _, row := range buildStatusRows(status) {
		if len(row) > 0 && strings.HasSuffix(row[0].(string), "00") {
			addresses = append(addresses, row[0].(string))
		}
	}
	require.Equal(t, []string{
		"node4:7400", "node30:7400", "node250:7400",
		"node2:7400", "node2:10000", "node3:7400", "node10:7400", "node100:7400", "node:7400",
	}, addresses)
}
