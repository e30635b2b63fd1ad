package node

import (
	"context"
	"math"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
)

// This file holds the operations through which placement manages replicas.

// CreateReplicas durably creates this store's replicas of new groups. It skips
// those that exist or were removed.
func (n *Node) CreateReplicas(ctx context.Context, descriptors []*pb.Descriptor) error {
	for _, descriptor := range descriptors {
		if err := descriptor.Validate(); err != nil {
			return err
		}
	}
	created := make(chan struct{}, len(descriptors))
	for _, descriptor := range descriptors {
		descriptor = descriptor.CloneVT()
		n.workers.getWorker(descriptor.GroupId).post(task{run: func(set *replica.Set) { set.Create(descriptor, func() { created <- struct{}{} }) }})
	}
	for range descriptors {
		select {
		case <-created:
		case <-ctx.Done():
			return api.AsError(ctx.Err())
		case <-n.ctx.Done():
			return n.newStoppedError(api.Unknownf)
		}
	}
	return nil
}

// RemoveReplica destroys the group's local replica if its ID is at most
// replicaID, and leaves a tombstone. math.MaxUint64 marks the group as deleted.
func (n *Node) RemoveReplica(ctx context.Context, groupID, replicaID uint64) error {
	_, err := callWorker(ctx, n.workers.getWorker(groupID), func(set *replica.Set, done func(struct{}, *api.Error)) {
		set.Remove(groupID, replicaID, func() { done(struct{}{}, nil) })
	})
	return err
}

// Campaign starts the first election of new groups.
func (n *Node) Campaign(groupIDs []uint64) {
	for _, groupID := range groupIDs {
		n.workers.getWorker(groupID).post(task{run: func(set *replica.Set) { set.Campaign(groupID) }})
	}
}

// HaltReplica halts the group's local replica, for a reader that cannot apply one of its records (I14).
func (n *Node) HaltReplica(groupID uint64, cause error) {
	n.workers.getWorker(groupID).post(task{run: func(set *replica.Set) { set.HaltReplica(groupID, cause) }})
}

// TransferLeader starts handing a group's leadership to the voter on storeID.
func (n *Node) TransferLeader(ctx context.Context, groupID, storeID uint64) error {
	_, err := callWorker(ctx, n.workers.getWorker(groupID), func(set *replica.Set, done func(struct{}, *api.Error)) {
		done(struct{}{}, set.TransferLeader(groupID, storeID))
	})
	return err
}

// ChangeMembership commits one change in a group that this node leads.
func (n *Node) ChangeMembership(ctx context.Context, groupID uint64, change *pb.MembershipChange) (*pb.Descriptor, error) {
	descriptor, err := callWorker(ctx, n.workers.getWorker(groupID), func(set *replica.Set, done func(*pb.Descriptor, *api.Error)) {
		set.ChangeMembership(groupID, change, done)
	})
	return descriptor.CloneVT(), err
}

// MarkDeleted commits the final seal of a group that this node leads. The deletion began at catalogVersion, unless that is 0.
func (n *Node) MarkDeleted(ctx context.Context, groupID uint64, force bool, catalogVersion uint64) error {
	_, err := n.submitCommand(ctx, &replica.Command{Target: replica.Target{GroupID: groupID}, Delete: true, Force: force, CatalogVersion: catalogVersion})
	if api.GetCode(err) == api.Code_CODE_GROUP_NOT_FOUND {
		return nil
	}
	return err
}

// SupersedeDeletions makes a group that this node leads refuse the deletions that began below catalogVersion.
func (n *Node) SupersedeDeletions(ctx context.Context, groupID, catalogVersion uint64) error {
	_, err := n.submitCommand(ctx, &replica.Command{Target: replica.Target{GroupID: groupID}, SupersedeDeletions: true, CatalogVersion: catalogVersion})
	return err
}

// ListReplicas describes every local replica. The descriptors must not be modified.
func (n *Node) ListReplicas(ctx context.Context) ([]*pb.ReplicaSummary, error) {
	return n.ListReplicaRange(ctx, 0, math.MaxUint64)
}

// ListReplicaRange is ListReplicas for the groups from firstID through lastID.
func (n *Node) ListReplicaRange(ctx context.Context, firstID, lastID uint64) (summaries []*pb.ReplicaSummary, err error) {
	err = n.VisitReplicas(ctx, firstID, lastID, func(summary *pb.ReplicaSummary) (isKept bool) {
		summaries = append(summaries, summary)
		return true
	})
	return summaries, err
}

// VisitReplicas passes the result of ListReplicaRange to visit, outside the workers. A summary that visit
// does not keep is overwritten, so that a periodic scan of many unchanged replicas leaves no garbage.
func (n *Node) VisitReplicas(ctx context.Context, firstID, lastID uint64, visit func(*pb.ReplicaSummary) (isKept bool)) error {
	damagedCounts := n.countDamageByGroup()
	_ = n.saveDamagedGroups() // Reported damage must outlast a restart. It fails only if the node has stopped.
	for _, w := range n.workers {
		var listing replica.Listing[*pb.ReplicaSummary]
		addPage := func(set *replica.Set, done func(bool, *api.Error)) {
			done(set.AddSummaryPage(&listing, firstID, lastID), nil)
		}
		for isComplete := false; !isComplete; listing.Items = listing.Items[:0] {
			var err error
			if isComplete, err = callWorker(ctx, w, addPage); err != nil {
				return err
			}
			for index, summary := range listing.Items {
				summary.DamagedFileCount = damagedCounts[summary.Group.GroupId] + damagedCounts[allGroupsID]
				if n.settings.displaced.rename(summary); visit(summary) {
					listing.Items[index] = nil
				}
			}
		}
	}
	return nil
}

// GetReplica describes one local replica, except for its damaged files.
func (n *Node) GetReplica(ctx context.Context, groupID uint64) (*pb.ReplicaSummary, error) {
	summary, err := n.workers.getSummary(ctx, groupID)
	n.settings.displaced.rename(summary)
	return summary, err
}
