package control

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/health"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/allocator"
	"github.com/milvale/sidelog/internal/placement/catalog"
)

const (
	maxListedGroups = 20
	maxSeverity     = 4
	// healthCountInterval is the longest time between two countings of the unhealthy groups.
	healthCountInterval = 5 * time.Second
	// handoverTimeout is how long a group counts as led while its next leader's first report is due.
	handoverTimeout = 3 * ReportInterval
)

// observation is what the reports say about a group's health (I12). Action results
// are left out: a node reports only what changed since its previous report, so
// nothing would correct a transient state that arrived by another path.
type observation struct {
	// leader is the store that reported itself as the leader of term, or 0.
	leader, term     uint64
	handoverDeadline time.Time
	// electionTime is when term last rose, or zero.
	electionTime time.Time
	// problems is the latest leader's view of the voters. It is complete if isKnown.
	problems      []*pb.MemberProblem
	isKnown       bool
	damagedStores []uint64
	haltedStores  []uint64
	// haltTime is since when a replica on a store of the target has been halted, or zero.
	haltTime time.Time
	blocked  blockedLearners
}

// healthTracker judges the groups by the reports, and caches the cluster's counts (I12).
type healthTracker struct {
	*storeTable
	groupTable   *groupTable
	allocator    *allocator.Allocator
	verification *verificationState

	// healthCounts is the result of the last refreshCounts.
	healthCounts    *api.ClusterStatus
	nextHealthCount time.Time
}

// observeHealth takes in one replica of a report from storeID.
func (h *healthTracker) observeHealth(g *group, storeID uint64, replica *pb.ReplicaSummary) {
	o := &g.observed
	o.damagedStores = setMembership(o.damagedStores, storeID, replica.DamagedFileCount > 0)
	o.haltedStores = setMembership(o.haltedStores, storeID, replica.HaltCause != "")
	updateStartTime(&o.haltTime, slices.ContainsFunc(o.haltedStores, func(haltedID uint64) bool { return slices.Contains(g.target, haltedID) }), h.now)
	switch {
	case replica.LeaderStoreId == storeID && replica.Term >= o.term:
		if replica.Term > o.term && o.term > 0 {
			g.observeElection(h.now)
		}
		o.problems = o.mergeProblems(replica)
		o.blocked.observeLeader(replica, h.now)
		o.leader, o.term, o.handoverDeadline, o.isKnown = storeID, replica.Term, time.Time{}, true
	case o.leader == storeID:
		o.leader, o.handoverDeadline = 0, h.now.Add(handoverTimeout)
	}
}

// setMembership returns storeIDs with storeID if isMember, and otherwise without it.
func setMembership(storeIDs []uint64, storeID uint64, isMember bool) []uint64 {
	storeIDs = slices.DeleteFunc(storeIDs, func(other uint64) bool { return other == storeID })
	if isMember {
		return append(storeIDs, storeID)
	}
	return storeIDs
}

// mergeProblems returns the problems of the voters in a leader's summary. Until a
// voter answers a new leader, what the previous leader saw of it still holds.
func (o *observation) mergeProblems(leader *pb.ReplicaSummary) (merged []*pb.MemberProblem) {
	for _, entry := range leader.Problems {
		problem := entry.Problem
		if problem == pb.Problem_PROBLEM_UNCONFIRMED && o.isKnown {
			problem = health.FindProblem(o.problems, entry.StoreId)
		}
		// A learner's problem would outlast its promotion, which proves that it has none.
		if problem != pb.Problem_PROBLEM_NONE && catalog.IsVoter(leader.Group, entry.StoreId) {
			merged = append(merged, &pb.MemberProblem{StoreId: entry.StoreId, Problem: problem})
		}
	}
	return merged
}

// awaitFirstLeader marks a new group, whose replicas have no entry to lack, as led until its leader can report.
func (h *healthTracker) awaitFirstLeader(g *group) {
	if g.observed.leader == 0 {
		g.observed.isKnown, g.observed.handoverDeadline = true, h.now.Add(handoverTimeout)
	}
}

