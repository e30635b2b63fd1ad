package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
)

func TestRefusedNodeDrainsOnlyInALiveCluster(t *testing.T) {
	const storeID = 1
	type nodes = []*api.NodeStatus
	own, live, down := &api.NodeStatus{StoreId: storeID}, &api.NodeStatus{Live: true}, &api.NodeStatus{}
	unknown, lost := &api.NodeStatus{LivenessUnknown: true}, &api.NodeStatus{State: api.NodeState_NODE_STATE_LOST}
	for name, c := range map[string]struct {
		nodes    nodes
		expected bool
	}{
		"one cut link":               {nodes{own, live, live, lost, lost}, true},
		"a cut link and a dead node": {nodes{own, live, live, down}, true},
		"overloaded meta leader":     {nodes{own, live, down}, false},
		"new meta leader":            {nodes{own, live, live, unknown, unknown}, false},
		"own liveness unknown":       {nodes{{StoreId: storeID, LivenessUnknown: true}, live, live}, false},
		"copy of a live store":       {nodes{{StoreId: storeID, Live: true}, live, live, own}, false},
	} {
		require.Equal(t, c.expected, isDownInLiveCluster(&api.ClusterStatus{Nodes: c.nodes}, storeID), name)
	}
}
