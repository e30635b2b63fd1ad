package node

import (
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/sidestore"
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
func (n *Node) startPieceRead(piece *replica.Piece) {
	n.background.Go(func() {
		sizeBytes, err := n.readPiece(piece)
		if err != nil {
			return // The node has stopped.
		}
		n.getWorker(piece.GroupID).post(task{run: func(set *replica.Set) {
			set.SendPiece(piece)
			n.catchUp.finishRead(piece, sizeBytes)
		}})
	})
}

func (n *Node) readPiece(piece *replica.Piece) (sizeBytes int64, err error) {
	priority := sidestore.PriorityBackground
	if piece.IsUrgent {
		priority = sidestore.PriorityUrgent
	}
	err = n.files.ScheduleRead(n.ctx, priority, piece.EstimatedBytes, func() error {
		sizeBytes = piece.Read(n.store)
		return nil
	})
	if err != nil {
		return 0, err
	}
	return sizeBytes, n.transport.WaitToSend(n.ctx, piece.StoreID, int(sizeBytes))
}
