package node

import (
	"sync/atomic"

	"github.com/milvale/sidelog/internal/peer/transport"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/storage/logstore"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

// This file reads the entries that lagging followers need, beside the workers.

func (h workerHost) ReadPiece(piece *replica.Piece) {
	h.node.catchUp.addPiece(piece, h.node.countStores())
}

func (h workerHost) ReleasePiece(piece *replica.Piece) { h.node.catchUp.releasePiece(piece) }

// pieceReader reads the pieces that budget admits, and hands them to their workers.
type pieceReader struct {
	*lifecycle
	store     *logstore.Store
	files     *sidestore.Store
	transport *transport.Transport
	workers   workerList
	budget    *catchUpBudget
}

// startPieceRead runs on a worker, which keeps r.background from having ended.
func (r *pieceReader) startPieceRead(read *pieceRead) {
	r.background.Go(func() {
		if r.readPieces(read) != nil {
			return // The node has stopped.
		}
		var unsentCount atomic.Int64
		unsentCount.Store(int64(len(read.sizesBytes)))
		for _, piece := range read.pieces[:len(read.sizesBytes)] {
			r.workers.getWorker(piece.GroupID).post(task{run: func(set *replica.Set) {
				set.SendPiece(piece)
				if unsentCount.Add(-1) == 0 {
					r.budget.finishRead(read)
				}
			}})
		}
	})
}

// readPieces stops after replica.PieceBytes, because the estimates may be far too low (I8).
func (r *pieceReader) readPieces(read *pieceRead) error {
	first, class := read.pieces[0], scheduler.ClassCatchUp
	if first.IsUrgent {
		class = scheduler.ClassQuorum
	}
	var totalBytes int64
	err := r.files.ScheduleRead(r.ctx, class, read.diskBytes, func() error {
		for _, piece := range read.pieces {
			sizeBytes := piece.Read(r.store)
			read.sizesBytes = append(read.sizesBytes, sizeBytes)
			if totalBytes += sizeBytes; totalBytes >= replica.PieceBytes {
				break
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return r.transport.WaitToSend(r.ctx, first.StoreID, class, int(totalBytes))
}
