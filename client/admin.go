package client

import (
	"context"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/rpc"
)

// Init creates the cluster from the first configured node and its join
// addresses. It does nothing to a cluster that exists.
func (c *Client) Init(ctx context.Context) (*api.InitResponse, error) {
	return callCluster(ctx, c, fixedRouter{c.seeds[0]}, api.ClusterClient.Init, &api.InitRequest{})
}

// GetClusterStatus describes every node and counts the groups.
func (c *Client) GetClusterStatus(ctx context.Context) (*api.ClusterStatus, error) {
	return callCluster(ctx, c, c.newAnyNodeRouter(), api.ClusterClient.GetClusterStatus, &api.GetClusterStatusRequest{})
}

// GetClusterStatusWithHistory is GetClusterStatus with GroupIdHistory, by which a backup tells a deleted group from a lost one.
func (c *Client) GetClusterStatusWithHistory(ctx context.Context) (*api.ClusterStatus, error) {
	return callCluster(ctx, c, c.newAnyNodeRouter(), api.ClusterClient.GetClusterStatus, &api.GetClusterStatusRequest{IncludeGroupIdHistory: true})
}

// GetOverview is GetClusterStatus with the operator's overview. It needs no quorum: MetaLeader is then empty.
func (c *Client) GetOverview(ctx context.Context) (*api.ClusterStatus, error) {
	return callCluster(ctx, c, c.newAnyNodeRouter(), api.ClusterClient.GetOverview, &api.GetOverviewRequest{})
}

// GetGroupOverview describes the health, load, replicas and cursors of one group. It needs no quorum.
func (c *Client) GetGroupOverview(ctx context.Context, name string) (*api.GroupOverview, error) {
	return callCluster(ctx, c, c.newAnyNodeRouter(), api.ClusterClient.GetGroupOverview, &api.GetGroupOverviewRequest{Group: name})
}

// GetNodeStatus asks the node at address about itself. It needs no quorum.
func (c *Client) GetNodeStatus(ctx context.Context, address string) (*api.NodeStatus, error) {
	router, err := c.newFixedRouter(address)
	if err != nil {
		return nil, err
	}
	return callCluster(ctx, c, router, api.ClusterClient.GetNodeStatus, &api.GetNodeStatusRequest{})
}

// SetNodeState drains, decommissions or reactivates the node at address.
func (c *Client) SetNodeState(ctx context.Context, address string, state api.NodeState) (*api.NodeStatus, error) {
	return changeCatalog(ctx, c, api.ClusterClient.SetNodeState, &api.SetNodeStateRequest{Address: address, State: state})
}

// DecommissionNode starts moving every replica off the node at address. The last
// node of a zone is refused with CODE_CONFLICT unless removeZone is set.
func (c *Client) DecommissionNode(ctx context.Context, address string, removeZone bool) (*api.NodeStatus, error) {
	request := &api.SetNodeStateRequest{Address: address, State: api.NodeState_NODE_STATE_DECOMMISSIONING, RemoveZone: removeZone}
	return changeCatalog(ctx, c, api.ClusterClient.SetNodeState, request)
}

// CheckSafeToStop reports whether every group keeps a healthy majority without the node at address.
func (c *Client) CheckSafeToStop(ctx context.Context, address string) (*api.CheckSafeToStopResponse, error) {
	return callCluster(ctx, c, c.newAnyNodeRouter(), api.ClusterClient.CheckSafeToStop, &api.CheckSafeToStopRequest{Address: address})
}

// SetDefaultRetention sets the retention of the groups that have none of their own.
func (c *Client) SetDefaultRetention(ctx context.Context, retention *api.Retention) (*api.Retention, error) {
	return changeCatalog(ctx, c, api.ClusterClient.SetDefaultRetention, retention)
}

// Verify makes every replica of the groups whose name starts with prefix
// recount, check its files and compare its log with its peers.
func (c *Client) Verify(ctx context.Context, prefix string) (*api.VerifyResponse, error) {
	return callCluster(ctx, c, c.newAnyNodeRouter(), api.ClusterClient.Verify, &api.VerifyRequest{Prefix: prefix})
}

