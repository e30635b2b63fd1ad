package control

// A node cannot know the replicas that it lacks: those of the store that it has replaced, and those
// of the groups that were created while it was down. Until they exist, no other node may stop.

import (
	"time"

	"github.com/milvale/sidelog/internal/placement/catalog"
)

// leaderlessTimeout is how long after a store's return a group without a leader may still be electing one.
// Nothing repairs it after that, and a further stop makes it no worse.
const leaderlessTimeout = 15 * time.Second

// markMissingReplicas sets tally.lacksReplicas of the stores for which g waits.
func (c *Controller) markMissingReplicas(g *group) {
	mark := func(storeID uint64) {
		s := c.stores[storeID]
		if s != nil && !g.isRetired && (!s.live || (g.creationTime.Before(s.liveTime) && (c.isLive(g.leader) || c.now.Sub(s.liveTime) < leaderlessTimeout))) {
			s.lacksReplicas = true
		}
	}
	for index, member := range g.config.Members {
		if g.allHolders&^g.holders&(1<<index) != 0 {
			mark(member.StoreId)
		}
		if successorID := c.getOrAddStore(member.StoreId).record.SuccessorId; successorID != 0 && c.countLive(catalog.ListVoters(g.config)) < len(g.target) {
			mark(successorID)
		}
	}
	if g.late != nil {
		for _, member := range g.late.members {
			mark(member.StoreId)
		}
	}
}
