package overview

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/health"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
)

// maxUnhealthyGroups is the length of api.ClusterStatus.unhealthy_groups.
const maxUnhealthyGroups = 20

// Inventory is what the reachable nodes say about their replicas. It stands in for the meta leader's reports.
type Inventory struct {
	// Groups holds the records of a catalog, which may be stale or empty, by group ID.
	Groups map[uint64]GroupRecord
	// Replicas holds the summaries by group, then by store. It may lack undamaged replicas that follow a leader.
	Replicas    map[uint64]map[uint64]*pb.ReplicaSummary
	IsReachable func(storeID uint64) bool
	GetAddress  func(storeID uint64) string
	IsFull      func(storeID uint64) bool
	// OutageDuration is for how long the node has found no meta leader.
	OutageDuration time.Duration
}

// maxElectionDuration is how long a meta group whose majority is reachable counts as electing.
const maxElectionDuration = 30 * time.Second

// GroupRecord is what a catalog knows of a group.
type GroupRecord struct {
	Config       *pb.Descriptor
	ReplicaCount int
}

// groupVerdict is the health of one group according to an Inventory.
type groupVerdict struct {
	health.Verdict
	leaderID uint64
	// isUnknown means that a majority is reachable, and that the leadership may have been changing while the nodes answered.
	isUnknown bool
}

func (i Inventory) computeGroupHealth(groupID uint64) groupVerdict {
	var v groupVerdict
	var leader *pb.ReplicaSummary
	record, replicas := i.Groups[groupID], i.Replicas[groupID]
	for storeID, summary := range replicas {
		if record.Config == nil || summary.Group.Index > record.Config.Index {
			record.Config = summary.Group
		}
		if summary.LeaderStoreId == storeID && summary.Term >= leader.GetTerm() {
			leader, v.leaderID = summary, storeID
		}
	}
	var usableCount, storingCount, leaderlessCount int
	v.Verdict = health.Judge(record.Config, record.ReplicaCount, leader != nil, func(storeID uint64) health.Replica {
		summary := replicas[storeID]
		state := health.Replica{
			IsReachable: i.IsReachable(storeID), Exists: true, IsDamaged: summary.GetDamagedFileCount() > 0, IsHalted: summary.GetHaltCause() != "",
			Observed: health.FindProblem(leader.GetProblems(), storeID),
		}
		if state.Observed == pb.Problem_PROBLEM_UNCONFIRMED {
			state.Observed = pb.Problem_PROBLEM_NONE
		}
		if state.IsReachable && !state.IsHalted {
			usableCount++
			if !summary.GetWithholdsVote() && slices.Contains([]pb.Problem{pb.Problem_PROBLEM_NONE, pb.Problem_PROBLEM_DAMAGED, pb.Problem_PROBLEM_PAYLOADS_FAIL, pb.Problem_PROBLEM_LAGGING, pb.Problem_PROBLEM_NEEDS_SNAPSHOT}, state.Observed) {
				storingCount++
			}
		}
		if summary != nil && summary.LeaderStoreId == 0 {
			leaderlessCount++
		}
		return state
	}).WithFullStores(i.IsFull)
	v.ReplicaCount = cmp.Or(v.ReplicaCount, v.VoterCount)
	if groupID == replica.MetaGroupID {
		// A majority that is electing or catching up needs no operator, so `status` waits for it.
		v.isUnknown = v.IsUnavailable() && storingCount > v.VoterCount/2 && i.OutageDuration < maxElectionDuration
	} else {
		v.isUnknown = leader == nil && usableCount > v.VoterCount/2 && leaderlessCount <= v.VoterCount/2
	}
	return v
}

func (i Inventory) describeHealth(v groupVerdict) *api.GroupHealth {
	described := &api.GroupHealth{
		Group: v.Config.Name, GroupId: v.Config.GroupId, Reason: v.Describe(i.GetAddress),
		Unknown: v.isUnknown, Unavailable: v.IsUnavailable() && !v.isUnknown, UnderReplicated: v.IsUnderReplicated(),
	}
	if v.isUnknown {
		described.Reason = "not known yet: a majority is reachable and can elect a leader; " + described.Reason
	}
	return described
}

