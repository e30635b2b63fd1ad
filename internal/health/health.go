// Package health defines a healthy replica and a healthy group (I12). The cluster
// status, the metrics, the status page, safe-to-stop, verification and the
// controller's moves all take their answer from Judge. It performs no I/O.
//
// A replica is healthy if its store can be reached, it exists, it has no damaged
// file, and its group's leader has seen it keep up. The leader's part is measured
// in package replica, and arrives as ReplicaSummary.problems.
package health

import (
	"fmt"
	"slices"
	"strings"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
)

// Replica is what is known about the replica of one voter.
type Replica struct {
	IsReachable, Exists, IsDamaged, IsHalted bool
	// Observed is the problem that the group's leader sees.
	Observed pb.Problem
}

func (r Replica) getProblem() pb.Problem {
	switch {
	case !r.IsReachable:
		return pb.Problem_PROBLEM_UNREACHABLE
	case !r.Exists:
		return pb.Problem_PROBLEM_MISSING
	case r.IsHalted:
		return pb.Problem_PROBLEM_HALTED
	case r.Observed == pb.Problem_PROBLEM_NONE && r.IsDamaged:
		return pb.Problem_PROBLEM_DAMAGED
	default:
		return r.Observed
	}
}

// FindProblem returns the problem of storeID in problems.
func FindProblem(problems []*pb.MemberProblem, storeID uint64) pb.Problem {
	for _, entry := range problems {
		if entry.StoreId == storeID {
			return entry.Problem
		}
	}
	return pb.Problem_PROBLEM_NONE
}

// Verdict is the health of one group.
type Verdict struct {
	Config *pb.Descriptor
	// ReplicaCount is the number of voters that the group should have.
	ReplicaCount int
	HasLeader    bool
	VoterCount   int
	// Problems lists the voters that have a problem of their own.
	Problems []*pb.MemberProblem
}

// Judge returns the health of the group with that configuration. Learners never count.
func Judge(config *pb.Descriptor, replicaCount int, hasLeader bool, getReplica func(storeID uint64) Replica) Verdict {
	verdict := Verdict{Config: config, ReplicaCount: replicaCount, HasLeader: hasLeader}
	for _, member := range config.Members {
		if member.Learner {
			continue
		}
		verdict.VoterCount++
		if problem := getReplica(member.StoreId).getProblem(); problem != pb.Problem_PROBLEM_NONE {
			verdict.Problems = append(verdict.Problems, &pb.MemberProblem{StoreId: member.StoreId, Problem: problem})
		}
	}
	return verdict
}

// IsFull reports whether a store with that api.NodeStatus.space refuses all payloads.
func IsFull(space string) bool {
	return space != "" && space != "ok" && space != api.SpaceLargeImportsRefused
}

// WithFullStores also counts a voter as unhealthy if its store has no space for payloads.
// Such a voter holds every record, so verification and the controller's moves leave this out.
func (v Verdict) WithFullStores(isFull func(storeID uint64) bool) Verdict {
	for _, member := range v.Config.Members {
		if !member.Learner && isFull(member.StoreId) && FindProblem(v.Problems, member.StoreId) == pb.Problem_PROBLEM_NONE {
			v.Problems = append(slices.Clip(v.Problems), &pb.MemberProblem{StoreId: member.StoreId, Problem: pb.Problem_PROBLEM_NO_SPACE})
		}
	}
	return v
}

// CountHealthy returns the number of healthy voters. Without a leader, nobody has seen any keep up.
func (v Verdict) CountHealthy() int {
	if !v.HasLeader {
		return 0
	}
	return v.VoterCount - len(v.Problems)
}

// ListHealthyWithout returns the stores of the healthy voters other than excludedIDs.
func (v Verdict) ListHealthyWithout(excludedIDs ...uint64) (storeIDs []uint64) {
	for _, member := range v.Config.Members {
		if v.HasLeader && !slices.Contains(excludedIDs, member.StoreId) && !member.Learner && FindProblem(v.Problems, member.StoreId) == pb.Problem_PROBLEM_NONE {
			storeIDs = append(storeIDs, member.StoreId)
		}
	}
	return storeIDs
}

// CountHealthyWithout returns the number of healthy voters on other stores than excludedIDs.
func (v Verdict) CountHealthyWithout(excludedIDs ...uint64) int {
	return len(v.ListHealthyWithout(excludedIDs...))
}

// IsHealthy reports whether the group has enough voters, and all of them are healthy.
func (v Verdict) IsHealthy() bool { return len(v.Problems) == 0 && !v.IsUnderReplicated() }

// IsUnderReplicated reports whether the group has fewer healthy voters than its replica count.
func (v Verdict) IsUnderReplicated() bool { return v.CountHealthy() < v.ReplicaCount }

// IsUnavailable reports whether the group cannot commit. A damaged file does not keep a voter from storing entries,
// and one that falls behind for lack of a payload has PROBLEM_DISK_FULL or PROBLEM_DISK_STALLED.
func (v Verdict) IsUnavailable() bool {
	storingCount := v.CountHealthy()
	for _, entry := range v.Problems {
		if entry.Problem == pb.Problem_PROBLEM_DAMAGED || entry.Problem == pb.Problem_PROBLEM_NO_SPACE || entry.Problem == pb.Problem_PROBLEM_PAYLOADS_FAIL {
			storingCount++
		}
	}
	return !v.HasLeader || storingCount <= v.VoterCount/2
}

var problemTexts = map[pb.Problem]string{
	pb.Problem_PROBLEM_UNREACHABLE:    "is unreachable",
	pb.Problem_PROBLEM_UNCONFIRMED:    "has not answered the new leader yet",
	pb.Problem_PROBLEM_LAGGING:        "is behind its leader",
	pb.Problem_PROBLEM_NEEDS_SNAPSHOT: "is behind the truncation point",
	pb.Problem_PROBLEM_DISK_FULL:      "lacks entries and disk space",
	pb.Problem_PROBLEM_DISK_STALLED:   "has a stalled disk",
	pb.Problem_PROBLEM_DAMAGED:        "has damaged side files, entries or tables",
	pb.Problem_PROBLEM_MISSING:        "has no replica",
	pb.Problem_PROBLEM_NO_SPACE:       "has no space for payloads",
	pb.Problem_PROBLEM_PAYLOADS_FAIL:  "cannot write side files",
	pb.Problem_PROBLEM_HALTED:         "has halted its replica",
}

// DescribeProblem returns a predicate for a node's address, or "" for PROBLEM_NONE.
func DescribeProblem(problem pb.Problem) string { return problemTexts[problem] }

// Describe names the nodes and causes, or returns "" for a healthy group.
func (v Verdict) Describe(getAddress func(storeID uint64) string) string {
	if v.IsHealthy() {
		return ""
	}
	var causes []string
	if !v.HasLeader {
		causes = append(causes, "no leader")
	}
	if v.VoterCount < v.ReplicaCount {
		causes = append(causes, fmt.Sprintf("%d of %d voters exist", v.VoterCount, v.ReplicaCount))
	}
	for _, entry := range v.Problems {
		causes = append(causes, getAddress(entry.StoreId)+" "+problemTexts[entry.Problem])
	}
	if index := slices.IndexFunc(v.Config.Members, (*pb.Member).GetLearner); index >= 0 {
		causes = append(causes, getAddress(v.Config.Members[index].StoreId)+" is a learner")
	}
	return strings.Join(causes, "; ")
}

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
