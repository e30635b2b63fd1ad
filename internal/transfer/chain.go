package transfer

import "github.com/milvale/sidelog/internal/experiment"

// makeChain reduces request to its first follower, which forwards to the others
// and reports SYNCED once they all have.
func makeChain(request StageRequest) StageRequest {
	if experiment.Chain && len(request.Followers) > 0 {
		request.Followers, request.chainStores = request.Followers[:1], request.Followers[1:]
		request.Voters, request.FollowerQuorum = request.Followers, 1
	}
	return request
}
