package replica

import (
	"strings"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// Totals sums a set's replicas.
type Totals struct {
	logstore.Size
	ReplicaCount, LeaderCount, HaltedCount uint64
	// HealthChangeCount counts the changes in the leaders' verdicts on their members, and in their writer epochs and placements. It never falls.
	HealthChangeCount uint64
	// LeaderCostBytes is the cost of the entries that replicas have applied as leaders. It never falls.
	LeaderCostBytes uint64
	// retentionCount counts the leaders whose own retention truncates.
	retentionCount uint64
}

// Add adds other to t.
func (t *Totals) Add(other Totals) {
	t.InlineBytes += other.InlineBytes
	t.SideBytes += other.SideBytes
	t.SideFileCount += other.SideFileCount
	t.ReplicaCount += other.ReplicaCount
	t.LeaderCount += other.LeaderCount
	t.HaltedCount += other.HaltedCount
	t.HealthChangeCount += other.HealthChangeCount
	t.LeaderCostBytes += other.LeaderCostBytes
	t.retentionCount += other.retentionCount
}

// replicaTotals is one replica's share of a Totals. Each count is 0 or 1.
type replicaTotals struct {
	logstore.Size
	replicaCount, leaderCount, haltedCount, retentionCount int8
}

// replaceShare relies on unsigned wrap-around to subtract.
func (t *Totals) replaceShare(previous, current replicaTotals) {
	t.Add(Totals{
		Size:         current.Subtract(previous.Size),
		ReplicaCount: uint64(current.replicaCount - previous.replicaCount), LeaderCount: uint64(current.leaderCount - previous.leaderCount),
		HaltedCount: uint64(current.haltedCount - previous.haltedCount), retentionCount: uint64(current.retentionCount - previous.retentionCount),
	})
}

// GetTotals sums the set's replicas as of the last Process.
func (s *Set) GetTotals() Totals { return s.totals }

// updateTotals replaces the replica's share of the set's totals, so that an idle node never visits all replicas.
func (r *replica) updateTotals() {
	r.updateProducerTotals()
	current := r.computeTotals()
	r.set.totals.replaceShare(r.counted, current)
	r.counted = current
}

func (r *replica) computeTotals() (totals replicaTotals) {
	if r.isClosed && (r.halt == nil || r.id <= r.set.tombstones[r.log.GroupID()]) {
		return totals
	}
	totals.Size, totals.replicaCount = r.log.GetSize(), 1
	if r.halt != nil && !r.halt.isRetired {
		totals.haltedCount = 1
	}
	if r.leader != nil {
		totals.leaderCount = 1
		if r.state.Retention.IsTruncating() {
			totals.retentionCount = 1
		}
	}
	return totals
}

// TransferLeadershipPage starts the transfers of the leaderships that a healthy store could take over.
// It lists those groups, and the formerly led ones whose entries are undecided.
func (s *Set) TransferLeadershipPage(listing *Listing[uint64]) (isComplete bool) {
	return listing.addPage(s, func(r *replica) (uint64, bool) {
		return r.log.GroupID(), (r.leader != nil && r.leader.transferLeadershipIfDegraded(priorityReserveLow)) || (r.leader == nil && !r.proposed.isEmpty())
	})
}

// AddSummaryPage lists the replicas of the groups from firstID through lastID.
// The summaries share their descriptors with the replicas, so they must not be modified.
// It overwrites those in the spare capacity of listing.Items.
func (s *Set) AddSummaryPage(listing *Listing[*pb.ReplicaSummary], firstID, lastID uint64) (isComplete bool) {
	return listing.addPage(s, func(r *replica) (*pb.ReplicaSummary, bool) {
		if groupID := r.log.GroupID(); groupID < firstID || groupID > lastID {
			return nil, false
		}
		if spare := listing.Items[len(listing.Items):cap(listing.Items)]; len(spare) > 0 && spare[0] != nil {
			*spare[0] = pb.ReplicaSummary{}
			return r.summarize(spare[0]), true
		}
		return r.summarize(&pb.ReplicaSummary{}), true
	})
}

// GetSummary describes one replica, even of a deleted group.
func (s *Set) GetSummary(groupID uint64) (*pb.ReplicaSummary, *api.Error) {
	r := s.replicas[groupID]
	if r == nil {
		return nil, api.Refusedf(api.Code_CODE_REPLICA_NOT_FOUND, "node %s has no replica of group %d", s.getOwnAddress(), groupID)
	}
	return r.summarize(&pb.ReplicaSummary{}), nil
}

func (r *replica) summarize(summary *pb.ReplicaSummary) *pb.ReplicaSummary {
	size := r.log.GetSize()
	summary.Group, summary.ReplicaId, summary.LeaderStoreId = r.getDescriptor(), r.id, r.leaderStore
	summary.Term, _, _ = r.log.GetHardState()
	summary.FirstIndex, summary.AppliedIndex = r.log.GetBase().Index+1, r.applied.Index
	summary.InlineBytes, summary.SideBytes, summary.SideFileCount = size.InlineBytes, size.SideBytes, size.SideFileCount
	summary.NextOffset, summary.TotalSideBytes, summary.Deleted = r.applied.NextOffset, r.applied.SideBytes, r.state.Deleted
	summary.Epoch, summary.Placement = r.state.Epoch, summary.Group.GetPlacement(r.state.Placement)
	last := r.log.GetLast()
	summary.FirstOffset, summary.LastIndex, summary.LastTerm, summary.LastNextOffset = r.log.GetFirstOffset(), last.Index, last.Term, last.NextOffset
	if r.leader != nil {
		r.leader.summarizeHealth(summary)
	}
	summary.HasDamagedTail = r.leaderStore == 0 && !r.isClosed && (len(r.getRare().damage.payloadIndexes) > 0 || r.hasDamagedUnappliedEntry())
	summary.WithholdsVote = !r.isClosed && r.leaderStore == 0 && r.isBehindBound()
	if r.halt != nil {
		summary.HaltCause = strings.ToValidUTF8(r.halt.cause.Error(), "?")
		summary.IsRetired = r.halt.isRetired
	}
	return summary
}
