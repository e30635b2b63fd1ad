package client

import (
	"context"

	"github.com/milvale/sidelog/api"
)

// RecoverGroup replaces a group that has lost its majority for good with a group
// of the same name and a new ID. It can lose acknowledged records. Handles of
// the former group fail from then on.
func (c *Client) RecoverGroup(ctx context.Context, request *api.RecoverGroupRequest) (*api.RecoverGroupResponse, error) {
	return callCluster(ctx, c, c.newAnyNodeRouter(), api.ClusterClient.RecoverGroup, request)
}

// RecoverMeta rebuilds a meta group that has lost its majority for good.
func (c *Client) RecoverMeta(ctx context.Context, request *api.RecoverMetaRequest) (*api.RecoverMetaResponse, error) {
	return callCluster(ctx, c, c.newAnyNodeRouter(), api.ClusterClient.RecoverMeta, request)
}
