package control

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

// reportSuccessorLeader reports store 1 as the leader of groupID, with the voters 1, 2 and 4.
func (f *recoveryFixture) reportSuccessorLeader(groupID uint64) {
	config := catalog.NewDescriptor(groupID, "g", []uint64{1, 2, 4})
	config.Index += 10
	replica := &pb.ReplicaSummary{Group: config, ReplicaId: 1, LeaderStoreId: 1, Term: 6}
	f.Report(&metapb.ReportRequest{Status: f.stores[1].status, Replicas: []*metapb.ReplicaReport{{Replica: replica}}}, f.now)
}

// newLostSuccessorFixture starts a session of store 3 after the last report of the successor's leader. isMerged means that the recovery has read store 3.
func newLostSuccessorFixture(t *testing.T, isMerged bool) (f *recoveryFixture, former *pb.Descriptor, successorID uint64) {
	f, former = newReplacementFixture(t)
	successorID = f.replaceGroup(t, former.GroupId, 10)
	if isMerged {
		f.findReplacedLog(former.GroupId).MergedStoreIds = []uint64{1, 3}
	}
	f.reportSuccessorLeader(successorID)
	f.Report(&metapb.ReportRequest{Status: f.stores[3].status}, f.now.Add(time.Millisecond))
	return f, former, successorID
}

func TestReplacedReplicaStaysRetiredUntilItsSuccessorHasALeaderOrIsDeleted(t *testing.T) {
	for _, isMerged := range []bool{false, true} {
		for _, deletesSuccessor := range []bool{false, true} {
			f, former, successorID := newLostSuccessorFixture(t, isMerged)
			f.observeReplica(f.stores[3], &pb.ReplicaSummary{Group: former, ReplicaId: 3})
			require.Equal(t, map[uint64]bool{3: true}, f.completeRemovals(former.GroupId))
			require.Empty(t, f.completeRemovals(former.GroupId))
			require.Contains(t, f.ListHolders(f.GetConfig(successorID)), uint64(3))
			if deletesSuccessor {
				f.DeleteGroup(successorID)
			} else {
				f.reportSuccessorLeader(successorID)
			}
			require.Equal(t, map[uint64]bool{3: false}, f.completeRemovals(former.GroupId))
		}
	}
}

func TestReplacedReplicaStaysUntilASecondRecoveryHasThreeVoters(t *testing.T) {
	f, former, successorID := newLostSuccessorFixture(t, true)
	latestID := f.replaceGroup(t, successorID, 10)
	require.Equal(t, []uint64{successorID, former.GroupId}, f.ListReplacedGroupIDs(latestID))
	leader := &pb.ReplicaSummary{Group: f.GetConfig(latestID), ReplicaId: 1, LeaderStoreId: 1}
	f.Report(&metapb.ReportRequest{Status: f.stores[1].status, Replicas: []*metapb.ReplicaReport{{Replica: leader}}}, f.now)
	f.observeReplica(f.stores[3], &pb.ReplicaSummary{Group: former, ReplicaId: 3})
	require.Equal(t, map[uint64]bool{3: true}, f.completeRemovals(former.GroupId))
	require.Empty(t, f.completeRemovals(former.GroupId))
	f.reportSuccessorLeader(latestID)
	require.Equal(t, map[uint64]bool{3: false}, f.completeRemovals(former.GroupId))
}

func TestLostStoreKeepsTheFilesOfAReplacedGroupUntilItsSuccessorHasALeader(t *testing.T) {
	f, former, successorID := newLostSuccessorFixture(t, true)
	request := &metapb.ReportRequest{Status: f.stores[3].status, FormerStoreIds: []uint64{12345}}
	require.Contains(t, f.Report(request, f.now.Add(livenessTimeout)).Discards[0].KeepGroupIds, former.GroupId)
	f.reportSuccessorLeader(successorID)
	request.Sequence++
	require.NotContains(t, f.Report(request, f.now).Discards[0].KeepGroupIds, former.GroupId)
}

func TestRecoveryFromAReplacedGroupCoversOnlyTheCommonCommittedRecords(t *testing.T) {
	for _, test := range []struct{ nextOffset, committedOffset, expectedOffset uint64 }{{12, 12, 10}, {9, 7, 7}} {
		f, former, successorID := newLostSuccessorFixture(t, false)
		kept := &metapb.ReplacedLog{GroupId: successorID, IntactOffset: test.nextOffset, CommittedOffset: test.committedOffset, MergedStoreIds: []uint64{1, 3}}
		logs := f.DescribeReplacedLogs(kept, former.GroupId, test.committedOffset)
		require.Equal(t, []uint64{test.expectedOffset, test.expectedOffset}, []uint64{logs[0].IntactOffset, logs[1].IntactOffset})
		require.Contains(t, logs[1].MergedStoreIds, uint64(1))
		require.NotContains(t, logs[1].MergedStoreIds, uint64(3), "store 3 was neither fenced nor compared")
		require.Empty(t, logs[0].MergedStoreIds, "no partial copy of the successor was read")
	}
}

