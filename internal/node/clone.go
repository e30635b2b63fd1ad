package node

import (
	"cmp"
	"context"
	"math"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/logstore"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/sidestore"
)

// A clone is committed in writes of about this size (I8).
const (
	cloneWriteBytes      = 4 << 20
	cloneWriteEntryCount = 4096
	cloneWriteKeyCount   = 1024
)

// cloner copies a replica's log into the log of a new group. Until the last
// write, the copy's checkpoint marks it as deleted, so a copy that a crash
// interrupted is never served and placement removes it.
type cloner struct {
	*Node
	request *pb.CloneRequest
	export  *replica.Export
	log     *logstore.Log
}

// GetTombstone returns the highest removed replica ID of the group, or 0.
func (n *Node) GetTombstone(ctx context.Context, groupID uint64) (uint64, error) {
	return call(ctx, n.getWorker(groupID), func(set *replica.Set, done func(uint64, *api.Error)) { done(set.GetTombstone(groupID), nil) })
}

// CloneReplica creates the only replica of a new group from a local replica,
// uncommitted entries included, and leaves the latter unchanged. A group ID may
// be requested once. The summary's next_offset is the source's applied one.
func (n *Node) CloneReplica(ctx context.Context, request *pb.CloneRequest) (*pb.ReplicaSummary, error) {
	ctx, cancel := n.bindContext(ctx)
	defer cancel()
	groupID, member := request.Group.GetGroupId(), request.Group.FindStore(n.storeID)
	if _, err := n.GetReplica(ctx, groupID); member == nil || api.GetCode(err) != api.Code_CODE_REPLICA_NOT_FOUND {
		return nil, api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "group %d is not a new group with a member on %s", groupID, n.config.Address)
	}
	export, err := call(ctx, n.getWorker(request.SourceGroupId), func(set *replica.Set, done func(*replica.Export, *api.Error)) {
		set.Export(request.SourceGroupId, done)
	})
	if err != nil {
		return nil, err
	}
	c := &cloner{Node: n, request: request, export: export, log: n.store.NewLog(groupID, member.ReplicaId)}
	var summary *pb.ReplicaSummary
	err = n.readStore(func() (err error) {
		if summary, err = c.cloneLog(ctx); err != nil {
			n.writer.Submit(c.log.Destroy(math.MaxUint64))
		}
		return err
	})
	return summary, err
}

func (c *cloner) cloneLog(ctx context.Context) (*pb.ReplicaSummary, error) {
	export, descriptors := c.export, []*pb.Descriptor{c.request.Group}
	base := export.Base
	c.log.Restore(base, &pb.Checkpoint{AppliedIndex: base.Index, State: &pb.GroupState{Index: export.Last.Index, Deleted: true}, Descriptors: descriptors}, nil)
	c.log.SetHardState(export.Last.Term, 0, base.Index)
	copyError := c.copyEntries(ctx)
	if copyError == nil {
		copyError = c.copyKeys(ctx)
	}
	// A changed source explains any other error.
	if err := cmp.Or(c.checkSource(ctx), copyError); err != nil {
		return nil, err
	}
	export.Clip(c.log.GetLast())
	checkpoint := &pb.Checkpoint{AppliedIndex: export.AppliedIndex, State: export.State, Descriptors: descriptors}
	c.log.SetHardState(export.Last.Term, 0, export.Last.Index)
	if err := c.log.Truncate(&pb.Truncation{BeforeOffset: export.FirstOffset}, checkpoint); err != nil {
		return nil, err
	}
	if err := c.commitLog(); err != nil {
		return nil, err
	}
	// Only the node's end may interrupt this call, since the worker takes over the log.
	return call(c.ctx, c.getWorker(c.log.GroupID()), func(set *replica.Set, done func(*pb.ReplicaSummary, *api.Error)) {
		if set.AddCopy(logstore.StoredReplica{Log: c.log, Checkpoint: checkpoint}) {
			done(set.GetSummary(c.request.Group.GroupId))
		} else {
			done(nil, api.Refusedf(api.Code_CODE_UNAVAILABLE, "the recovery into group %d was abandoned", c.request.Group.GroupId))
		}
	})
}

