package simulation

import (
	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
)

// This file stands in for the snapshot streams of the transfer and node packages.

// snapshotStream is one fetch. It ends with either of its two processes.
type snapshotStream struct {
	receiver, sender *node
	senderBootID     uint64
	fetch            *replica.SnapshotFetch
	source           *replica.SnapshotSource
	// pending holds the parts of the last piece that are not delivered yet.
	pending   []*pb.SnapshotPiece
	producers []*pb.ProducerState
}

func (n *node) FetchSnapshot(fetch *replica.SnapshotFetch) {
	n.snapshotFetch = fetch
	s := &snapshotStream{receiver: n, sender: n.c.getNode(fetch.StoreID), fetch: fetch}
	if s.sender.isUp() {
		s.senderBootID = s.sender.bootID
	}
	var opened answer[*replica.SnapshotSource]
	s.scheduleStep(func() {
		call(s.sender, func(done func(*replica.SnapshotSource, *api.Error)) { s.sender.set.OpenSnapshot(fetch.Request, done) }, opened.set)
		s.waitForSource(&opened)
	})
}

// scheduleStep runs step after a network delay, unless the stream has failed by then.
func (s *snapshotStream) scheduleStep(step func()) {
	n := s.receiver
	n.schedule(n.c.drawDelay(4*n.c.network.maxDelay), func() {
		switch {
		case s.fetch.Context.Err() != nil || !n.c.areConnected(n, s.sender) || s.sender.bootID != s.senderBootID:
			s.fail()
		case n.areFetchesSuspended:
			n.schedule(replica.TickInterval, func() { s.scheduleStep(step) })
		default:
			step()
		}
	})
}

func (s *snapshotStream) fail() {
	n := s.receiver
	n.c.record("snapshot fetch failed", "store %d, group %d", n.id, s.fetch.Request.GroupId)
	n.post(func() { n.set.FailSnapshotFetch(s.fetch) })
}

func (s *snapshotStream) waitForSource(opened *answer[*replica.SnapshotSource]) {
	s.scheduleStep(func() {
		switch {
		case !opened.isSet:
			s.waitForSource(opened)
		case opened.err != nil:
			s.fail()
		default:
			s.source = opened.value
			s.deliverPiece()
		}
	})
}

func (s *snapshotStream) deliverPiece() {
	n, g := s.receiver, s.receiver.c.getGroup(s.fetch.Request.GroupId)
	if len(s.pending) == 0 {
		piece, err := s.source.ReadPiece()
		n.c.checkNoError(err, "read snapshot piece")
		if s.sender.getSummary(g).GetReplicaId() != s.fetch.Request.ReplicaId {
			s.fail()
			return
		}
		s.pending = splitPiece(piece)
	}
	piece := s.pending[0].CloneVT()
	s.pending, s.producers = s.pending[1:], append(s.producers, s.pending[0].Producers...)
	n.c.record("snapshot piece", "store %d, group %d, keys (%d, %d]", n.id, g.id, piece.AfterSequence, piece.ThroughSequence)
	n.c.counts["snapshot key"] += len(piece.Keys)
	isLast := piece.State != nil
	if isLast {
		state := piece.State.CloneVT()
		state.Producers = s.producers
		g.checkEqualState(state)
		g.snapshotIndexes[n.id] = max(g.snapshotIndexes[n.id], state.Index)
	}
	n.post(func() {
		n.set.StoreSnapshotPiece(s.fetch, piece, func(err error) {
			if err == nil && !isLast {
				s.scheduleStep(s.deliverPiece)
			}
		})
	})
}

// splitPiece gives each key a piece of its own, so that faults interrupt the short streams of a simulation.
func splitPiece(piece *pb.SnapshotPiece) (parts []*pb.SnapshotPiece) {
	for _, record := range piece.Keys {
		parts = append(parts, &pb.SnapshotPiece{Keys: []*pb.KeyRecord{record}, AfterSequence: piece.AfterSequence, ThroughSequence: record.Result.Sequence})
		piece.AfterSequence = record.Result.Sequence
	}
	piece.Keys = nil
	return append(parts, piece)
}
