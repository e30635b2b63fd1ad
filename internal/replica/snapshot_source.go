package replica

import (
	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// maxPieceBytes is the size at which a piece ends. It bounds a receiver's work in one turn and in one write.
const maxPieceBytes = 128 << 10

// SnapshotSource cuts one state of a replica, and the keys of that state which
// a receiver lacks, into pieces. Any one goroutine may use it.
type SnapshotSource struct {
	store   *logstore.Store
	groupID uint64
	// state loses its producers as they are sent.
	state        *pb.GroupState
	sentSequence uint64
}

// OpenSnapshot passes done a source for the replica's current state, once that state's keys are in the log store.
func (s *Set) OpenSnapshot(request *pb.SnapshotRequest, done func(*SnapshotSource, *api.Error)) {
	r, err := s.findSnapshotSender(request)
	if err != nil {
		done(nil, err)
		return
	}
	source := &SnapshotSource{store: s.Store, groupID: request.GroupId, state: r.state.toProto(), sentSequence: request.AfterSequence}
	r.waitForWrites(func() { done(source, nil) })
}

// CheckSnapshotSender fails if the replica that request names was removed. A
// piece may be sent only after this check, because deleted keys look like pruned ones.
func (s *Set) CheckSnapshotSender(request *pb.SnapshotRequest) *api.Error {
	_, err := s.findSnapshotSender(request)
	return err
}

func (s *Set) findSnapshotSender(request *pb.SnapshotRequest) (*replica, *api.Error) {
	r, err := s.findReplica(Target{GroupID: request.GroupId})
	if err == nil && r.id != request.ReplicaId {
		return nil, api.Refusedf(api.Code_CODE_REPLICA_NOT_FOUND, "node %s has replica %d of group %s, not replica %d", s.getOwnAddress(), r.id, r.getTarget(), request.ReplicaId)
	}
	return r, err
}

// waitForWrites calls done once the log's changes so far are durable.
func (r *replica) waitForWrites(done func()) {
	if r.raft.SubmitWrite(); r.raft.HasPendingWrites() {
		r.set.submit(logstore.NewBarrier(r.log.GroupID()), writeCallback(done))
	} else {
		done()
	}
}

// ReadPiece returns the next piece: keys first, then producers, and the rest of the state in the last one.
func (s *SnapshotSource) ReadPiece() (*pb.SnapshotPiece, error) {
	piece := &pb.SnapshotPiece{AfterSequence: s.sentSequence, ThroughSequence: max(s.sentSequence, s.state.KeyCount)}
	sizeBytes := 0
	err := s.store.VisitKeys(s.groupID, s.sentSequence, s.state.KeyCount, func(record *pb.KeyRecord) bool {
		piece.Keys = append(piece.Keys, record)
		if sizeBytes += record.SizeVT(); sizeBytes >= maxPieceBytes {
			piece.ThroughSequence = record.Result.GetSequence()
		}
		return sizeBytes < maxPieceBytes
	})
	s.sentSequence = piece.ThroughSequence
	for sizeBytes < maxPieceBytes && len(s.state.Producers) > 0 {
		producer := s.state.Producers[0]
		piece.Producers, s.state.Producers = append(piece.Producers, producer), s.state.Producers[1:]
		sizeBytes += producer.SizeVT()
	}
	if sizeBytes < maxPieceBytes {
		piece.State = s.state
	}
	return piece, err
}
