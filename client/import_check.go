package client

import (
	"context"

	"github.com/milvale/sidelog/api"
)

// checkImport returns one check for each query.
func (g *Group) checkImport(ctx context.Context, router *leaderRouter, request *api.CheckImportRequest) (*api.CheckImportResponse, error) {
	response, err := callLog(ctx, g.client, router, controlConnection, api.LogClient.CheckImport, request)
	if err == nil && len(response.Files) != len(request.Files) {
		return nil, api.Refusedf(api.Code_CODE_INTERNAL, "group %q answered %d of %d import queries", g.name, len(response.Files), len(request.Files))
	}
	return response, err
}