func TestRecoveryFromAGroupThatWasListedDuringTheCopyCoversNoRecord(t *testing.T) {
	f, former, successorID := newLostSuccessorFixture(t, false)
	f.listReplacedGroup(former)
	kept := &metapb.ReplacedLog{GroupId: successorID, IntactOffset: 12, CommittedOffset: 12}
	require.Zero(t, f.DescribeReplacedLogs(kept, former.GroupId, math.MaxUint64)[0].IntactOffset)
	require.Zero(t, f.FindDivergenceOffset(successorID, former.GroupId, []uint64{1}))
}

func TestSuccessorDivergesFromTheEndOfTheKeptRecordsOnceItTakesWrites(t *testing.T) {
	f, former := newReplacementFixture(t)
	successorID := f.replaceGroup(t, former.GroupId, 10)
	f.KeepPredecessors(successorID, []uint64{former.GroupId})
	require.Equal(t, uint64(math.MaxUint64), f.FindDivergenceOffset(successorID, former.GroupId, []uint64{1, 3}))
	f.reportSuccessorLeader(successorID)
	require.Equal(t, uint64(math.MaxUint64), f.FindDivergenceOffset(successorID, successorID, []uint64{1, 3}))
	require.Equal(t, uint64(10), f.FindDivergenceOffset(successorID, former.GroupId, []uint64{1}))
	require.Equal(t, uint64(8), f.FindDivergenceOffset(successorID, former.GroupId, []uint64{1, 3}), "store 3 was not compared")
}

func TestSuccessorCountsAsDivergedBeforeItsThirdVoterIsPromoted(t *testing.T) {
	for _, test := range []struct {
		memberCount, voterCount int
		expectedOffset          uint64
	}{{2, 1, math.MaxUint64}, {2, 2, math.MaxUint64}, {3, 2, 10}} {
		f, former := newReplacementFixture(t)
		successorID := f.replaceGroup(t, former.GroupId, 10)
		f.KeepPredecessors(successorID, []uint64{former.GroupId})
		config := catalog.NewDescriptor(successorID, "g", []uint64{1, 2, 3}[:test.memberCount])
		config.Index += 10
		config.Members[test.memberCount-1].Learner = test.voterCount < test.memberCount
		f.reportReplicas(1, config)
		f.changeLeader()
		require.Equal(t, test.expectedOffset, f.FindDivergenceOffset(successorID, former.GroupId, []uint64{1}))
		kept := &metapb.ReplacedLog{GroupId: successorID, IntactOffset: 12, CommittedOffset: 12}
		require.Equal(t, min(test.expectedOffset, 12), f.DescribeReplacedLogs(kept, former.GroupId, test.expectedOffset)[0].IntactOffset)
		predecessorIDs := f.ListNextPredecessors([]uint64{successorID, former.GroupId})
		require.Equal(t, test.expectedOffset == math.MaxUint64, slices.Contains(predecessorIDs, former.GroupId))
		require.Contains(t, predecessorIDs, successorID)
	}
}

func TestOnlyACopyWithTheKeptLastTermHasNoOverwrittenEntries(t *testing.T) {
	f, former, _ := newLostSuccessorFixture(t, true)
	require.True(t, f.MayHaveOverwrittenEntries(former.GroupId, 4))
	require.False(t, f.MayHaveOverwrittenEntries(former.GroupId, 5))
}

func TestRecoveryFromAReplacedGroupCoversItsVerifiedUncommittedRecords(t *testing.T) {
	f, former, successorID := newLostSuccessorFixture(t, true)
	kept := &metapb.ReplacedLog{GroupId: successorID, IntactOffset: 10, CommittedOffset: 9, MergedStoreIds: []uint64{1, 3}}
	logs := f.DescribeReplacedLogs(kept, former.GroupId, f.FindDivergenceOffset(successorID, former.GroupId, []uint64{1, 3}))
	latestID := f.replaceGroup(t, successorID, 10)
	f.KeepReplacedLogs(latestID, logs)
	require.Equal(t, uint64(10), f.FindDivergenceOffset(latestID, former.GroupId, []uint64{3}))
}
