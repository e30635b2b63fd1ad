package health

import "github.com/milvale/sidelog/internal/pb"

// Inventory is what the stores say about one group when they are asked directly.
type Inventory struct {
	// Replicas holds the summaries by store.
	Replicas    map[uint64]*pb.ReplicaSummary
	IsReachable func(storeID uint64) bool
}

// GetCommittedIndex returns the highest index that some replica knows to be committed.
func (i Inventory) GetCommittedIndex() (index uint64) {
	for _, replica := range i.Replicas {
		index = max(index, replica.AppliedIndex)
	}
	return index
}

func (i Inventory) findLeader() (leader *pb.ReplicaSummary) {
	for storeID, replica := range i.Replicas {
		if replica.LeaderStoreId == storeID && replica.Term >= leader.GetTerm() {
			leader = replica
		}
	}
	return leader
}

// Judge returns the group's health. A leader notices a follower that stops only after
// a timeout, so a voter also counts as lagging until it has applied requiredIndex.
func (i Inventory) Judge(config *pb.Descriptor, replicaCount int, requiredIndex uint64) Verdict {
	leader := i.findLeader()
	if leader.GetGroup().GetIndex() > config.Index {
		config = leader.Group
	}
	return Judge(config, replicaCount, leader != nil, func(storeID uint64) Replica {
		summary := i.Replicas[storeID]
		replica := Replica{
			IsReachable: i.IsReachable(storeID), Exists: summary.GetReplicaId() == config.FindStore(storeID).ReplicaId,
			IsDamaged: summary.GetDamagedFileCount() > 0, IsHalted: summary.GetHaltCause() != "", Observed: FindProblem(leader.GetProblems(), storeID),
		}
		// The leader of an idle group does not notice that a voter has restarted from a possible copy.
		isBehind := summary.GetAppliedIndex() < requiredIndex || summary.GetWithholdsVote()
		if replica.Observed == pb.Problem_PROBLEM_NONE && isBehind {
			replica.Observed = pb.Problem_PROBLEM_LAGGING
		}
		return replica
	})
}
