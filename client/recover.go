package client

import (
	"context"

	"github.com/milvale/sidelog/api"
)

// RecoverGroup replaces a group that has lost its majority for good with a group
// of the same name and a new ID. It can lose acknowledged records. Handles of
// the former group fail from then on.
func (c *Client) RecoverGroup(ctx context.Context, request *api.RecoverGroupRequest) (*api.RecoverGroupResponse, error) {
	if request.GetAcceptDataLoss() {
		request = request.CloneVT()
		request.AcceptDataLoss, request.AcceptDataLossIfFenced = false, true
	}
	response, err := callCluster(ctx, c, c.newAnyNodeRouter(), api.ClusterClient.RecoverGroup, request)
	if err == nil && request.GetAcceptDataLossIfFenced() && response.GroupId == 0 {
		return nil, api.Refusedf(api.Code_CODE_UPGRADE_REQUIRED, "a recovery needs cluster version 4, and the meta leader runs an earlier release: upgrade the nodes first")
	}
	return response, err
}

// RecoverMeta rebuilds a meta group that has lost its majority for good.
func (c *Client) RecoverMeta(ctx context.Context, request *api.RecoverMetaRequest) (*api.RecoverMetaResponse, error) {
	return callCluster(ctx, c, c.newAnyNodeRouter(), api.ClusterClient.RecoverMeta, request)
}

// OmitLostNode ends the waits of rebooted replicas for the node at address, which will not
// return. It needs no meta group. Follow it with SetNodeState and NODE_STATE_LOST.
func (c *Client) OmitLostNode(ctx context.Context, address string) (*api.OmitLostNodeResponse, error) {
	return callCluster(ctx, c, c.newAnyNodeRouter(), api.ClusterClient.OmitLostNode, &api.OmitLostNodeRequest{Address: address})
}
