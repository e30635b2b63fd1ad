package control

import (
	"slices"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
)

// SetJobSettings records the settings of all import jobs, unless the next mutation has later ones.
func (c *Controller) SetJobSettings(settings *pb.JobSettings) {
	if settings.Version > c.mutation.JobSettings.GetVersion() {
		c.mutation.JobSettings = settings
	}
}

// FormsMajority reports whether the voters on storeIDs can elect a leader of some user group by themselves.
func (c *Controller) FormsMajority(storeIDs []uint64) bool {
	for g := range c.listRepresentatives() {
		voterCount := 0
		for _, member := range g.config.Members {
			if !member.Learner && slices.Contains(storeIDs, member.StoreId) {
				voterCount++
			}
		}
		if g.id != catalog.MetaGroupID && voterCount > g.config.CountVoters()/2 {
			return true
		}
	}
	return false
}

// IsTermSettled reports whether no store outside leaderIDs can commit entries with the help of replica's votes so far:
// one of leaderIDs has reported itself as the leader of replica's term or a later one, or the group takes no records.
func (c *Controller) IsTermSettled(replica *pb.ReplicaSummary, leaderIDs []uint64) bool {
	g := c.groups[replica.Group.GetGroupId()]
	return g == nil || g.id == catalog.MetaGroupID || replica.Deleted || replica.Term <= g.observed.term && slices.Contains(leaderIDs, g.observed.leader)
}
