package overview

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

const recordBytes = 100

var startTime = time.UnixMilli(1_800_000_000_000)

// fakeSource is a node whose record at offset N has recordBytes, and was appended N seconds after startTime.
type fakeSource struct {
	details                 []replica.Detail
	totals                  replica.Totals
	visitCount, lookupCount int
	onLookup                func(context.Context)
	lookupErr               error
	requests                *api.Traffic
}

func formatAddress(storeID uint64) string { return fmt.Sprintf("node%d:7400", storeID) }

func (s *fakeSource) GetAddress(storeID uint64) string { return formatAddress(storeID) }

func (s *fakeSource) GetTotals() replica.Totals { return s.totals }

func (s *fakeSource) VisitDetails(_ context.Context, visit func(*replica.Detail)) error {
	s.visitCount++
	for i := range s.details {
		visit(&s.details[i])
	}
	return nil
}

func (s *fakeSource) GetDetail(context.Context, uint64) (replica.Detail, error) {
	return s.details[0], nil
}

func (s *fakeSource) LocateRecord(ctx context.Context, _ *replica.Detail, offset uint64) (uint64, int64, error) {
	if s.lookupCount++; s.onLookup != nil {
		s.onLookup(ctx)
	}
	return offset * recordBytes, startTime.UnixMilli() + 1000*int64(offset), s.lookupErr
}

func (s *fakeSource) appendRecords(index int, count uint64) {
	detail := &s.details[index]
	detail.Applied.NextOffset += count
	detail.Applied.InlineBytes += count * recordBytes
	detail.SizeBytes += count * recordBytes
	s.totals.LeaderCostBytes += count
}

func newDescriptor(groupID uint64, storeIDs ...uint64) *pb.Descriptor {
	descriptor := &pb.Descriptor{GroupId: groupID, Name: fmt.Sprintf("g%d", groupID), Index: 1}
	for _, storeID := range storeIDs {
		descriptor.Members = append(descriptor.Members, &pb.Member{ReplicaId: storeID, StoreId: storeID})
	}
	return descriptor
}

// newSurveyedNode returns a node that leads count empty groups from firstID on.
func newSurveyedNode(firstID uint64, count int) (*fakeSource, *Surveyor) {
	source := &fakeSource{requests: &api.Traffic{}}
	for groupID := range uint64(count) {
		source.details = append(source.details, replica.Detail{Descriptor: newDescriptor(firstID+groupID, 1, 2, 3), IsLeader: true, Term: 1, Applied: logstore.Position{Index: 1}})
	}
	return source, NewSurveyor(source, formatAddress(1), func() *api.Traffic { return source.requests.CloneVT() })
}

func runSurvey(t testing.TB, surveyor *Surveyor, seconds int) *api.Overview {
	part, err := surveyor.Survey(t.Context(), startTime.Add(time.Duration(seconds)*time.Second))
	require.NoError(t, err)
	return Merge([]*api.Overview{part})
}

func takeSample(t testing.TB, surveyor *Surveyor, seconds int) {
	require.NoError(t, surveyor.TakeSample(t.Context(), startTime.Add(time.Duration(seconds)*time.Second)))
}

func TestOverviewOfManyGroupsIsBoundedAndHasTheExtremes(t *testing.T) {
	const nodeCount, ledCount = 300, 67
	var parts []*api.Overview
	for node := range uint64(nodeCount) {
		source, surveyor := newSurveyedNode(2+node*ledCount, ledCount)
		takeSample(t, surveyor, 0)
		for i := range source.details {
			detail := &source.details[i]
			source.appendRecords(i, 10*detail.Descriptor.GroupId)
			detail.Cursors, detail.ReportsCursors, detail.DamagedCount = []*api.Cursor{{Name: "c"}}, true, 1
			detail.Lags = []replica.MemberLag{{StoreID: 2, EntryCount: 1, EstimatedBytes: detail.Descriptor.GroupId}}
		}
		surveyor.cursors.budget = time.Hour
		parts = append(parts, runSurvey(t, surveyor, 10))
	}
	merged := Merge(parts)
	const groupCount, lastID = nodeCount * ledCount, nodeCount*ledCount + 1
	lastName := fmt.Sprint("g", lastID)
	require.Equal(t, lastName, merged.LargestGroups[0].Group)
	require.Equal(t, lastName, merged.HottestGroups[0].Group)
	require.EqualValues(t, lastID, merged.HottestGroups[0].RecordsPerSecond)
	require.Equal(t, lastName, merged.LaggingReplicas[0].Group)
	require.EqualValues(t, groupCount, merged.DamagedReplicaCount)
	require.EqualValues(t, groupCount, merged.CatchUps[0].GroupCount)
	require.EqualValues(t, groupCount, merged.Consumers.CursorCount)
	require.EqualValues(t, 10*lastID*recordBytes, merged.Consumers.MaxLagBytes)
	require.Less(t, merged.SizeVT(), 4<<10)
}

