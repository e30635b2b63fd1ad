package node

import (
	"context"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
)

// This file moves the pieces of snapshots between the workers and the bulk
// connections. Reading, encoding and decoding them happens beside the workers.

func (h workerHost) FetchSnapshot(fetch *replica.SnapshotFetch) {
	n := h.node
	n.background.Go(func() {
		ctx, cancel := n.bindContext(fetch.Context)
		defer cancel()
		err := n.transfer.FetchSnapshot(ctx, fetch.StoreID, fetch.Request, fetch.IsUrgent, fetch.HasFallback(), func(piece *pb.SnapshotPiece) error {
			// The last piece ends ctx, but the fetch must keep its turn until that piece is durable (I8).
			_, err := callWorker(n.ctx, h.worker, func(set *replica.Set, done func(struct{}, *api.Error)) {
				set.StoreSnapshotPiece(fetch, piece, func(err error) { done(struct{}{}, api.AsError(err)) })
			})
			return err
		})
		if err != nil {
			n.config.Logger.Debug("snapshot fetch failed", "group_id", fetch.Request.GroupId, "error", err)
			h.post(task{run: func(set *replica.Set) { set.FailSnapshotFetch(fetch) }})
		}
	})
}

// sendSnapshot implements transfer.SnapshotSender.
func (n *Node) sendSnapshot(ctx context.Context, request *pb.SnapshotRequest, send func(*pb.SnapshotPiece) error) error {
	w := n.workers.getWorker(request.GroupId)
	source, err := callWorker(ctx, w, func(set *replica.Set, done func(*replica.SnapshotSource, *api.Error)) {
		set.OpenSnapshot(request, done)
	})
	for piece := new(pb.SnapshotPiece); err == nil && piece.State == nil; {
		err = n.reader.readStore(func() (err error) {
			piece, err = source.ReadPiece()
			return err
		})
		if err == nil {
			_, err = callWorker(ctx, w, func(set *replica.Set, done func(struct{}, *api.Error)) {
				done(struct{}{}, set.CheckSnapshotSender(request))
			})
		}
		if err == nil {
			err = send(piece)
		}
	}
	return err
}
