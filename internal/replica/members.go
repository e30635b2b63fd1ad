package replica

import "github.com/milvale/sidelog/internal/clock"

type member struct {
	replicaID, storeID uint64
	isLearner          bool
}

// memberList holds the members of one configuration.
type memberList []member

// hasQuorum reports whether a majority of the voters' stores satisfies counts.
func (l memberList) hasQuorum(counts func(storeID uint64) bool) bool {
	margin := 0
	for _, member := range l {
		switch {
		case member.isLearner:
		case counts(member.storeID):
			margin++
		default:
			margin--
		}
	}
	return margin > 0
}

func (l memberList) hasLiveQuorum(host Host) bool {
	return l.hasQuorum(func(storeID uint64) bool { return host.GetStore(storeID).Live })
}

// computeTimeBounds returns the bounds on which the group's voters agree.
func (l memberList) computeTimeBounds(host Host) clock.Bounds {
	voters := make([]*clock.Observation, 0, clock.MaxUsualVoterCount)
	for _, member := range l {
		if !member.isLearner {
			voters = append(voters, host.GetClock(member.storeID))
		}
	}
	return clock.Agree(host.Now(), voters)
}
