package node

import (
	"context"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/storage/disk"
	"github.com/milvale/sidelog/internal/storage/logstore"
	"github.com/milvale/sidelog/internal/wakeup"
)

// VisitKeys visits the local replica's key records whose sequence is in
// (afterSequence, throughSequence], as replica.KeyRange.VisitKeys does. The
// replica must have applied throughSequence: pass the KeyCount of one of its
// views. visit must not block, so a caller that sends the records reads a page at a time.
func (n *Node) VisitKeys(ctx context.Context, groupID, afterSequence, throughSequence uint64, visit func(*pb.KeyRecord) bool) error {
	keys, err := callWorker(ctx, n.workers.getWorker(groupID), func(set *replica.Set, done func(*replica.KeyRange, *api.Error)) {
		done(set.OpenKeyRange(groupID, afterSequence, throughSequence))
	})
	if err != nil {
		return err
	}
	if err := n.reader.readStore(func() error { return keys.VisitKeys(visit) }); err != nil {
		return err
	}
	summary, err := n.GetReplica(ctx, groupID)
	if err == nil && summary.ReplicaId != keys.ReplicaID {
		return api.Refusedf(api.Code_CODE_REPLICA_NOT_FOUND, "replica %d of group %d on %s was removed", keys.ReplicaID, groupID, n.config.Address)
	}
	return err
}

// buildKeyIndex indexes the keys that an older binary wrote. It pauses while the disk is short of space.
func (n *Node) buildKeyIndex() {
	commit := func(write *logstore.Write) error {
		for n.files.GetSpaceLevel() >= disk.SpaceWritesRefused {
			if !wakeup.Sleep(n.ctx, time.Second) {
				return n.ctx.Err()
			}
		}
		return n.writer.Commit(n.ctx, write)
	}
	err := n.store.BuildKeyIndex(commit)
	if err == nil {
		err = n.store.BuildImportIndex(commit)
	}
	if err != nil {
		n.fail(err)
	}
}

// maxKeyReadCount bounds the threads that wait for the disk in key lookups. They bypass
// the disk scheduler, because they are small and a small write waits for each.
const maxKeyReadCount = 32

func (h workerHost) ReadKeys(read *replica.KeyRead) {
	n := h.node
	n.background.Go(func() {
		if n.keyReads.Acquire(n.ctx, 1) != nil {
			return // The node has stopped.
		}
		read.Read()
		n.keyReads.Release(1)
		h.post(task{run: func(set *replica.Set) { set.FinishKeyRead(read) }})
		if n.store.ClaimKeyFilterBuild() {
			if err := n.store.BuildKeyFilter(n.ctx); err != nil && n.ctx.Err() == nil {
				n.logger.Warn("could not build the filter of idempotency keys", "error", err)
			}
		}
	})
}
