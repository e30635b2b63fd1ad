package client

import (
	"context"

	"github.com/milvale/sidelog/api"
)

// readFromFollowers repeats a read whose first record is damaged on the leader (I13). The leader's
// failure holds its offsets, so a replica that has reached them returns a page that is as current.
func (g *Group) readFromFollowers(ctx context.Context, request *api.ReadRequest, failure *api.Error) (*api.ReadResponse, error) {
	request = request.CloneVT()
	request.Consistency, request.MinOffset = api.Consistency_CONSISTENCY_FOLLOWER, failure.NextOffset
	page, err := g.requestPage(ctx, g.newReplicaRouter(), request)
	if err == nil {
		page.FirstOffset = max(page.FirstOffset, failure.FirstOffset)
	}
	return page, err
}
