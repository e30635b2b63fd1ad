package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
)

func TestStatusListsUnhealthyNodesFirstAndNumbersInOrder(t *testing.T) {
	status := &api.ClusterStatus{Overview: &api.Overview{}}
	for _, address := range []string{"db100:7400", "db10:7400", "db2:10000", "db2:7400", "db:7400"} {
		status.Nodes = append(status.Nodes, &api.NodeStatus{Address: address, Live: true, Space: "ok"})
	}
	status.Nodes = append(status.Nodes,
		&api.NodeStatus{Address: "db250:7400"},
		&api.NodeStatus{Address: "db30:7400", Live: true, Space: "writes-refused"},
		&api.NodeStatus{Address: "db4:7400", Live: true, Space: "ok", DamagedFileCount: 1},
		&api.NodeStatus{Address: "db3:7400", State: api.NodeState_NODE_STATE_DECOMMISSIONED},
	)
	var addresses []string
	for _, row := range buildStatusRows(status) {
		if len(row) > 0 && strings.HasSuffix(row[0].(string), "00") {
			addresses = append(addresses, row[0].(string))
		}
	}
	require.Equal(t, []string{
		"db4:7400", "db30:7400", "db250:7400",
		"db2:7400", "db2:10000", "db3:7400", "db10:7400", "db100:7400", "db:7400",
	}, addresses)
}
