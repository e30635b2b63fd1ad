package placement

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/metapb"
	"github.com/milvale/sidelog/internal/replica"
)

const (
	// A scan visits every replica, so it is skipped while the node's status shows no change.
	busyScanInterval = 5 * time.Second
	idleScanInterval = 15 * time.Second

	// loadTimeConstant smooths the bursts of imports.
	loadTimeConstant = time.Minute
	// Smaller changes are not reported, nor are those below a quarter of the reported load or a 16th of the reported size.
	minLoadChange      = 16 << 10
	minSizeChangeBytes = 1 << 20
)

// replicaState holds the facts of which every change is reported.
type replicaState struct {
	replicaID, configIndex         uint64
	leaderTerm, leaderEpoch        uint64 // 0 on a follower
	isDeleted, isDamaged, isHalted bool
	placement                      api.Placement
}

type trackedReplica struct {
	state                           replicaState
	problems                        []*pb.MemberProblem
	reportedLoad, reportedSizeBytes uint64
	totalCostBytes                  uint64
	load                            float64
	recordRate                      rateMeter
	scanNumber                      uint64
}

// replicaTracker measures each replica's load and finds what is worth reporting.
type replicaTracker struct {
	replicas   map[uint64]*trackedReplica
	scanNumber uint64
	scanTime   time.Time
	scanStatus *api.NodeStatus
}

func (t *replicaTracker) isScanDue(status *api.NodeStatus, now time.Time) bool {
	last, age := t.scanStatus, now.Sub(t.scanTime)
	if status.ReplicaCount != last.GetReplicaCount() || status.LeaderCount != last.GetLeaderCount() || status.ElectionCount != last.GetElectionCount() {
		return true
	}
	if status.HealthChangeCount != last.GetHealthChangeCount() || status.DamagedFileCount != last.GetDamagedFileCount() || status.DamagedEntryCount != last.GetDamagedEntryCount() ||
		status.RepairedEntryCount != last.GetRepairedEntryCount() || status.DamagedTableCount != last.GetDamagedTableCount() {
		return true
	}
	isBusy := status.InlineBytes != last.GetInlineBytes() || status.SideBytes != last.GetSideBytes()
	return age >= idleScanInterval || (isBusy && age >= busyScanInterval)
}

// replicaSource is Node.VisitReplicas for all groups.
type replicaSource func(visit func(*pb.ReplicaSummary) (isKept bool)) error

// scan returns the replicas that changed since the last scan, or all of them if reportAll is set.
func (t *replicaTracker) scan(status *api.NodeStatus, visitReplicas replicaSource, reportAll bool, now time.Time) (changes []*metapb.ReplicaReport, _ error) {
	if t.replicas == nil {
		t.replicas = make(map[uint64]*trackedReplica, status.ReplicaCount)
	}
	elapsedSeconds := max(now.Sub(t.scanTime), time.Millisecond).Seconds()
	weight := 1 - math.Exp(-elapsedSeconds/loadTimeConstant.Seconds())
	t.scanNumber, t.scanTime, t.scanStatus = t.scanNumber+1, now, status
	visitedCount := 0
	err := visitReplicas(func(replica *pb.ReplicaSummary) (isKept bool) {
		visitedCount++
		totalCostBytes := computeTotalCostBytes(replica)
		tracked := t.replicas[replica.Group.GetGroupId()]
		if tracked == nil {
			tracked = &trackedReplica{totalCostBytes: totalCostBytes}
			t.replicas[replica.Group.GetGroupId()] = tracked
		}
		rate := max(0, float64(totalCostBytes)-float64(tracked.totalCostBytes)) / elapsedSeconds
		// A new replica's totals jump by the group's whole history.
		if tracked.state.configIndex == replica.Group.GetIndex() && !replica.Group.FindStore(status.StoreId).GetLearner() {
			tracked.load += weight * (rate - tracked.load)
		}
		isLeader := replica.LeaderStoreId == status.StoreId
		if isLeader && tracked.state.leaderTerm == replica.Term {
			tracked.recordRate.addSample(replica.NextOffset, elapsedSeconds)
		} else {
			// A reported load of 0 implies a rate of 0, so an idle group needs no second report.
			tracked.recordRate = rateMeter{nextOffset: replica.NextOffset, hasReported: uint64(tracked.load) == 0}
		}
		tracked.totalCostBytes, tracked.scanNumber = totalCostBytes, t.scanNumber
		report := tracked.buildReport(replica, isLeader, reportAll)
		if report != nil {
			changes = append(changes, report)
		}
		return report != nil
	})
	if len(t.replicas) > visitedCount {
		maps.DeleteFunc(t.replicas, func(_ uint64, tracked *trackedReplica) bool { return tracked.scanNumber != t.scanNumber })
	}
	return changes, err
}

// buildReport returns nil if the replica has not changed enough and force is not set.
func (r *trackedReplica) buildReport(replica *pb.ReplicaSummary, isLeader, force bool) *metapb.ReplicaReport {
	state := replicaState{replicaID: replica.ReplicaId, configIndex: replica.Group.GetIndex(), isDeleted: replica.Deleted, isDamaged: replica.DamagedFileCount > 0}
	state.isHalted, state.placement = replica.HaltCause != "", replica.Placement
	var load, sizeBytes uint64
	if isLeader {
		state.leaderTerm, state.leaderEpoch, load, sizeBytes = replica.Term, replica.Epoch, uint64(r.load), replica.InlineBytes+replica.SideBytes
	}
	isUnchanged := state == r.state && slices.EqualFunc(replica.Problems, r.problems, (*pb.MemberProblem).EqualVT)
	isUnchanged = isUnchanged && !r.recordRate.isReportDue() && !differs(load, r.reportedLoad, max(minLoadChange, r.reportedLoad/4))
	if !force && isUnchanged && !differs(sizeBytes, r.reportedSizeBytes, max(minSizeChangeBytes, r.reportedSizeBytes/16)) {
		return nil
	}
	r.state, r.problems, r.reportedLoad, r.reportedSizeBytes = state, replica.Problems, load, sizeBytes
	return &metapb.ReplicaReport{Replica: replica, Load: load, RecordRate: r.recordRate.takeReport()}
}

func computeTotalCostBytes(summary *pb.ReplicaSummary) uint64 {
	return summary.NextOffset*replica.RecordCostBytes + summary.TotalSideBytes
}

func differs(value, reported, minChange uint64) bool {
	return max(value, reported)-min(value, reported) > minChange
}
