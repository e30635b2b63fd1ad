package node

import (
	"context"
	"math"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
)

// This file holds the queries behind the operator's overview.

// VisitDetails describes every local replica, a page per worker task. visit runs
// outside the workers, must not keep its argument, and may see a replica twice.
func (n *Node) VisitDetails(ctx context.Context, visit func(*replica.Detail)) error {
	damagedCounts := n.countDamageByGroup()
	var page []replica.Detail
	named := &pb.ReplicaSummary{}
	for _, w := range n.workers {
		for endPosition := math.MaxInt; endPosition > 0; {
			_, err := callWorker(ctx, w, func(set *replica.Set, done func(struct{}, *api.Error)) {
				page, endPosition = set.AppendDetailPage(page[:0], endPosition)
				done(struct{}{}, nil)
			})
			if err != nil {
				return err
			}
			for i := range page {
				page[i].DamagedCount = damagedCounts[page[i].Descriptor.GroupId] + damagedCounts[allGroupsID]
				named.Group = page[i].Descriptor
				n.settings.displaced.rename(named)
				page[i].Descriptor = named.Group
				visit(&page[i])
			}
		}
	}
	return nil
}

// GetDetail describes one local replica, except for its damage.
func (n *Node) GetDetail(ctx context.Context, groupID uint64) (replica.Detail, error) {
	return callWorker(ctx, n.workers.getWorker(groupID), func(set *replica.Set, done func(replica.Detail, *api.Error)) { done(set.GetDetail(groupID)) })
}

// countDamageByGroup counts the entries and side files that await repair, and the damaged tables under allGroupsID.
func (n *Node) countDamageByGroup() map[uint64]uint64 {
	counts, _ := n.damagedEntries.countByGroup()
	for _, reference := range n.files.ListDamaged() {
		counts[reference.Name.GroupID]++
	}
	if tableCount := n.scrubber.damagedTableCount.Load(); tableCount > 0 {
		counts[allGroupsID] = tableCount
	}
	return counts
}

// GetTotals sums the local replicas without visiting them.
func (n *Node) GetTotals() replica.Totals { return n.workers.sumReplicas(n.ctx) }

// LocateRecord is logstore.Store.LocateRecord for the replica that detail describes.
// It fails while a read is stalled, because periodic lookups that hang would take all slots of limits.records.
func (n *Node) LocateRecord(ctx context.Context, detail *replica.Detail, offset uint64) (precedingBytes uint64, timeUnixMs int64, err error) {
	if isReadStalled(n.files) {
		return 0, 0, n.reader.newStalledReadError()
	}
	type recordLocation struct {
		precedingBytes uint64
		timeUnixMs     int64
	}
	location, err := readUnlessStalled(ctx, n.reader, n.reader.limits.records, func() (result recordLocation, err error) {
		err = n.reader.readStore(func() (err error) {
			result.precedingBytes, result.timeUnixMs, err = n.store.LocateRecord(detail.Descriptor.GroupId, detail.Base, detail.Applied, offset)
			return err
		})
		return result, err
	})
	return location.precedingBytes, location.timeUnixMs, err
}

// EstimateKeyBytes returns the disk space of the idempotency keys.
func (n *Node) EstimateKeyBytes() (sizeBytes uint64, err error) {
	err = n.reader.readStore(func() (err error) {
		sizeBytes, err = n.store.EstimateKeyBytes()
		return err
	})
	return sizeBytes, err
}
