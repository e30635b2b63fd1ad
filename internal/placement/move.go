package placement

import (
	"context"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement/control"
)

// MoveLeader transfers a group's leadership and waits for the result.
func (s *Service) MoveLeader(ctx context.Context, request *api.MoveLeaderRequest) (*api.Route, error) {
	if err := api.ValidateName("group", request.Group); err != nil {
		return nil, err
	}
	return runChangeOnLeader(ctx, s, request, (*leader).moveLeader, api.ClusterClient.MoveLeader)
}

func (l *leader) moveLeader(ctx context.Context, request *api.MoveLeaderRequest) (*api.Route, error) {
	isDone := func(route *api.Route) bool { return route.Leader == request.ToAddress }
	route, err := l.changeRoute(ctx, request.Group,
		func(c *control.Controller) bool { return c.IsLeaderMoveRepeated(request) },
		func(c *control.Controller) (uint64, error) { return c.MoveLeader(request) }, isDone)
	if err == nil && !isDone(route) {
		return nil, api.Unknownf(api.Code_CODE_UNAVAILABLE, "node %s has not become the leader of group %q within %v", request.ToAddress, request.Group, actionTimeout)
	}
	return route, err
}

// MoveReplica starts to move a replica, and waits up to actionTimeout for the end of the move.
func (s *Service) MoveReplica(ctx context.Context, request *api.MoveReplicaRequest) (*api.Route, error) {
	if err := api.ValidateName("group", request.Group); err != nil {
		return nil, err
	}
	return runChangeOnLeader(ctx, s, request, (*leader).moveReplica, api.ClusterClient.MoveReplica)
}

func (l *leader) moveReplica(ctx context.Context, request *api.MoveReplicaRequest) (*api.Route, error) {
	isDone := func(route *api.Route) bool { return route.IsReplicaMoved(request.FromAddress, request.ToAddress) }
	return l.changeRoute(ctx, request.Group,
		func(c *control.Controller) bool { return c.IsReplicaMoveRepeated(request) },
		func(c *control.Controller) (uint64, error) { return c.MoveReplica(request) }, isDone)
}
