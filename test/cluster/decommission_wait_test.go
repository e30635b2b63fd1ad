package cluster

import (
	"context"
	"testing"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/testing/devtest"
)

// decommissioningCluster is a mock node that accepts a decommissioning and then fails the wait for its end.
type decommissioningCluster struct {
	leaderlessCluster
	node *api.NodeStatus
}

func (*decommissioningCluster) ResolveGroups(context.Context, *api.ResolveGroupsRequest) (*api.Routes, error) {
	return &api.Routes{}, nil
}

func (c *decommissioningCluster) SetNodeState(context.Context, *api.SetNodeStateRequest) (*api.NodeStatus, error) {
	return c.node, nil
}

// GetClusterStatus ends the wait as --timeout would, but independently of the machine's speed.
func (*decommissioningCluster) GetClusterStatus(context.Context, *api.GetClusterStatusRequest) (*api.ClusterStatus, error) {
	return nil, api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "injected failure")
}

func TestUnfinishedDecommissioningNamesItsCauses(t *testing.T) {
	devtest.RunInParallel(t)
	for expectedPattern, node := range map[string]*api.NodeStatus{
		"may need its lost store, or its disk has not confirmed their removal; .* stop a node whose disk hangs": {Live: true},
		"may have the last copy of an unavailable group; .* 'sidelog node mark-lost node:1'":                    {Address: "node:1"},
		"still has 2 replicas and leads 1": {Live: true, ReplicaCount: 2, LeaderCount: 1},
	} {
		node.State = api.NodeState_NODE_STATE_DECOMMISSIONING
		startMockNode(t, &decommissioningCluster{node: node}).RequireFailure(expectedPattern+": injected failure", "node", "decommission", "node:1", "--wait")
	}
}
