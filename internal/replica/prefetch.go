package replica

import (
	"github.com/milvale/sidelog/internal/prefetch"
	"github.com/milvale/sidelog/internal/replica/raftgroup"
)

// minPrefetchCount is the smallest batch in which enough misses overlap to pay for the reads.
const minPrefetchCount = 2

// replicaPlan lists what an append reads. With thousands of groups, hardly any of it is in the cache.
var replicaPlan = prefetch.NewPlan[replica](
	"state", "name", "members.2", "proposed.0", "leader", "leader.queue.0", "leader.followers.1", "leader.tail",
	"state.Producers.0.Results.0", "leader.tail.Producers.0.Results.0",
)

// Prefetch loads the replicas of up to prefetch.BatchSize groups into the CPU's cache. It changes nothing.
func (s *Set) Prefetch(groupIDs []uint64) {
	replicas := make([]*replica, 0, prefetch.BatchSize)
	for _, groupID := range groupIDs {
		if r := s.replicas[groupID]; r != nil {
			replicas = append(replicas, r)
		}
	}
	prefetchReplicas(replicas)
}

func prefetchReplicas(replicas []*replica) {
	if len(replicas) < minPrefetchCount {
		return
	}
	replicas = replicas[:min(len(replicas), prefetch.BatchSize)]
	replicaPlan.Load(replicas)
	groups := make([]*raftgroup.Group, 0, prefetch.BatchSize)
	for _, r := range replicas {
		groups = append(groups, r.raft)
	}
	raftgroup.Prefetch(groups)
}
