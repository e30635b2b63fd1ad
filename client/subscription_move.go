package client

// A failover leaves a subscribed group on a remote replica, and the group's replicas may move too. Without
// a way back, a rolling restart would leave every reader outside its zone.

import (
	"context"
	"slices"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/wakeup"
)

// watchMove proposes to continue a watch on target instead of source.
type watchMove struct {
	watch  *watch
	source *subscribeStream
	target *node
	// nextOffset is what target must have reached.
	nextOffset uint64
}

// runNearerReplicaSearch queues a move for each group that has a nearer replica which has caught up with its reader.
func (s *Subscription) runNearerReplicaSearch() {
	for wakeup.Sleep(s.lifetime, nearerReplicaInterval) {
		for _, move := range s.listMoves() {
			if move.target.checkUsable() && move.checkCaughtUp(s.lifetime) {
				s.mutex.Lock()
				move.source.moves = append(move.source.moves, move)
				s.mutex.Unlock()
			}
		}
	}
}

func (s *Subscription) listMoves() (moves []watchMove) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, w := range s.watches {
		// A stream that waits for Receive applies no moves, so more would only accumulate.
		if w.stream == nil || len(w.stream.moves) > 0 {
			continue
		}
		distance := s.client.getDistance(w.stream.target)
		ranked := w.router.rankReplicas()
		if index := slices.IndexFunc(ranked, (*node).checkUsable); index >= 0 && s.client.getDistance(ranked[index]) < distance {
			moves = append(moves, watchMove{watch: w, source: w.stream, target: ranked[index], nextOffset: w.nextOffset})
		}
	}
	return moves
}

func (m watchMove) checkCaughtUp(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	group := m.watch.group
	status, err := invoke(ctx, m.target, controlConnection, api.NewLogClient, api.LogClient.GetGroup,
		&api.GetGroupRequest{Group: group.name, GroupId: group.id, Consistency: api.Consistency_CONSISTENCY_FOLLOWER})
	if err != nil {
		m.target.checkLiveness()
	}
	return err == nil && status.Leader != "" && status.NextOffset >= m.nextOffset
}

// applyMoves runs on the goroutine of source, which a node wakes at least every 2 s.
func (s *Subscription) applyMoves(source *subscribeStream) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, move := range source.moves {
		if move.watch.stream == source {
			move.watch.detach()
			s.attachTo(move.watch, move.target)
		}
	}
	source.moves = nil
}
