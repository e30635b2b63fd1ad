package replica

// The third proof of confirmation.go: the witnesses of a clean stop show that the disk is the latest one (I7).
//
// They would expose a start that had the record of the stop, since that meets two of them first. A start from an earlier
// image knows no witnesses. But it takes its bound from a quorum of the other voters, so a replica is covered
// only if every such quorum has two witnesses, also in the one later configuration that reports may not show yet.

import (
	"cmp"
	"slices"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// StopProof is the record of the store's last stop. Its methods must not block.
type StopProof interface {
	// IsProved reports whether all witnesses but one have confirmed the present start.
	IsProved() bool
	// GetUnprovenStartID returns PeerConfirmations.GetUnprovenStartID at the time of the stop, or 0 if the store had no doubt.
	GetUnprovenStartID() uint64
	DescribeWitness(storeID uint64) (isWitness, hasConfirmed bool)
}

// SaveConfigurations precedes a clean stop, and calls done once the next start would load each replica's present configuration.
// The commit index is stored only with a later entry, so it does not cover the last membership change of an idle group.
func (s *Set) SaveConfigurations(done func()) {
	for _, r := range s.ordered {
		if !r.isClosed && r.halt == nil && r.getDescriptor().Index > r.checkpointed.index && !r.getRare().damage.isReplacingPrefix {
			r.runIsolated(func() {
				r.log.SaveCheckpoint(r.takeCheckpoint())
				r.raft.SubmitWrite()
			})
		}
	}
	s.submit(&logstore.Write{}, writeCallback(done))
}

// recordStoppedConfiguration runs for a loaded replica, and notes its configuration if it was a voter without doubt at the stop.
func (r *replica) recordStoppedConfiguration() {
	s := r.set
	c := s.unconfirmed[r.log.GroupID()]
	if c == nil || s.StopProof == nil || r.isClosed || !slices.Contains([]uint64{0, c.confirmedStartID}, s.StopProof.GetUnprovenStartID()) {
		return
	}
	descriptor := cmp.Or(r.latestDescriptor, r.getDescriptor())
	if member := descriptor.FindReplica(r.id); member != nil && !member.Learner {
		c.stoppedIndex = descriptor.Index
	}
}

// isCoveredByStopProof reports whether the replica has forgotten nothing. It needs c.descriptor.
func (s *Set) isCoveredByStopProof(c *voteRestriction) bool {
	if c.stoppedIndex == 0 || c.stoppedIndex != c.descriptor.Index || !s.StopProof.IsProved() {
		return false
	}
	otherCount, silentCount := 0, 0
	for _, member := range c.descriptor.Members {
		if member.Learner || member.ReplicaId == c.replicaID {
			continue
		}
		if isWitness, hasConfirmed := s.StopProof.DescribeWitness(member.StoreId); !isWitness {
			otherCount++
		} else if !hasConfirmed || !s.hasReported(c, member, false) {
			silentCount++
		}
	}
	return otherCount < (c.descriptor.CountVoters()-1)/2 && silentCount <= 1
}

// isSeenByQuorum reports whether a quorum of the other voters of descriptor has reported, or the replica is no voter.
// The second proof needs that, because it is how such a start meets the witnesses of a stop that its image lacks.
func (s *Set) isSeenByQuorum(c *voteRestriction, descriptor *pb.Descriptor) bool {
	if own := descriptor.FindReplica(c.replicaID); own == nil || own.Learner {
		return true
	}
	reportCount := 0
	for _, member := range descriptor.Members {
		if !member.Learner && s.hasReported(c, member, false) {
			reportCount++
		}
	}
	return reportCount >= descriptor.GetQuorum()
}