// BuildStatus returns a cluster status that has only the counts, the meta group's health and the worst groups.
func (i Inventory) BuildStatus() *api.ClusterStatus {
	status := &api.ClusterStatus{}
	var unhealthy []groupVerdict
	addGroup := func(groupID uint64) {
		v := i.computeGroupHealth(groupID)
		if groupID == replica.MetaGroupID {
			status.MetaGroup = i.describeHealth(v)
			return
		}
		if status.GroupCount++; v.IsHealthy() {
			return
		}
		unhealthy = append(unhealthy, v)
		if v.IsUnderReplicated() {
			status.UnderReplicatedGroupCount++
		}
		if v.isUnknown {
			status.UnknownGroupCount++
		} else if v.IsUnavailable() {
			status.UnavailableGroupCount++
		}
	}
	for groupID := range i.Groups {
		addGroup(groupID)
	}
	for groupID := range i.Replicas {
		if _, isRecorded := i.Groups[groupID]; !isRecorded {
			addGroup(groupID)
		}
	}
	if status.MetaGroup == nil {
		status.MetaGroup = &api.GroupHealth{GroupId: replica.MetaGroupID, Unavailable: true, UnderReplicated: true, Reason: noCatalogReason}
	}
	countAvailable := func(v groupVerdict) int {
		if v.IsUnavailable() && !v.isUnknown {
			return -1
		}
		return v.CountHealthy()
	}
	slices.SortFunc(unhealthy, func(a, b groupVerdict) int {
		return cmp.Or(cmp.Compare(countAvailable(a), countAvailable(b)), cmp.Compare(a.Config.Name, b.Config.Name))
	})
	for _, v := range unhealthy[:min(len(unhealthy), maxUnhealthyGroups)] {
		status.UnhealthyGroups = append(status.UnhealthyGroups, i.describeHealth(v))
	}
	return status
}

const noCatalogReason = "none of its replicas is reachable, so the counts omit the groups without a reachable replica"

// FindBestReplica returns the store that leads the group, or else the one that has applied most of it, or 0.
func (i Inventory) FindBestReplica(groupID uint64) (bestID uint64) {
	if leaderID := i.computeGroupHealth(groupID).leaderID; leaderID != 0 {
		return leaderID
	}
	for storeID, summary := range i.Replicas[groupID] {
		if summary.AppliedIndex >= i.Replicas[groupID][bestID].GetAppliedIndex() {
			bestID = storeID
		}
	}
	return bestID
}

// BuildGroup describes one group. surveyed is from Surveyor.SurveyGroup on FindBestReplica, or nil.
func (i Inventory) BuildGroup(groupID uint64, surveyed *api.GroupOverview) *api.GroupOverview {
	v := i.computeGroupHealth(groupID)
	described := i.describeHealth(v)
	group := &api.GroupOverview{Load: surveyed.GetLoad(), Cursors: surveyed.GetCursors(), Health: described.Label(), Reason: described.Reason, OmitsCursors: surveyed == nil}
	if group.Load == nil {
		best := i.Replicas[groupID][i.FindBestReplica(groupID)]
		group.Load = &api.GroupLoad{
			GroupId: groupID, LogSizeBytes: best.GetInlineBytes() + best.GetSideBytes(), FirstOffset: best.GetFirstOffset(), NextOffset: best.GetNextOffset(),
		}
	}
	group.Load.Group = v.Config.Name
	var unreachable []string
	for _, member := range v.Config.Members {
		address, problem := i.GetAddress(member.StoreId), health.FindProblem(v.Problems, member.StoreId)
		entry := &api.ReplicaOverview{Group: v.Config.Name, Address: address, Role: getRole(member, v.leaderID)}
		for _, lag := range surveyed.GetReplicas() {
			if lag.Address == address {
				entry.Problem, entry.LagEntries, entry.LagBytes = lag.Problem, lag.LagEntries, lag.LagBytes
			}
		}
		entry.Problem = cmp.Or(health.DescribeProblem(problem), entry.Problem)
		if cause := i.Replicas[groupID][member.StoreId].GetHaltCause(); cause != "" {
			entry.Problem += ": " + cause
		}
		if problem == pb.Problem_PROBLEM_UNREACHABLE {
			unreachable = append(unreachable, address)
		}
		group.Replicas = append(group.Replicas, entry)
	}
	switch {
	case described.Unavailable && len(unreachable) > 0:
		group.NextStep = fmt.Sprintf("Restart or reconnect %s. Only if their disks are lost, see `sidelog recover group %s`.", joinNames(unreachable), v.Config.Name)
	case len(unreachable) > 0:
		group.NextStep = fmt.Sprintf("Restart or reconnect %s.", joinNames(unreachable))
	case !v.IsHealthy():
		group.NextStep = "`sidelog status` shows the next step for the nodes that are named here."
	}
	return group
}

func getRole(member *pb.Member, leaderID uint64) string {
	switch {
	case member.GetLearner():
		return "learner"
	case member.GetStoreId() == leaderID:
		return "leader"
	default:
		return "follower"
	}
}

// DescribeUnreachableGroup describes a group of which no replica has answered.
func DescribeUnreachableGroup(route *api.Route, now time.Time) *api.GroupOverview {
	group := &api.GroupOverview{
		Health: "unavailable", Reason: "no replica answers", NextStep: "Restart or reconnect " + joinNames(route.Replicas) + ".", TimeUnixMs: now.UnixMilli(),
		OmitsCursors: true,
	}
	for _, address := range route.Replicas {
		problem := health.DescribeProblem(pb.Problem_PROBLEM_UNREACHABLE)
		group.Replicas = append(group.Replicas, &api.ReplicaOverview{Group: route.Group, Address: address, Role: Unknown, Problem: problem})
	}
	return group
}
