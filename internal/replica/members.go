package replica

import (
	"github.com/milvale/sidelog/internal/clock"
	"github.com/milvale/sidelog/internal/pb"
)

// configuration holds a replica's descriptors. It must not be copied.
type configuration struct {
	// members and name repeat the last descriptor's, because every message or request reads them.
	members      memberList
	firstMembers [3]member
	name         string
	// descriptors holds the configuration at the log's base and each later applied one.
	descriptors     []*pb.Descriptor
	firstDescriptor [1]*pb.Descriptor
	// published is the last descriptor that was passed to Host.ReplicaChanged.
	published *pb.Descriptor
	// latestDescriptor is a later configuration that came with a snapshot, or nil once it is applied.
	latestDescriptor *pb.Descriptor
}

func (c *configuration) getDescriptor() *pb.Descriptor { return c.descriptors[len(c.descriptors)-1] }

func (c *configuration) setDescriptors(descriptors []*pb.Descriptor) {
	c.descriptors = append(c.firstDescriptor[:0], descriptors...)
	current := c.getDescriptor()
	if c.latestDescriptor.GetIndex() <= current.Index {
		c.latestDescriptor = nil
	}
	c.name, c.members = current.Name, c.firstMembers[:0]
	for _, m := range current.Members {
		c.members = append(c.members, member{m.ReplicaId, m.StoreId, m.Learner})
	}
}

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