// computeGroupHealth returns the group's health according to the reports.
func (h *healthTracker) computeGroupHealth(g *group) health.Verdict {
	o := &g.observed
	hasLeader := h.isLive(o.leader) || h.now.Before(o.handoverDeadline)
	return health.Judge(g.config, len(g.target), hasLeader, func(storeID uint64) health.Replica {
		return health.Replica{
			IsReachable: h.isLive(storeID), Exists: g.allHolders == 0 || g.holders&g.getMemberBit(storeID) != 0,
			IsHalted:  slices.Contains(o.haltedStores, storeID),
			IsDamaged: slices.Contains(o.damagedStores, storeID), Observed: health.FindProblem(o.problems, storeID),
		}
	})
}

// judgeKnownProblems is computeGroupHealth for the status. It leaves out the problems that only reflect a creation
// in progress or a report that is still awaited. In the latter case isUnknown is true, unless
// the group's leader has vouched for it or it is unavailable in any case.
func (h *healthTracker) judgeKnownProblems(g *group) (verdict health.Verdict, isUnknown bool) {
	verdict = h.computeGroupHealth(g)
	o, isCreating := &g.observed, !g.campaignDeadline.IsZero()
	if verdict.IsHealthy() || (!isCreating && !h.awaitsVoterReports(g)) {
		return verdict, false
	}
	if !verdict.HasLeader && (isCreating || !o.isKnown || h.IsLivenessUnknown(o.leader)) {
		verdict.HasLeader, isUnknown = true, !isCreating
	}
	verdict.Problems = slices.DeleteFunc(verdict.Problems, func(entry *pb.MemberProblem) bool {
		if h.IsLivenessUnknown(entry.StoreId) {
			entry.Problem = health.FindProblem(o.problems, entry.StoreId)
		}
		isUnconfirmed := entry.Problem == pb.Problem_PROBLEM_UNCONFIRMED
		isUnknown = isUnknown || isUnconfirmed
		return isUnconfirmed || entry.Problem == pb.Problem_PROBLEM_NONE || (entry.Problem == pb.Problem_PROBLEM_MISSING && (isCreating || !o.isKnown))
	})
	return verdict, isUnknown && !verdict.IsUnavailable()
}

// isKnown reports whether the reports describe every group whose voters are live,
// or have had the time to. A new controller cannot bridge a change of leader.
func (h *healthTracker) isKnown() bool {
	if h.now.Sub(h.startTime) >= livenessTimeout/2 {
		return true
	}
	isUnconfirmed := func(entry *pb.MemberProblem) bool { return entry.Problem == pb.Problem_PROBLEM_UNCONFIRMED }
	for g := range h.groupTable.listRepresentatives() {
		if (!g.observed.isKnown || slices.ContainsFunc(g.observed.problems, isUnconfirmed)) && h.countLive(g.target) == len(g.target) {
			return false
		}
	}
	return true
}

// finding is a group's health and spread.
type finding struct {
	health.Verdict
	isUnknown bool
	crowding  allocator.Crowding
}

func (h *healthTracker) inspectGroup(g *group) finding {
	f, voters := finding{}, g.target
	f.Verdict, f.isUnknown = h.judgeKnownProblems(g)
	f.Verdict = f.WithFullStores(h.IsFull)
	if !g.isOnTarget {
		voters = catalog.ListVoters(g.config)
	}
	// The middle of a move has an extra voter, usually in the zone of the one that leaves.
	if len(voters) == len(g.target) {
		f.crowding = h.allocator.FindCrowding(voters)
	}
	return f
}

// getSeverity is 0 for a group that needs no attention.
func (f finding) getSeverity() int {
	switch {
	case f.IsUnavailable():
		return maxSeverity
	case f.IsUnderReplicated():
		return 3
	case !f.IsHealthy() || f.crowding.Count > 0:
		return 2
	case f.isUnknown:
		return 1
	default:
		return 0
	}
}

func (h *healthTracker) describeFinding(f finding) *api.GroupHealth {
	var reasons []string
	if f.isUnknown {
		reasons = append(reasons, "not known yet: the meta leader awaits its voters' reports")
	}
	if causes := f.Describe(h.GetAddress); causes != "" {
		reasons = append(reasons, causes)
	}
	if f.crowding.Count > 0 {
		domain := [allocator.LevelCount]string{"in zone", "on host"}[f.crowding.Level]
		reasons = append(reasons, fmt.Sprintf("%d of %d voters are %s %q", f.crowding.Count, f.VoterCount, domain, f.crowding.Name))
	}
	return &api.GroupHealth{
		Group: f.Config.Name, GroupId: f.Config.GroupId, Reason: strings.Join(reasons, "; "), Unknown: f.isUnknown,
		Unavailable: f.IsUnavailable(), UnderReplicated: f.IsUnderReplicated(), ZoneViolation: f.crowding.Count > 0,
	}
}

