package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

func TestTrackerReportsOnlyChanges(t *testing.T) {
	const storeID = 7
	status, now := &api.NodeStatus{StoreId: storeID, ReplicaCount: 2}, time.Unix(1e9, 0)
	led := &pb.ReplicaSummary{Group: &pb.Descriptor{GroupId: 2, Index: 1}, ReplicaId: 1, LeaderStoreId: storeID, Term: 2}
	followed := &pb.ReplicaSummary{Group: &pb.Descriptor{GroupId: 3, Index: 1}, ReplicaId: 1, LeaderStoreId: 8, Term: 2}
	var tracker replicaTracker
	var load uint64
	scan := func(reportAll bool) (groupIDs []uint64) {
		now = now.Add(busyScanInterval)
		for _, report := range scanSummaries(t, &tracker, status, reportAll, now, led, followed) {
			groupIDs, load = append(groupIDs, report.Replica.Group.GroupId), report.Load
		}
		return groupIDs
	}
	require.Equal(t, []uint64{2, 3}, scan(false))
	require.Empty(t, scan(false))
	require.Equal(t, []uint64{2, 3}, scan(true))

	require.False(t, tracker.isScanDue(status, now.Add(idleScanInterval-time.Second)))
	require.True(t, tracker.isScanDue(&api.NodeStatus{ReplicaCount: 2, ElectionCount: 1}, now))

	followed.LeaderStoreId, followed.Term = 9, 3
	require.Empty(t, scan(false), "the new leader reports that itself")
	followed.Group = &pb.Descriptor{GroupId: 3, Index: 5}
	require.Equal(t, []uint64{3}, scan(false))

	const rate = 10 << 20
	reportCount := 0
	for range 200 {
		led.TotalSideBytes += rate * uint64(busyScanInterval/time.Second)
		followed.TotalSideBytes = led.TotalSideBytes
		reportCount += len(scan(false))
	}
	require.InEpsilon(t, rate, load, 0.25)
	require.Less(t, reportCount, 15, "a steady load is reported a few times")

	led.LeaderStoreId = 0
	require.Equal(t, []uint64{2}, scan(false))
}

func TestTrackerMeasuresTheRecordRateOnlyWhileLeading(t *testing.T) {
	const storeID = 7
	status, now := &api.NodeStatus{StoreId: storeID}, time.Unix(1e9, 0)
	replica := &pb.ReplicaSummary{Group: &pb.Descriptor{GroupId: 2, Index: 1}, LeaderStoreId: 8, Term: 2}
	var tracker replicaTracker
	scanAfter := func(recordCount uint64) []*metapb.ReplicaReport {
		now = now.Add(5 * time.Second)
		replica.NextOffset += recordCount
		return scanSummaries(t, &tracker, status, false, now, replica)
	}
	scanAfter(0)
	replica.Group = &pb.Descriptor{GroupId: 2, Index: 9}
	scanAfter(1e9) // the history that a new replica copies
	replica.LeaderStoreId, replica.Term = storeID, 3
	report := scanAfter(0)[0]
	require.Zero(t, report.Load)
	require.Nil(t, report.RecordRate)
	require.EqualValues(t, 1000, scanAfter(5000)[0].GetRecordRate())
	require.InDelta(t, 2500, scanAfter(15000)[0].GetRecordRate(), 100)
}

// scanSummaries also requires the tracker to keep exactly the summaries that it reports.
func scanSummaries(t *testing.T, tracker *replicaTracker, status *api.NodeStatus, reportAll bool, now time.Time, summaries ...*pb.ReplicaSummary) []*metapb.ReplicaReport {
	var kept []*pb.ReplicaSummary
	reports, err := tracker.scan(status, func(visit func(*pb.ReplicaSummary) bool) error {
		kept = slices.DeleteFunc(summaries, func(summary *pb.ReplicaSummary) bool { return !visit(summary) })
		return nil
	}, reportAll, now)
	require.NoError(t, err)
	require.True(t, slices.EqualFunc(kept, reports, func(summary *pb.ReplicaSummary, report *metapb.ReplicaReport) bool { return summary == report.Replica }))
	return reports
}