// SetReplicaCount changes the group to 3 or 5 replicas. They move in the background.
func (g *Group) SetReplicaCount(ctx context.Context, replicaCount int) (*api.Route, error) {
	if err := api.ValidateReplicaCount(replicaCount); err != nil && replicaCount != 0 {
		return nil, err
	}
	return changeCatalog(ctx, g.client, api.ClusterClient.SetReplicaCount,
		&api.SetReplicaCountRequest{Group: g.name, GroupId: g.id, ReplicaCount: uint32(replicaCount)})
}

// Delete deletes the group and its records. Without force it is refused while
// a cursor has unread records.
func (g *Group) Delete(ctx context.Context, force bool) error {
	_, err := changeCatalog(ctx, g.client, api.ClusterClient.DeleteGroup,
		&api.DeleteGroupRequest{Group: g.name, GroupId: g.id, Force: force})
	if err != nil && !wasRemovedByEarlierAttempt(err, api.Code_CODE_GROUP_NOT_FOUND) {
		return err
	}
	g.isDeleted.Store(true)
	g.client.groups.remove(g)
	return nil
}

// changeCatalog is callCluster for a request whose delayed or repeated attempts must not undo a later request.
// It starts again at a new catalog version if a concurrent call superseded it, provided that no attempt can have taken effect.
func changeCatalog[Request, Response any](ctx context.Context, c *Client,
	method unaryMethod[api.ClusterClient, Request, *Response], request Request,
) (*Response, error) {
	router := c.newAnyNodeRouter()
	for {
		routes, err := callCluster(ctx, c, router, api.ClusterClient.ResolveGroups, &api.ResolveGroupsRequest{})
		if err != nil {
			return nil, err
		}
		response, err := callCluster(rpc.WithCatalogVersion(ctx, routes.CatalogVersion), c, router, method, request)
		if failure := api.AsError(err); !failure.GetSuperseded() || failure.Outcome != api.Outcome_OUTCOME_REFUSED {
			return response, err
		}
	}
}

// wasRemovedByEarlierAttempt reports whether a removal failed only because it
// was retried after an attempt whose answer was lost.
func wasRemovedByEarlierAttempt(err error, notFound api.Code) bool {
	return api.GetCode(err) == notFound && hasUnknownOutcome(err)
}

// RevokeCertificate makes every node refuse a certificate for good. It returns
// the whole list once every live node enforces it.
func (c *Client) RevokeCertificate(ctx context.Context, certificate *api.RevokedCertificate) (*api.RevokedCertificates, error) {
	return callCluster(ctx, c, c.newAnyNodeRouter(), api.ClusterClient.RevokeCertificate, certificate)
}

// ListRevokedCertificates returns the cluster's revocation list.
func (c *Client) ListRevokedCertificates(ctx context.Context) (*api.RevokedCertificates, error) {
	return callCluster(ctx, c, c.newAnyNodeRouter(), api.ClusterClient.ListRevokedCertificates, &api.ListRevokedCertificatesRequest{})
}

// MoveLeader makes the group's voter on the node at toAddress its leader.
// Balancing then leaves the group alone for an hour.
func (g *Group) MoveLeader(ctx context.Context, toAddress string) (*api.Route, error) {
	return changeCatalog(ctx, g.client, api.ClusterClient.MoveLeader,
		&api.MoveLeaderRequest{Group: g.name, GroupId: g.id, ToAddress: toAddress})
}

// MoveReplica moves the group's replica from one node to another. A copy that takes more than a few
// seconds continues in the background: repeat the call until the route's IsReplicaMoved is true.
// Balancing leaves the group alone for an hour.
func (g *Group) MoveReplica(ctx context.Context, fromAddress, toAddress string) (*api.Route, error) {
	return changeCatalog(ctx, g.client, api.ClusterClient.MoveReplica,
		&api.MoveReplicaRequest{Group: g.name, GroupId: g.id, FromAddress: fromAddress, ToAddress: toAddress})
}
