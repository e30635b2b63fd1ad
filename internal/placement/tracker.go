package placement

import (
	"math"
	"slices"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

const (
	// A scan visits every replica, so it is skipped while the node's status shows no change.
	busyScanInterval = 5 * time.Second
	idleScanInterval = 15 * time.Second

	// recordCostBytes is the load of one record, as the payload bytes that cost about as much.
	recordCostBytes = 2 << 10
	// loadTimeConstant smooths the bursts of imports.
	loadTimeConstant = time.Minute
	// Smaller changes are not reported, nor are those below a quarter of the reported value.
	minLoadChange      = 16 << 10
	minSizeChangeBytes = 1 << 20
)

// replicaState holds the facts of which every change is reported.
type replicaState struct {
	replicaID, configIndex         uint64
	leaderTerm                     uint64 // 0 on a follower
	isDeleted, isDamaged, isHalted bool
}

type trackedReplica struct {
	state                           replicaState
	problems                        []*pb.MemberProblem
	reportedLoad, reportedSizeBytes uint64
	totalCostBytes                  uint64
	load                            float64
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
		status.RepairedEntryCount != last.GetRepairedEntryCount() {
		return true
	}
	isBusy := status.InlineBytes != last.GetInlineBytes() || status.SideBytes != last.GetSideBytes()
	return age >= idleScanInterval || (isBusy && age >= busyScanInterval)
}

// scan returns the replicas that changed since the last scan, or all of them if reportAll is set.
func (t *replicaTracker) scan(status *api.NodeStatus, replicas []*pb.ReplicaSummary, reportAll bool, now time.Time) (changes []*metapb.ReplicaReport) {
	if t.replicas == nil {
		t.replicas = make(map[uint64]*trackedReplica, len(replicas))
	}
	elapsedSeconds := max(now.Sub(t.scanTime), time.Millisecond).Seconds()
	weight := 1 - math.Exp(-elapsedSeconds/loadTimeConstant.Seconds())
	t.scanNumber, t.scanTime, t.scanStatus = t.scanNumber+1, now, status
	for _, replica := range replicas {
		totalCostBytes := replica.NextOffset*recordCostBytes + replica.TotalSideBytes
		tracked := t.replicas[replica.Group.GetGroupId()]
		if tracked == nil {
			tracked = &trackedReplica{totalCostBytes: totalCostBytes}
			t.replicas[replica.Group.GetGroupId()] = tracked
		}
		rate := max(0, float64(totalCostBytes)-float64(tracked.totalCostBytes)) / elapsedSeconds
		tracked.load += weight * (rate - tracked.load)
		tracked.totalCostBytes, tracked.scanNumber = totalCostBytes, t.scanNumber
		if report := tracked.buildReport(replica, replica.LeaderStoreId == status.StoreId, reportAll); report != nil {
			changes = append(changes, report)
		}
	}
	if len(t.replicas) > len(replicas) {
		for groupID, tracked := range t.replicas {
			if tracked.scanNumber != t.scanNumber {
				delete(t.replicas, groupID)
			}
		}
	}
	return changes
}

// buildReport returns nil if the replica has not changed enough and force is not set.
func (r *trackedReplica) buildReport(replica *pb.ReplicaSummary, isLeader, force bool) *metapb.ReplicaReport {
	state := replicaState{replicaID: replica.ReplicaId, configIndex: replica.Group.GetIndex(), isDeleted: replica.Deleted, isDamaged: replica.DamagedFileCount > 0}
	state.isHalted = replica.HaltCause != ""
	var load, sizeBytes uint64
	if isLeader {
		state.leaderTerm, load, sizeBytes = replica.Term, uint64(r.load), replica.InlineBytes+replica.SideBytes
	}
	isUnchanged := state == r.state && slices.EqualFunc(replica.Problems, r.problems, (*pb.MemberProblem).EqualVT)
	if !force && isUnchanged && !differs(load, r.reportedLoad, minLoadChange) && !differs(sizeBytes, r.reportedSizeBytes, minSizeChangeBytes) {
		return nil
	}
	r.state, r.problems, r.reportedLoad, r.reportedSizeBytes = state, replica.Problems, load, sizeBytes
	return &metapb.ReplicaReport{Replica: replica, Load: load}
}

func differs(value, reported, minChange uint64) bool {
	return max(value, reported)-min(value, reported) > max(minChange, reported/4)
}