func TestLeaderDescribesAGroupThatFollowersListToo(t *testing.T) {
	leader, follower := &api.GroupLoad{GroupId: 2, LogSizeBytes: 5, RecordsPerSecond: 1}, &api.GroupLoad{GroupId: 2, LogSizeBytes: 6}
	for _, loads := range [][]*api.GroupLoad{{leader, follower}, {follower, leader}} {
		require.Equal(t, []*api.GroupLoad{leader}, Merge([]*api.Overview{{LargestGroups: loads[:1]}, {LargestGroups: loads[1:]}}).LargestGroups)
	}
}

func TestRatesAndFailuresExpire(t *testing.T) {
	source, surveyor := newSurveyedNode(2, 2)
	source.details[0].Lags = []replica.MemberLag{{StoreID: 3, EstimatedBytes: 5000}}
	takeSample(t, surveyor, 0)
	source.appendRecords(0, 50)
	source.details[0].Lags[0].EstimatedBytes = 4000
	// A replica that has led only since the sample may have caught up meanwhile.
	source.appendRecords(1, 1000)
	source.details[1].Term++
	source.requests = &api.Traffic{FailedWrites: []*api.FailureCount{{Code: "disk_full", Count: 3}}}
	o := runSurvey(t, surveyor, 5)
	require.EqualValues(t, 10, o.Traffic.RecordsPerSecond)
	require.EqualValues(t, 10*recordBytes, o.Traffic.BytesPerSecond)
	require.Equal(t, "200 B/s, about 20s left", formatProgress(o.CatchUps[0]))
	require.Equal(t, "3 disk_full", FormatFailures(o.Traffic.FailedWrites))

	source.details[0].Lags = nil
	takeSample(t, surveyor, 5)
	visitCount := source.visitCount
	for seconds := 10; seconds <= 65; seconds += 5 {
		takeSample(t, surveyor, seconds)
	}
	require.Equal(t, visitCount, source.visitCount, "samples of an idle node visit no replica")
	o = runSurvey(t, surveyor, 66)
	require.Zero(t, o.Traffic.RecordsPerSecond)
	require.Empty(t, o.Traffic.FailedWrites)
}

func TestStuckCursorCostsOneLookup(t *testing.T) {
	source, surveyor := newSurveyedNode(2, 1)
	surveyor.cursors.budget = time.Hour
	source.appendRecords(0, 100)
	detail := &source.details[0]
	detail.FirstOffset, detail.ReportsCursors = 20, true
	detail.Cursors = []*api.Cursor{{Name: "current", Offset: 100}, {Name: "stuck", Offset: 30}, {Name: "passed", Offset: 5}}
	runSurvey(t, surveyor, 100)
	consumers := runSurvey(t, surveyor, 200).Consumers
	require.Equal(t, 2, source.lookupCount)
	require.Equal(t, &api.ConsumerLag{
		CursorCount: 3, PassedCursorCount: 1, MaxLagRecords: 80, MaxLagBytes: 80 * recordBytes, MaxLagAgeMs: 180_000,
		Cursors: []*api.CursorLag{
			{Group: "g2", Cursor: "passed", Offset: 5, LagRecords: 80, LagBytes: 80 * recordBytes, LagAgeMs: 180_000, LostRecordCount: 15},
			{Group: "g2", Cursor: "stuck", Offset: 30, LagRecords: 70, LagBytes: 70 * recordBytes, LagAgeMs: 170_000},
		},
	}, consumers)
}

func TestLookupHasItsOwnTimeout(t *testing.T) {
	source, surveyor := newSurveyedNode(2, 1)
	source.appendRecords(0, 100)
	source.details[0].Cursors, source.details[0].ReportsCursors = []*api.Cursor{{Name: "c", Offset: 30}}, true
	var deadline time.Time
	surveyor.cursors.budget, source.onLookup = time.Hour, func(ctx context.Context) { deadline, _ = ctx.Deadline() }
	surveyTime := time.Now()
	runSurvey(t, surveyor, 100)
	require.WithinRange(t, deadline, surveyTime.Add(lookupTimeout), time.Now().Add(lookupTimeout))
}

func TestAgeGrowsWhileEveryLookupFails(t *testing.T) {
	source, surveyor := newSurveyedNode(2, 1)
	surveyor.cursors.budget, source.lookupErr = time.Hour, context.DeadlineExceeded
	source.details[0].ReportsCursors = true
	for index, step := range []struct{ offset, expectedAgeMs uint64 }{{30, 0}, {30, 100_000}, {99, 200_000}, {100, 0}, {100, 100_000}} {
		source.appendRecords(0, 100)
		source.details[0].Cursors = []*api.Cursor{{Name: "c", Offset: step.offset}}
		consumers := runSurvey(t, surveyor, 100*(index+1)).Consumers
		require.Equal(t, step.expectedAgeMs, consumers.MaxLagAgeMs, "survey %d", index)
		require.True(t, consumers.Cursors[0].Estimated)
	}
}

