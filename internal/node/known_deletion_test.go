package node

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement"
	"github.com/milvale/sidelog/internal/testing/knownbug"
)

// version3Node keeps the cluster at version 3. Its replica reports are delayed while reportMutex is locked.
type version3Node struct {
	placement.Node
	reportMutex *sync.RWMutex
}

func (n version3Node) GetStatus() *api.NodeStatus {
	status := n.Node.GetStatus()
	status.SupportedVersion = pb.ClusterVersion3
	return status
}

func (n version3Node) ListReplicas(ctx context.Context) ([]*pb.ReplicaSummary, error) {
	n.reportMutex.RLock()
	defer n.reportMutex.RUnlock()
	return n.Node.ListReplicas(ctx)
}

func TestCreationAfterInterruptedDeletionAtVersion3(t *testing.T) {
	var reportMutex sync.RWMutex
	runFixtureCluster(t, format3FixturePath, []string{"127.0.0.1:17420", "127.0.0.1:17421", "127.0.0.1:17422"}, func(c *testCluster, cluster *placement.Service) {
		g := testGroup{c, 2}
		createGroup := func() *api.Route {
			routes, err := cluster.CreateGroups(t.Context(), &api.CreateGroupsRequest{Groups: []string{"events"}})
			require.NoError(t, err)
			return routes.Routes[0]
		}
		require.Equal(t, g.id, createGroup().GroupId)
		// A refused deletion and a direct seal leave the state of a deletion that was interrupted after its seal.
		_, err := cluster.DeleteGroup(t.Context(), &api.DeleteGroupRequest{Group: "events"})
		requireCode(t, api.Code_CODE_FORCE_REQUIRED, err)
		reportMutex.Lock()
		defer reportMutex.Unlock()
		leader := g.getLeader()
		require.EqualValues(t, pb.ClusterVersion3, leader.GetClusterVersion())
		require.NoError(t, leader.MarkDeleted(t.Context(), g.id, true, 0))

		var violation error
		if route := createGroup(); route.Error == nil && route.GroupId == g.id {
			violation = fmt.Errorf("the creation returned the deleted group ID %d, expected a new ID", g.id)
		}
		knownbug.ExpectFailure(t, "Before cluster version 4, a creation can return a deleted group", violation)
	}, func(config *placement.Config) { config.Node = version3Node{config.Node, &reportMutex} })
}
