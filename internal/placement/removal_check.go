package placement

import (
	"context"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/control"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

// sendChecks runs a batch of KIND_CHECK on its store, which repairs the damage that it finds.
// Each check reads a whole replica, so ctx should have no deadline.
func (s *Service) sendChecks(ctx context.Context, batch *control.Batch) []*metapb.ActionResult {
	request := &metapb.CheckReplicasRequest{Recipient: s.buildRecipient(batch.StoreID)}
	for _, action := range batch.Actions {
		request.Ranges = append(request.Ranges, &metapb.IndexRange{GroupId: action.GroupId})
	}
	response, err := s.connections.getPeer(batch.Address).CheckReplicas(ctx, request)
	if err == nil && len(response.Results) != len(batch.Actions) {
		err = api.Unknownf(api.Code_CODE_INTERNAL, "node %s returned %d results for %d checks", batch.Address, len(response.Results), len(batch.Actions))
	}
	if err != nil {
		return repeatResult(err, len(batch.Actions))
	}
	results := make([]*metapb.ActionResult, len(batch.Actions))
	for i, result := range response.Results {
		results[i] = &metapb.ActionResult{Error: result.Error}
		if check := result.Check; !isIntact(check) {
			results[i].Error = api.Refusedf(api.Code_CODE_DAMAGED, "the replica of group %d on node %s is damaged", check.GroupId, batch.Address)
			s.logger.Warn("a voter's removal waits for the repair of another voter", "group_id", check.GroupId, "damaged_node", batch.Address)
		}
	}
	return results
}

// isIntact reports whether check found no error, such as a missing entry. The one error that
// describes DriftBytes is exempt: it concerns the reported size, which no other replica repairs.
func isIntact(check *pb.ReplicaCheck) bool {
	return check.GetDamagedCount()+check.GetDanglingCount() == 0 && uint64(len(check.GetErrors())) <= min(check.GetDriftBytes(), 1)
}
