package node

import (
	"sync/atomic"

	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/scheduler"
)

// This file reads the entries that lagging followers need, beside the workers.

func (h workerHost) ReadPiece(piece *replica.Piece) {
	registry := &h.node.registry
	registry.mutex.RLock()
	storeCount := len(registry.memberCounts)
	registry.mutex.RUnlock()
	h.node.catchUp.addPiece(piece, storeCount)
}

func (h workerHost) ReleasePiece(piece *replica.Piece) { h.node.catchUp.releasePiece(piece) }

// startPieceRead runs on a worker, which keeps n.background from having ended.
func (n *Node) startPieceRead(read *pieceRead) {
	n.background.Go(func() {
		if n.readPieces(read) != nil {
			return // The node has stopped.
		}
		var unsentCount atomic.Int64
		unsentCount.Store(int64(len(read.sizesBytes)))
		for _, piece := range read.pieces[:len(read.sizesBytes)] {
			n.workers.getWorker(piece.GroupID).post(task{run: func(set *replica.Set) {
				set.SendPiece(piece)
				if unsentCount.Add(-1) == 0 {
					n.catchUp.finishRead(read)
				}
			}})
		}
	})
}

// readPieces stops after replica.PieceBytes, because the estimates may be far too low (I8).
func (n *Node) readPieces(read *pieceRead) error {
	first, class := read.pieces[0], scheduler.ClassCatchUp
	if first.IsUrgent {
		class = scheduler.ClassQuorum
	}
	var totalBytes int64
	err := n.files.ScheduleRead(n.ctx, class, read.diskBytes, func() error {
		for _, piece := range read.pieces {
			sizeBytes := piece.Read(n.store)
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
	return n.transport.WaitToSend(n.ctx, first.StoreID, class, int(totalBytes))
}