func TestMovingCursorsTakeTurnsAndKeepTheirAge(t *testing.T) {
	const groupCount = 4
	source, surveyor := newSurveyedNode(2, groupCount)
	for i := range groupCount {
		source.appendRecords(i, 1000)
	}
	for round := range uint64(groupCount) {
		for i := range source.details {
			source.details[i].Cursors, source.details[i].ReportsCursors = []*api.Cursor{{Name: "c", Offset: round}}, true
		}
		// The first lookup ends the survey's budget.
		ctx, cancel := context.WithCancel(t.Context())
		surveyor.cursors.budget, source.onLookup = time.Hour, func(context.Context) { cancel() }
		part, err := surveyor.Survey(ctx, startTime.Add(time.Duration(1000+round)*time.Second))
		cancel()
		require.NoError(t, err)
		require.EqualValues(t, round+1, source.lookupCount)
		for index, cursor := range part.Consumers.Cursors {
			require.Equal(t, uint64(index) <= round, cursor.LagAgeMs == 1000_000, "round %d: %v", round, cursor)
			require.EqualValues(t, (1000-round)*recordBytes, cursor.LagBytes)
		}
	}
}

func TestInventoryCountsGroupsWithoutAMetaLeader(t *testing.T) {
	inventory := Inventory{
		IsFull: func(uint64) bool { return false },
		Groups: map[uint64]GroupRecord{}, Replicas: map[uint64]map[uint64]*pb.ReplicaSummary{},
		IsReachable: func(storeID uint64) bool { return storeID >= 4 }, GetAddress: formatAddress,
	}
	// leaders maps each listed replica's store to the leader that it knows.
	addGroup := func(config *pb.Descriptor, leaders map[uint64]uint64) {
		inventory.Groups[config.GroupId] = GroupRecord{config, len(config.Members)}
		inventory.Replicas[config.GroupId] = map[uint64]*pb.ReplicaSummary{}
		for storeID, leaderID := range leaders {
			inventory.Replicas[config.GroupId][storeID] = &pb.ReplicaSummary{Group: config, LeaderStoreId: leaderID}
		}
	}
	addGroup(newDescriptor(replica.MetaGroupID, 1, 2, 3, 4, 5), map[uint64]uint64{4: 0, 5: 0})
	addGroup(newDescriptor(2, 3, 4, 5), map[uint64]uint64{4: 4})
	addGroup(newDescriptor(3, 4, 5, 6), map[uint64]uint64{4: 4})
	addGroup(newDescriptor(4, 1, 2, 3), nil)
	addGroup(newDescriptor(5, 1, 2, 4), map[uint64]uint64{4: 4})
	addGroup(newDescriptor(6, 4, 5, 6), nil)
	addGroup(newDescriptor(7, 4, 5, 6), map[uint64]uint64{4: 0, 5: 0, 6: 0})
	delete(inventory.Groups, 7)

	status := inventory.BuildStatus()
	labels := map[string]string{}
	for _, group := range status.UnhealthyGroups {
		labels[group.Group] = group.Label()
	}
	require.Equal(t, map[string]string{"g2": "under-replicated", "g4": "unavailable", "g5": "unavailable", "g6": "unknown", "g7": "unavailable"}, labels)
	require.Equal(t, []uint64{6, 3, 1}, []uint64{status.GroupCount, status.UnavailableGroupCount, status.UnknownGroupCount})
	require.True(t, status.MetaGroup.Unavailable)

	inventory.IsReachable = func(storeID uint64) bool { return storeID >= 3 }
	require.Equal(t, "unknown", inventory.BuildStatus().MetaGroup.Label(), "a majority is electing")
	inventory.OutageDuration = maxElectionDuration
	require.Equal(t, "unavailable", inventory.BuildStatus().MetaGroup.Label(), "the election does not end")
	inventory.OutageDuration, inventory.Replicas[replica.MetaGroupID][5].WithholdsVote = 0, true
	require.Equal(t, "unavailable", inventory.BuildStatus().MetaGroup.Label(), "a copied store does not vote")
	addGroup(newDescriptor(replica.MetaGroupID, 1, 4, 5), map[uint64]uint64{4: 4})
	for problem, expected := range map[pb.Problem]string{pb.Problem_PROBLEM_LAGGING: "unknown", pb.Problem_PROBLEM_DISK_STALLED: "unavailable"} {
		inventory.Replicas[replica.MetaGroupID][4].Problems = []*pb.MemberProblem{{StoreId: 5, Problem: problem}}
		require.Equal(t, expected, inventory.BuildStatus().MetaGroup.Label(), problem)
	}
}