// refreshCounts updates healthCounts, and returns the representatives of the user groups that need attention, by severity.
func (h *healthTracker) refreshCounts() (unhealthy [maxSeverity + 1][]*group) {
	counts := &api.ClusterStatus{GroupCount: uint64(len(h.groupTable.groupsByName))}
	h.groupTable.formCohorts(h.now)
	for g, total := range h.groupTable.listRepresentatives() {
		f, count := h.inspectGroup(g), uint64(total.groupCount)
		if g.id == catalog.MetaGroupID {
			counts.MetaGroup = h.describeFinding(f)
			continue
		}
		severity := f.getSeverity()
		if severity == 0 {
			continue
		}
		unhealthy[severity] = append(unhealthy[severity], g)
		if f.IsUnavailable() {
			counts.UnavailableGroupCount += count
		}
		if f.isUnknown {
			counts.UnknownGroupCount += count
		}
		if f.IsUnderReplicated() {
			counts.UnderReplicatedGroupCount += count
		}
		if f.crowding.Count > 0 {
			counts.ZoneViolationGroupCount += count
		}
	}
	h.healthCounts, h.nextHealthCount = counts, h.now.Add(healthCountInterval)
	if counts.UnknownGroupCount > 0 || counts.MetaGroup.GetUnknown() {
		h.nextHealthCount = h.now.Add(ReportInterval)
	}
	return unhealthy
}

// listFirstByName returns, in order, the limit groups with the lowest names among those that representatives stand for.
func listFirstByName(representatives []*group, limit int) (first []*group) {
	compare := func(a, b *group) int { return cmp.Compare(a.config.Name, b.config.Name) }
	for _, representative := range representatives {
		groups := []*group{representative}
		if representative.cohort != nil {
			groups = representative.cohort.groups
		}
		for _, g := range groups {
			if len(first) < limit || compare(g, first[limit-1]) < 0 {
				index, _ := slices.BinarySearchFunc(first, g, compare)
				first = slices.Insert(first[:min(len(first), limit-1)], index, g)
			}
		}
	}
	return first
}

// buildHealthStatus returns a cluster status that has only the fields about groups and verification.
func (h *healthTracker) buildHealthStatus() *api.ClusterStatus {
	unhealthy := h.refreshCounts()
	status := h.healthCounts.CloneVT()
	for severity := maxSeverity; severity > 0 && len(status.UnhealthyGroups) < maxListedGroups; severity-- {
		for _, g := range listFirstByName(unhealthy[severity], maxListedGroups-len(status.UnhealthyGroups)) {
			status.UnhealthyGroups = append(status.UnhealthyGroups, h.describeFinding(h.inspectGroup(g)))
		}
	}
	status.Verification = h.verification.status.CloneVT()
	return status
}

// refreshCountsIfDue returns the part of the cluster status that every node exports as
// metrics, or nil while the controller cannot tell.
func (h *healthTracker) refreshCountsIfDue() *api.ClusterStatus {
	if !h.warm {
		return nil
	}
	if !h.now.Before(h.nextHealthCount) {
		h.refreshCounts()
	}
	counts := h.healthCounts.CloneVT()
	if status := h.verification.status; status != nil {
		counts.Verification = &api.VerificationStatus{LastTimeUnixMs: status.LastTimeUnixMs, ErrorCount: status.ErrorCount, FailedGroupCount: status.FailedGroupCount}
	}
	return counts
}

// isSafeWithout reports whether the group has a leader and a quorum of healthy voters
// on other stores, each of which holds every acknowledged record undamaged (I12).
func (h *healthTracker) isSafeWithout(g *group, storeID uint64) bool {
	return h.isLive(g.observed.leader) && h.computeGroupHealth(g).CountHealthyWithout(storeID) >= max(g.config.GetQuorum(), 2)
}
