package replica

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/milvale/sidelog/internal/logstore"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/sidestore"
)

// A receiver that lacks part of a streamed snapshot holds the message back, and
// fetches the sender's current state with the keys that it lacks. Any state from
// the snapshot's index on will do. The message then goes to Raft with that state,
// which is no different from a delayed message, and one write installs it.
//
// The leader repeats its snapshot until then. Each repetition replaces the held
// message, so the installed snapshot is recent, and restarts a fetch that has
// failed. Staged keys outlive the fetch, so every round has less to transfer.

const (
	// stagedLogTicks is how long the keys of a replica that does not exist yet outlive their last piece.
	stagedLogTicks = 600
	// maxReserveKeyCount is the most keys that a full store fetches for one snapshot.
	maxReserveKeyCount = 1024
)

var errFetchEnded = errors.New("the snapshot fetch has ended")

// SnapshotFetch asks a store for the pieces of a snapshot.
type SnapshotFetch struct {
	// Context ends when the Set no longer needs the pieces.
	Context context.Context
	StoreID uint64
	Request *pb.SnapshotRequest

	cancel context.CancelFunc
	held   heldSnapshot
	// producers collects the parts of the state's table.
	producers []*pb.ProducerState
}

// heldSnapshot is a KindSnapshot without its state.
type heldSnapshot struct {
	fromStore          uint64
	envelope           Envelope
	base               *pb.Position
	group, latestGroup *pb.Descriptor
}

// stagedLog holds the keys of a replica that does not exist yet.
type stagedLog struct {
	*logstore.Log
	expirationTick uint64
}

// getStoredSequence returns the sequence through which this store has the keys for a replica.
func (s *Set) getStoredSequence(groupID, replicaID uint64) uint64 {
	if r := s.replicas[groupID]; r != nil {
		return max(r.state.KeyCount, r.log.GetStagedSequence())
	}
	if staged := s.stagedLogs[groupID]; staged != nil && staged.ReplicaID() == replicaID {
		return staged.GetStagedSequence()
	}
	return 0
}

// admitSnapshot reports whether this store has every part of the snapshot. If not, it fetches the rest.
func (s *Set) admitSnapshot(fromStore uint64, envelope *Envelope, snapshot *pb.Snapshot) bool {
	storedSequence := s.getStoredSequence(envelope.GroupID, envelope.To)
	if !snapshot.Streamed || (snapshot.State != nil && snapshot.State.KeyCount <= storedSequence) {
		return true
	}
	if snapshot.State.GetKeyCount() > storedSequence+maxReserveKeyCount && s.Host.GetStore(s.StoreID).Space >= sidestore.SpaceExhausted {
		s.endSnapshotFetch(envelope.GroupID)
		return false
	}
	held := heldSnapshot{fromStore: fromStore, envelope: *envelope, base: snapshot.Base, group: snapshot.Group, latestGroup: snapshot.LatestGroup}
	held.envelope.Snapshot, held.envelope.Context = nil, nil // They would keep their whole frame in memory.
	switch fetch := s.snapshotFetches[envelope.GroupID]; {
	case fetch == nil || fetch.held.envelope.To < envelope.To:
		s.startSnapshotFetch(held)
	case fetch.held.envelope.To == envelope.To && fetch.held.envelope.Term <= envelope.Term:
		fetch.held = held
	}
	return false
}

func (s *Set) startSnapshotFetch(held heldSnapshot) {
	groupID, replicaID := held.envelope.GroupID, held.envelope.To
	s.endSnapshotFetch(groupID)
	request := &pb.SnapshotRequest{GroupId: groupID, ReplicaId: held.envelope.From, AfterSequence: s.getStoredSequence(groupID, replicaID)}
	fetch := &SnapshotFetch{StoreID: held.fromStore, Request: request, held: held}
	fetch.Context, fetch.cancel = context.WithCancel(context.Background())
	s.snapshotFetches[groupID] = fetch
	s.Host.FetchSnapshot(fetch)
}

func (s *Set) endSnapshotFetch(groupID uint64) {
	if fetch := s.snapshotFetches[groupID]; fetch != nil {
		fetch.cancel()
		delete(s.snapshotFetches, groupID)
	}
}

// FailSnapshotFetch reports that no further piece will come.
func (s *Set) FailSnapshotFetch(fetch *SnapshotFetch) {
	if s.snapshotFetches[fetch.Request.GroupId] == fetch {
		s.endSnapshotFetch(fetch.Request.GroupId)
	}
}

