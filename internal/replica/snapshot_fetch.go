package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/disk"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// A receiver that lacks part of a streamed snapshot holds the message back, and
// fetches the sender's current state with the keys that it lacks. Any state from
// the snapshot's index on will do. The message then goes to Raft with that state,
// which is no different from a delayed message, and one write installs it.
//
// The leader repeats its snapshot until then. Each repetition replaces the held
// message, so the installed snapshot is recent, and restarts a fetch that has
// failed. Staged keys outlive the fetch, so every round has less to transfer.
//
// Every member has such a state, so a fetch that fails goes on with the next
// one. A new term ends the fetch, whose source may be the reason for that term.

const (
	// stagedLogTicks is how long the keys of a replica that does not exist yet outlive their last piece.
	stagedLogTicks = 600
	// maxReserveKeyCount is the most keys that a full store fetches for a snapshot that frees nothing and that no quorum needs.
	maxReserveKeyCount = 1024
	// storedKeyBytes estimates the space of one key: two rows each in a segment, in Pebble's WAL and in a table.
	storedKeyBytes = 512
)

var errFetchEnded = errors.New("the snapshot fetch has ended")

// SnapshotFetch asks a store for the pieces of a snapshot.
type SnapshotFetch struct {
	// Context ends when the Set no longer needs the pieces.
	Context context.Context
	StoreID uint64
	Request *pb.SnapshotRequest
	// IsUrgent means that a quorum may be waiting for the snapshot.
	IsUrgent bool

	cancel context.CancelFunc
	held   heldSnapshot
	// fallbacks are the sources to try after this one. The slice is immutable.
	fallbacks []member
	// producers collects the parts of the state's table.
	producers []*pb.ProducerState
}

// HasFallback reports whether another source will be asked if this fetch fails.
func (f *SnapshotFetch) HasFallback() bool { return len(f.fallbacks) > 0 }

// heldSnapshot is a KindSnapshot without its state.
type heldSnapshot struct {
	fromStore          uint64
	envelope           Envelope
	base               *pb.Position
	group, latestGroup *pb.Descriptor
	// chargedSequence is the last key that the fetch has charged to the quorum reserve, or 0.
	chargedSequence uint64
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
	if snapshot.State != nil && snapshot.State.KeyCount <= storedSequence {
		return true
	}
	chargedSequence, hasRoom := s.reserveSnapshotKeys(envelope, snapshot, storedSequence)
	if !hasRoom {
		s.endSnapshotFetch(envelope.GroupID)
		return false
	}
	held := heldSnapshot{fromStore: fromStore, envelope: *envelope, base: snapshot.Base, group: snapshot.Group, latestGroup: snapshot.LatestGroup}
	held.chargedSequence = chargedSequence
	held.envelope.Snapshot, held.envelope.Context = nil, nil // They would keep their whole frame in memory.
	switch fetch := s.snapshotFetches[envelope.GroupID]; {
	case fetch == nil || held.compareEpoch(&fetch.held) > 0:
		s.startSnapshotFetch(held, s.listSnapshotSources(&held))
	case held.compareEpoch(&fetch.held) == 0:
		if fetch.held = held; !fetch.IsUrgent && s.isSnapshotUrgent(&held) {
			s.startSnapshotFetch(held, s.listSnapshotSources(&held))
		}
	default:
		fetch.held.chargedSequence = chargedSequence
	}
	return false
}

// reserveSnapshotKeys reports whether this store has room for the keys after storedSequence.
// If a quorum needs an exhausted store, each fetch charges them to the quorum reserve once.
func (s *Set) reserveSnapshotKeys(envelope *Envelope, snapshot *pb.Snapshot, storedSequence uint64) (chargedSequence uint64, hasRoom bool) {
	if fetch := s.snapshotFetches[envelope.GroupID]; fetch != nil {
		chargedSequence = fetch.held.chargedSequence
	}
	keyCount := max(snapshot.State.GetKeyCount(), snapshot.KeyCount)
	if keyCount <= max(chargedSequence, storedSequence+s.countKeysForFullStore(envelope.GroupID)) || s.Host.GetStore(s.StoreID).Space < disk.SpaceExhausted {
		return chargedSequence, true
	}
	r := s.replicas[envelope.GroupID]
	if r == nil {
		return 0, false
	}
	r.gate.uncommitted.observeIndex(snapshot.UncommittedIndex, envelope.Term, s.tickCount)
	account, sizeBytes := r.log.GetSpaceAccount(), int64(keyCount-max(chargedSequence, storedSequence))*storedKeyBytes
	if !r.isNeededByQuorum() || !account.HasQuorumReserve(sizeBytes, 0) {
		return 0, false
	}
	account.ChargeQuorumReserve(sizeBytes)
	return keyCount, true
}

