package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
)

func TestUnknownMeasurementsOfANodeAreNull(t *testing.T) {
	down := &api.NodeStatus{ReplicaCount: 7, SideBytes: 1, Space: "ok"}
	down.ClearMeasurements()
	nodes := convertMessage(&api.ClusterStatus{Nodes: []*api.NodeStatus{down, {Live: true, Space: "ok"}}})["nodes"].([]any)
	require.Subset(t, nodes[0], map[string]any{"replica_count": uint64(7), "side_bytes": nil, "damaged_file_count": nil, "space": nil})
	require.Subset(t, nodes[1], map[string]any{"side_bytes": uint64(0), "damaged_file_count": uint64(0), "space": "ok"})
}
