package simulation

import (
	"context"
	"slices"
	"time"

	"github.com/milvale/sidelog/internal/replica"
)

// This file stands in for the reads that the node package runs beside its workers.

// maxHeldPieceCount is so small that a piece which is never released stops all catch-up.
const maxHeldPieceCount = 2

// pieceState holds the pieces that a process has not released.
type pieceState struct {
	queued, started []*replica.Piece
	// areSuspended delays every read, and areResultsSuspended every Set.SendPiece.
	areSuspended, areResultsSuspended bool
}

func (n *node) ReadKeys(read *replica.KeyRead) {
	n.scheduleReadStep(&n.pieces.areSuspended, func() {
		read.Read()
		if !n.hasKeyFilter {
			n.hasKeyFilter = n.store.BuildKeyFilter(context.Background()) == nil
		}
		n.c.record("key read", "store %d, group %d", n.id, read.GroupID)
		n.scheduleReadStep(&n.pieces.areResultsSuspended, func() { n.post(func() { n.set.FinishKeyRead(read) }) })
	})
}

func (n *node) ReadPiece(piece *replica.Piece) {
	n.pieces.queued = append(n.pieces.queued, piece)
	n.startPieceReads()
}

func (n *node) ReleasePiece(piece *replica.Piece) {
	p := &n.pieces
	n.c.check(slices.Contains(p.queued, piece) || slices.Contains(p.started, piece), "one release per piece", "store %d, group %d", n.id, piece.GroupID)
	isReleased := func(other *replica.Piece) bool { return other == piece }
	p.queued, p.started = slices.DeleteFunc(p.queued, isReleased), slices.DeleteFunc(p.started, isReleased)
	n.startPieceReads()
}

// startPieceReads delays a read and its result apart, so that anything can happen before and between them.
func (n *node) startPieceReads() {
	for p := &n.pieces; len(p.queued) > 0 && len(p.started) < maxHeldPieceCount; {
		piece := p.queued[0]
		p.queued, p.started = p.queued[1:], append(p.started, piece)
		n.scheduleReadStep(&p.areSuspended, func() {
			sizeBytes := piece.Read(n.store)
			n.c.record("piece", "store %d to %d, group %d, %d bytes", n.id, piece.StoreID, piece.GroupID, sizeBytes)
			if sizeBytes == 0 {
				n.c.counts["missing piece"]++
			}
			n.scheduleReadStep(&p.areResultsSuspended, func() { n.post(func() { n.sendPiece(piece) }) })
		})
	}
}

func (n *node) scheduleReadStep(isSuspended *bool, step func()) {
	n.schedule(n.c.drawDelay(max(n.maxCommitDelay, time.Millisecond)), func() {
		if *isSuspended {
			n.schedule(replica.TickInterval, func() { n.scheduleReadStep(isSuspended, step) })
		} else {
			step()
		}
	})
}

func (n *node) sendPiece(piece *replica.Piece) {
	if !slices.Contains(n.pieces.started, piece) {
		n.c.counts["released piece"]++
	}
	n.set.SendPiece(piece)
}