func (s *Set) isSnapshotUrgent(held *heldSnapshot) bool {
	return s.mayQuorumNeedStore(cmp.Or(held.latestGroup, held.group))
}

// compareEpoch orders messages by their receiving replica, and then by term.
func (h *heldSnapshot) compareEpoch(other *heldSnapshot) int {
	return cmp.Or(cmp.Compare(h.envelope.To, other.envelope.To), cmp.Compare(h.envelope.Term, other.envelope.Term))
}

// countKeysForFullStore returns how many keys a full store fetches. Heartbeats truncate
// its applied entries, but only the snapshot frees the others, whose space then holds further keys (I15).
func (s *Set) countKeysForFullStore(groupID uint64) uint64 {
	r := s.replicas[groupID]
	if r == nil {
		return maxReserveKeyCount
	}
	unapplied := r.log.GetLast().GetSizeSince(r.applied)
	return maxReserveKeyCount + (unapplied.InlineBytes+unapplied.SideBytes)/storedKeyBytes
}

// listSnapshotSources returns the sender, the other live members, and the sender
// again, because the host uses a short timeout for every source but the last.
func (s *Set) listSnapshotSources(held *heldSnapshot) []member {
	sources := []member{{replicaID: held.envelope.From, storeID: held.fromStore}}
	for _, other := range cmp.Or(held.latestGroup, held.group).Members {
		if other.StoreId != held.fromStore && other.StoreId != s.StoreID && s.Host.GetStore(other.StoreId).Live {
			sources = append(sources, member{replicaID: other.ReplicaId, storeID: other.StoreId})
		}
	}
	return slices.Compact(append(sources, sources[0]))
}

func (s *Set) startSnapshotFetch(held heldSnapshot, sources []member) {
	groupID, replicaID := held.envelope.GroupID, held.envelope.To
	// A fetch restarts when it becomes urgent. It stays urgent, so that a flapping peer does not restart it again.
	previous := s.snapshotFetches[groupID]
	if previous != nil {
		previous.cancel() // held carries its charge.
	}
	request := &pb.SnapshotRequest{GroupId: groupID, ReplicaId: sources[0].replicaID, AfterSequence: s.getStoredSequence(groupID, replicaID)}
	fetch := &SnapshotFetch{StoreID: sources[0].storeID, Request: request, held: held, fallbacks: sources[1:]}
	fetch.IsUrgent = (previous != nil && previous.IsUrgent) || s.isSnapshotUrgent(&held)
	fetch.Context, fetch.cancel = context.WithCancel(context.Background())
	s.snapshotFetches[groupID] = fetch
	s.Host.FetchSnapshot(fetch)
}

// endSnapshotFetch refunds the keys that the fetch has charged and not stored, because the next one charges them again.
func (s *Set) endSnapshotFetch(groupID uint64) {
	fetch := s.snapshotFetches[groupID]
	if fetch == nil {
		return
	}
	fetch.cancel()
	delete(s.snapshotFetches, groupID)
	if r, chargedSequence := s.replicas[groupID], fetch.held.chargedSequence; r != nil && chargedSequence != 0 {
		keyCount := chargedSequence - min(chargedSequence, s.getStoredSequence(groupID, r.id))
		r.log.GetSpaceAccount().ChargeQuorumReserve(-int64(keyCount) * storedKeyBytes)
	}
}

// endObsoleteSnapshotFetch ends a fetch whose message Raft would reject for its term.
func (r *replica) endObsoleteSnapshotFetch() {
	if fetch := r.set.snapshotFetches[r.log.GroupID()]; fetch != nil && fetch.held.envelope.Term < r.raft.GetTerm() {
		r.set.endSnapshotFetch(r.log.GroupID())
	}
}

// FailSnapshotFetch reports that no further piece will come from the fetch's source.
func (s *Set) FailSnapshotFetch(fetch *SnapshotFetch) {
	switch {
	case s.snapshotFetches[fetch.Request.GroupId] != fetch:
	case fetch.HasFallback():
		s.startSnapshotFetch(fetch.held, fetch.fallbacks)
	default:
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
		s.finishSnapshotFetch(fetch, piece.State)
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
func (s *Set) finishSnapshotFetch(fetch *SnapshotFetch, state *pb.GroupState) {
	held := fetch.held
	if state.Index < held.base.Index {
		if fetch.StoreID == held.fromStore {
			s.startSnapshotFetch(held, s.listSnapshotSources(&held)) // It has a later state by now.
		} else {
			s.FailSnapshotFetch(fetch)
		}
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

// expireStagedLogs deletes the keys of replicas that their leaders have abandoned.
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