// checkSource fails if the source's log has changed, which only a leader can cause.
func (c *cloner) checkSource(ctx context.Context) error {
	source, err := c.GetReplica(ctx, c.request.SourceGroupId)
	if err == nil && (source.LastIndex != c.export.Last.Index || source.LastTerm != c.export.Last.Term || source.FirstOffset != c.export.FirstOffset) {
		return api.Refusedf(api.Code_CODE_CONFLICT, "group %q has a leader again: its log on %s changed during the recovery", source.Group.Name, c.config.Address)
	}
	return err
}

func (c *cloner) copyEntries(ctx context.Context) error {
	var copyError error
	committed := c.export.Base
	err := c.store.VisitEntries(c.request.SourceGroupId, committed.Index+1, c.export.Last.Index, func(entry *logstore.Entry) bool {
		if before := c.request.BeforeOffset; before != nil && entry.NextOffset > *before {
			return false
		}
		copyError = cmp.Or(ctx.Err(), c.copyEntry(ctx, entry))
		if copyError == nil && (entry.InlineBytes-committed.InlineBytes >= cloneWriteBytes || entry.Index-committed.Index >= cloneWriteEntryCount) {
			committed, copyError = entry.Position, c.commitLog()
		}
		return copyError == nil
	})
	return cmp.Or(copyError, err)
}

// copyKeys copies the keys of the exported state, as far as they describe the copied entries.
// Later keys, which a snapshot may have staged, belong to entries that the source lacks.
func (c *cloner) copyKeys(ctx context.Context) error {
	var copyError error
	keyCount, nextOffset := 0, c.log.GetLast().NextOffset
	err := c.store.VisitKeys(c.request.SourceGroupId, 0, c.export.State.KeyCount, func(record *pb.KeyRecord) bool {
		if record = record.Clip(nextOffset); record == nil {
			return true
		}
		c.log.PutKey(record)
		if keyCount++; keyCount%cloneWriteKeyCount == 0 {
			copyError = cmp.Or(ctx.Err(), c.commitLog())
		}
		return copyError == nil
	})
	return cmp.Or(copyError, err)
}

func (c *cloner) copyEntry(ctx context.Context, entry *logstore.Entry) error {
	if entry.Body.Payload != nil {
		payload, err := c.clonePayload(ctx, entry)
		if err != nil {
			return err
		}
		defer payload.Discard()
	}
	return c.log.Append([]*raftpb.Entry{replica.CopyEntry(entry)})
}

// clonePayload reads the whole payload first, because no learner could catch up past a damaged one.
func (c *cloner) clonePayload(ctx context.Context, entry *logstore.Entry) (*sidestore.Payload, error) {
	name := sidestore.FileName{GroupID: c.request.SourceGroupId, Index: entry.Index, Term: entry.Term}
	if err := c.repairFile(sidestore.Reference{Name: name, Manifest: entry.Body.Payload}); err != nil {
		c.config.Logger.Warn("side file repair failed", "file", name.String(), "error", err)
	}
	payload := c.files.Acquire(name.GroupID, entry.Body.Payload)
	if payload == nil {
		offset := entry.NextOffset - 1
		return nil, cmp.Or[error](ctx.Err(), api.Refusedf(api.Code_CODE_DAMAGED,
			"the record at offset %d is damaged on %s, and no reachable replica has it; before_offset %d keeps only the earlier records", offset, c.config.Address, offset))
	}
	defer payload.Unpin()
	return payload.Clone(c.log.GroupID())
}

func (c *cloner) commitLog() error {
	write := c.log.TakeWrite()
	if err := c.writer.Commit(c.ctx, write); err != nil {
		return c.newStoppedError(api.Unknownf)
	}
	c.log.Complete(write)
	c.log.Evict(c.log.GetLast().Index)
	return nil
}