// StoreSnapshotPiece takes the next piece of a fetch, and calls done once its
// keys are durable (I8). The last piece ends the fetch, and so does an error.
func (s *Set) StoreSnapshotPiece(fetch *SnapshotFetch, piece *pb.SnapshotPiece, done func(error)) {
	groupID, replicaID := fetch.Request.GroupId, fetch.held.envelope.To
	storedSequence := s.getStoredSequence(groupID, replicaID)
	if err := s.checkPiece(fetch, piece, storedSequence); err != nil {
		s.FailSnapshotFetch(fetch)
		done(err)
		return
	}
	if piece.ThroughSequence > storedSequence {
		s.stageKeys(groupID, replicaID, listKeysAfter(piece.Keys, storedSequence), piece.ThroughSequence)
	}
	fetch.producers = append(fetch.producers, piece.Producers...)
	if piece.State != nil {
		piece.State.Producers = fetch.producers
		s.finishSnapshotFetch(fetch.held, piece.State)
	}
	s.submit(logstore.NewBarrier(groupID), writeCallback(func() { done(nil) }))
}

func (s *Set) checkPiece(fetch *SnapshotFetch, piece *pb.SnapshotPiece, storedSequence uint64) error {
	switch {
	case s.snapshotFetches[fetch.Request.GroupId] != fetch:
		return errFetchEnded
	case piece.AfterSequence > storedSequence:
		return fmt.Errorf("the piece starts after key %d, but the stored keys end at %d", piece.AfterSequence, storedSequence)
	case piece.State.GetKeyCount() > piece.ThroughSequence || hasMalformedKey(piece.Keys):
		return fmt.Errorf("the piece with keys (%d, %d] is malformed", piece.AfterSequence, piece.ThroughSequence)
	case len(fetch.producers)+len(piece.Producers) > maxProducerCount:
		return fmt.Errorf("the state has more than %d producers", maxProducerCount)
	}
	return nil
}

func (s *Set) stageKeys(groupID, replicaID uint64, records []*pb.KeyRecord, throughSequence uint64) {
	if r := s.replicas[groupID]; r != nil {
		r.log.StageKeys(records, throughSequence)
		r.raft.SubmitWrite()
		return
	}
	log := s.takeStagedLog(groupID, replicaID)
	s.stagedLogs[groupID] = &stagedLog{Log: log, expirationTick: s.tickCount + stagedLogTicks}
	log.StageKeys(records, throughSequence)
	s.submit(log.TakeWrite(), writeCallback(func() {}))
}

// finishSnapshotFetch delivers the held message with state, unless that is older than the message.
func (s *Set) finishSnapshotFetch(held heldSnapshot, state *pb.GroupState) {
	if state.Index < held.base.Index {
		s.startSnapshotFetch(held)
		return
	}
	s.endSnapshotFetch(held.envelope.GroupID)
	held.envelope.Snapshot = encodeSnapshot(&pb.Snapshot{Base: held.base, Group: held.group, LatestGroup: held.latestGroup, State: state, Streamed: true})
	s.Receive(held.fromStore, &held.envelope)
}

// takeStagedLog returns the log for a new replica, with the keys that were staged for it.
func (s *Set) takeStagedLog(groupID, replicaID uint64) *logstore.Log {
	s.dropIncomingSnapshot(groupID, replicaID-1)
	if staged := s.stagedLogs[groupID]; staged != nil && staged.ReplicaID() == replicaID {
		delete(s.stagedLogs, groupID)
		return staged.Log
	}
	s.dropStagedLog(groupID)
	return s.Store.NewLog(groupID, replicaID)
}

func (s *Set) dropStagedLog(groupID uint64) {
	if s.stagedLogs[groupID] != nil {
		delete(s.stagedLogs, groupID)
		s.submit(logstore.NewKeyDeletion(groupID), writeCallback(func() {}))
	}
}

// dropIncomingSnapshot ends the fetch and deletes the staged keys of the group's replicas through replicaID.
func (s *Set) dropIncomingSnapshot(groupID, replicaID uint64) {
	if fetch := s.snapshotFetches[groupID]; fetch != nil && fetch.held.envelope.To <= replicaID {
		s.endSnapshotFetch(groupID)
	}
	if staged := s.stagedLogs[groupID]; staged != nil && staged.ReplicaID() <= replicaID {
		s.dropStagedLog(groupID)
	}
}

// expireStagedLogs deletes the keys of replicas that their leaders have given up.
// Placement removes only the replicas that exist.
func (s *Set) expireStagedLogs() {
	if len(s.stagedLogs) == 0 {
		return
	}
	for _, groupID := range slices.Sorted(maps.Keys(s.stagedLogs)) {
		if s.tickCount >= s.stagedLogs[groupID].expirationTick && s.snapshotFetches[groupID] == nil {
			s.dropStagedLog(groupID)
		}
	}
}
