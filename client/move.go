package client

import (
	"context"

	"github.com/milvale/sidelog/api"
)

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