func TestVerdictIsTheHighestSeverity(t *testing.T) {
	failWrites := func(code string, count uint64) func(*api.ClusterStatus) {
		return func(s *api.ClusterStatus) {
			s.Overview.Traffic.FailedWrites = []*api.FailureCount{{Code: code, Count: count}}
		}
	}
	for expected, change := range map[string]func(*api.ClusterStatus){
		"healthy":                     failWrites("offset_mismatch", 1000),
		"healthy writes-failed":       failWrites("not_leader", 3),
		"warning writes-failed":       failWrites("not_leader", 1000),
		"healthy consumers-lagging":   func(s *api.ClusterStatus) { s.Overview.Consumers.MaxLagAgeMs = 3600_000 },
		"warning cursors-passed":      func(s *api.ClusterStatus) { s.Overview.Consumers.PassedCursorCount = 1 },
		"warning nodes-down":          func(s *api.ClusterStatus) { s.Nodes[0].Live = false },
		"warning clock-skew":          func(s *api.ClusterStatus) { s.Nodes[0].ClockSkewMs = -60_000 },
		"warning disk-low":            func(s *api.ClusterStatus) { s.Nodes[0].Space = "imports-refused" },
		"critical disk-full":          func(s *api.ClusterStatus) { s.Nodes[0].Space = "writes-refused" },
		"critical replicas-damaged":   func(s *api.ClusterStatus) { s.Nodes[0].HaltedReplicaCount = 1 },
		"unknown nodes-unknown":       func(s *api.ClusterStatus) { s.Nodes[0].Live, s.Nodes[0].LivenessUnknown = false, true },
		"unknown nodes-silent":        func(s *api.ClusterStatus) { s.Overview.SilentNodes = []string{"a"} },
		"unknown meta-election":       func(s *api.ClusterStatus) { s.MetaLeader, s.MetaGroup.Unknown = "", true },
		"critical meta-unavailable":   func(s *api.ClusterStatus) { s.MetaLeader, s.MetaGroup.Unavailable = "", true },
		"critical groups-unavailable": func(s *api.ClusterStatus) { s.UnavailableGroupCount, s.UnderReplicatedGroupCount = 1, 1 },
	} {
		status := &api.ClusterStatus{MetaLeader: "a", MetaGroup: &api.GroupHealth{}, Overview: Merge(nil), Nodes: []*api.NodeStatus{
			{Address: "a", Live: true, Space: "ok"}, {Address: "retired", State: api.NodeState_NODE_STATE_DECOMMISSIONED},
		}}
		change(status)
		Judge(status)
		actual := status.Overview.Verdict
		for _, finding := range status.Overview.Findings {
			actual += " " + finding.Kind
			require.NotEmpty(t, finding.NextStep)
		}
		require.Equal(t, expected, actual)
	}
}

func TestRedactionLeavesNoUnreadableName(t *testing.T) {
	source, surveyor := newSurveyedNode(2, 2)
	source.details[0].Descriptor.Name, source.details[1].Descriptor.Name = "secret", "public"
	takeSample(t, surveyor, 0)
	for i := range source.details {
		source.appendRecords(i, 10)
		detail := &source.details[i]
		detail.Cursors, detail.ReportsCursors, detail.FirstOffset, detail.DamagedCount = []*api.Cursor{{Name: "c"}}, true, 1, 1
		detail.Lags, detail.IsRetentionSuspended = []replica.MemberLag{{StoreID: 2}}, true
	}
	status := &api.ClusterStatus{
		Overview: runSurvey(t, surveyor, 3600), Nodes: []*api.NodeStatus{{DamagedFileCount: 1}},
		UnavailableGroupCount: 1, UnhealthyGroups: []*api.GroupHealth{{Group: "secret", Unavailable: true}},
	}
	Judge(status)
	require.Len(t, append(ListProblemTables(status), ListLoadTables(status.Overview)...), 7, "every list of groups has an element")
	Redact(status, func(group string) bool { return group == "public" })
	require.NotContains(t, status.String(), "secret")
	require.Equal(t, "public", status.Overview.LargestGroups[0].Group)
	require.EqualValues(t, 2, status.Overview.Consumers.PassedCursorCount)
}

func TestImportRateIncludesTheJobsThatAreNotListed(t *testing.T) {
	o := &api.Overview{Traffic: &api.Traffic{}}
	var jobs []*api.Job
	for range maxListedCount + 1 {
		jobs = append(jobs, &api.Job{BytesPerSecond: 100})
	}
	SetJobs(o, jobs)
	require.Len(t, o.Jobs, maxListedCount)
	require.EqualValues(t, 100*len(jobs), o.Traffic.ImportBytesPerSecond)
}
