package replica

import (
	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// Detail describes one replica for the operator's overview. Any goroutine may read it.
type Detail struct {
	Descriptor             *pb.Descriptor
	IsLeader               bool
	Term                   uint64
	Base, Applied          logstore.Position
	FirstOffset, SizeBytes uint64
	Cursors                []*api.Cursor
	IsRetentionSuspended   bool
	// ReportsCursors is set on one replica of a group: its leader, or else its first live member.
	ReportsCursors bool
	// NowUnixMs is a time that a majority of the voters has reached. It is 0 without ReportsCursors or such a majority.
	NowUnixMs int64
	HaltCause string
	// Lags lists, on a leader, the reachable members that are catching up.
	Lags []MemberLag
	// DamagedCount is the number of side files and entries that await repair. The node sets it.
	DamagedCount uint64
}

// MemberLag is what one member lacks. Both counts are 0 until a voter has told its leader where its log ends.
type MemberLag struct {
	StoreID, EntryCount, EstimatedBytes uint64
}

// AppendDetailPage describes a page of the replicas below endPosition, which is math.MaxInt for the first
// page, and returns the next endPosition, or 0. A replica's removal can make a later page repeat another one.
func (s *Set) AppendDetailPage(details []Detail, endPosition int) ([]Detail, int) {
	end := min(endPosition, len(s.ordered))
	start := max(end-scanPageCount, 0)
	for _, r := range s.ordered[start:end] {
		if !r.state.Deleted {
			details = append(details, r.buildDetail())
		}
	}
	return details, start
}

// GetDetail describes one replica.
func (s *Set) GetDetail(groupID uint64) (Detail, *api.Error) {
	r := s.replicas[groupID]
	if r == nil {
		return Detail{}, api.Refusedf(api.Code_CODE_REPLICA_NOT_FOUND, "node %s has no replica of group %d", s.getOwnAddress(), groupID)
	}
	return r.buildDetail(), nil
}

func (r *replica) buildDetail() Detail {
	size, _ := r.splitSize()
	detail := Detail{
		Descriptor: r.getDescriptor(), IsLeader: r.leader != nil, Base: r.log.GetBase(), Applied: r.applied, IsRetentionSuspended: r.isRetentionSuspended(),
		FirstOffset: max(r.state.FirstOffset, r.log.GetFirstOffset()), SizeBytes: size.TotalBytes(), Cursors: r.state.Cursors,
	}
	detail.Term, _, _ = r.log.GetHardState()
	if r.halt != nil {
		detail.HaltCause = r.halt.cause.Error()
	}
	if r.leader != nil {
		detail.Lags = r.leader.listLags()
	}
	if len(detail.Cursors) > 0 && (r.leader != nil || (r.leaderStore == 0 && r.isFirstLiveMember())) {
		detail.ReportsCursors, detail.NowUnixMs = true, r.members.computeTimeBounds(r.set.Host).EarliestUnixMs
	}
	return detail
}

func (r *replica) isFirstLiveMember() bool {
	for _, member := range r.getDescriptor().Members {
		if isOwn := member.StoreId == r.set.StoreID; isOwn || r.set.Host.GetStore(member.StoreId).Live {
			return isOwn
		}
	}
	return false
}

func (l *leaderState) listLags() (lags []MemberLag) {
	baseIndex, lastIndex := l.log.GetBase().Index, l.log.GetLast().Index
	for i := range l.followers {
		f := &l.followers[i]
		problem, isLearner := f.health.problem, l.getDescriptor().FindStore(f.storeID).GetLearner()
		if problem == pb.Problem_PROBLEM_UNREACHABLE || (!isLearner && (problem == pb.Problem_PROBLEM_NONE || problem == pb.Problem_PROBLEM_UNCONFIRMED)) {
			continue
		}
		lag := MemberLag{StoreID: f.storeID}
		if match := l.raft.GetMatch(f.replicaID); (match > 0 || isLearner) && max(match, baseIndex) < lastIndex {
			lag.EntryCount = lastIndex - max(match, baseIndex)
			lag.EstimatedBytes = l.log.EstimateBytesAfter(match)
		}
		lags = append(lags, lag)
	}
	return lags
}
