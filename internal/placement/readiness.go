package placement

import (
	"sync/atomic"
	"time"

	"github.com/milvale/sidelog/api"
)

// clusterSearchTimeout is how long a start that finds no cluster or no meta leader delays readiness, so that a cold start completes.
const clusterSearchTimeout = 5 * time.Second

// readiness is what a node knows about the replicas that it should have.
type readiness struct {
	startTime time.Time
	// hasAnswer means that a meta leader has answered a report. isComplete is never cleared.
	hasAnswer, isComplete atomic.Bool
}

// CheckReplicasComplete fails until no group waits for a replica on this node, or for the replacement of its former store's.
func (s *Service) CheckReplicasComplete() error {
	r := &s.readiness
	switch {
	case r.isComplete.Load():
	case r.hasAnswer.Load():
		return api.Refusedf(api.Code_CODE_UNAVAILABLE, "node %s may lack replicas, of new groups or of its former store; see `sidelog status`", s.config.Address)
	case s.locator.getOutage() < clusterSearchTimeout && (s.node.ClusterID() != 0 || time.Since(r.startTime) < clusterSearchTimeout):
		return api.Refusedf(api.Code_CODE_UNAVAILABLE, "node %s has not reported to a meta leader since its start", s.config.Address)
	}
	r.isComplete.Store(true)
	return nil
}
