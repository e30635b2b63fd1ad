package placement

import (
	"sync/atomic"
	"time"

	"github.com/milvale/sidelog/api"
)

const (
	// clusterSearchTimeout is how long a start that finds no cluster or no meta leader delays readiness, so that a cold start completes.
	clusterSearchTimeout = 5 * time.Second
	// emptyStoreTimeout replaces it for a member without replicas, which may have lost them, and ends only if a node is down.
	// It exceeds a slow failover of the meta group, because a node that has left the cluster counts as down too.
	emptyStoreTimeout = 30 * time.Second
)

// readiness is what a node knows about the replicas that it should have.
type readiness struct {
	startTime time.Time
	// hasAnswer means that a meta leader has answered a report. isComplete is never cleared.
	hasAnswer, isComplete atomic.Bool
}

// CheckReplicasComplete fails until no group waits for a replica on this node, or for the replacement of its former store's.
func (s *Service) CheckReplicasComplete() error {
	r := &s.readiness
	switch outage, isMember := s.locator.getOutage(), s.node.ClusterID() != 0; {
	case r.isComplete.Load():
		return nil
	case r.hasAnswer.Load():
		return api.Refusedf(api.Code_CODE_UNAVAILABLE, "node %s may lack replicas, of new groups or of its former store; see `sidelog status`", s.config.Address)
	case outage >= clusterSearchTimeout && s.node.GetStatus().ReplicaCount > 0:
		r.isComplete.Store(true)
		return nil
	case !isMember && time.Since(r.startTime) >= clusterSearchTimeout, outage >= emptyStoreTimeout && s.locator.hasFoundDownNode.Load():
		return nil // A meta leader may still find that the store lacks replicas.
	default:
		return api.Refusedf(api.Code_CODE_UNAVAILABLE, "node %s has not reported to a meta leader since its start", s.config.Address)
	}
}
