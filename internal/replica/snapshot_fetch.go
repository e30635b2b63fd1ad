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

// snapshotTable holds the snapshots that a Set is receiving. Both maps are keyed by group ID.
type snapshotTable struct {
	set             *Set
	snapshotFetches map[uint64]*SnapshotFetch
	stagedLogs      map[uint64]*stagedLog
}

// getStoredSequence returns the sequence through which this store has the keys for a replica.
func (t *snapshotTable) getStoredSequence(groupID, replicaID uint64) uint64 {
	if r := t.set.replicas[groupID]; r != nil {
		return max(r.state.KeyCount, r.log.GetStagedSequence())
	}
	if staged := t.stagedLogs[groupID]; staged != nil && staged.ReplicaID() == replicaID {
		return staged.GetStagedSequence()
	}
	return 0
}

// admitSnapshot reports whether this store has every part of the snapshot. If not, it fetches the rest.
func (t *snapshotTable) admitSnapshot(fromStore uint64, envelope *Envelope, snapshot *pb.Snapshot) bool {
	storedSequence := t.getStoredSequence(envelope.GroupID, envelope.To)
	if snapshot.State != nil && snapshot.State.KeyCount <= storedSequence {
		return true
	}
	chargedSequence, hasRoom := t.reserveSnapshotKeys(envelope, snapshot, storedSequence)
	if !hasRoom {
		t.endSnapshotFetch(envelope.GroupID)
		return false
	}
	held := heldSnapshot{fromStore: fromStore, envelope: *envelope, base: snapshot.Base, group: snapshot.Group, latestGroup: snapshot.LatestGroup}
	held.chargedSequence = chargedSequence
	held.envelope.Snapshot, held.envelope.Context = nil, nil // They would keep their whole frame in memory.
	switch fetch := t.snapshotFetches[envelope.GroupID]; {
	case fetch == nil || held.compareEpoch(&fetch.held) > 0:
		t.startSnapshotFetch(held, t.listSnapshotSources(&held))
	case held.compareEpoch(&fetch.held) == 0:
		if fetch.held = held; !fetch.IsUrgent && t.isSnapshotUrgent(&held) {
			t.startSnapshotFetch(held, t.listSnapshotSources(&held))
		}
	default:
		fetch.held.chargedSequence = chargedSequence
	}
	return false
}

// reserveSnapshotKeys reports whether this store has room for the keys after storedSequence.
// If a quorum needs an exhausted store, each fetch charges them to the quorum reserve once.
func (t *snapshotTable) reserveSnapshotKeys(envelope *Envelope, snapshot *pb.Snapshot, storedSequence uint64) (chargedSequence uint64, hasRoom bool) {
	if fetch := t.snapshotFetches[envelope.GroupID]; fetch != nil {
		chargedSequence = fetch.held.chargedSequence
	}
	keyCount := max(snapshot.State.GetKeyCount(), snapshot.KeyCount)
	if keyCount <= max(chargedSequence, storedSequence+t.countKeysForFullStore(envelope.GroupID)) || t.set.Host.GetStore(t.set.StoreID).Space < disk.SpaceExhausted {
		return chargedSequence, true
	}
	r := t.set.replicas[envelope.GroupID]
	if r == nil {
		return 0, false
	}
	r.gate.uncommitted.observeIndex(snapshot.UncommittedIndex, envelope.Term, t.set.tickCount)
	account, sizeBytes := r.log.GetSpaceAccount(), int64(keyCount-max(chargedSequence, storedSequence))*storedKeyBytes
	if !r.isNeededByQuorum() || !account.HasQuorumReserve(sizeBytes, 0) {
		return 0, false
	}
	account.ChargeQuorumReserve(sizeBytes)
	return keyCount, true
}

func (t *snapshotTable) isSnapshotUrgent(held *heldSnapshot) bool {
	return t.set.mayQuorumNeedStore(cmp.Or(held.latestGroup, held.group))
}

// compareEpoch orders messages by their receiving replica, and then by term.
func (h *heldSnapshot) compareEpoch(other *heldSnapshot) int {
	return cmp.Or(cmp.Compare(h.envelope.To, other.envelope.To), cmp.Compare(h.envelope.Term, other.envelope.Term))
}

// countKeysForFullStore returns how many keys a full store fetches. Heartbeats truncate
// its applied entries, but only the snapshot frees the others, whose space then holds further keys (I15).
func (t *snapshotTable) countKeysForFullStore(groupID uint64) uint64 {
	r := t.set.replicas[groupID]
	if r == nil {
		return maxReserveKeyCount
	}
	unapplied := r.log.GetLast().GetSizeSince(r.applied)
	return maxReserveKeyCount + (unapplied.InlineBytes+unapplied.SideBytes)/storedKeyBytes
}

// listSnapshotSources returns the sender, the other live members, and the sender
// again, because the host uses a short timeout for every source but the last.
func (t *snapshotTable) listSnapshotSources(held *heldSnapshot) []member {
	sources := []member{{replicaID: held.envelope.From, storeID: held.fromStore}}
	for _, other := range cmp.Or(held.latestGroup, held.group).Members {
		if other.StoreId != held.fromStore && other.StoreId != t.set.StoreID && t.set.Host.GetStore(other.StoreId).Live {
			sources = append(sources, member{replicaID: other.ReplicaId, storeID: other.StoreId})
		}
	}
	return slices.Compact(append(sources, sources[0]))
}

func (t *snapshotTable) startSnapshotFetch(held heldSnapshot, sources []member) {
	groupID, replicaID := held.envelope.GroupID, held.envelope.To
	// A fetch restarts when it becomes urgent. It stays urgent, so that a flapping peer does not restart it again.
	previous := t.snapshotFetches[groupID]
	if previous != nil {
		previous.cancel() // held carries its charge.
	}
	request := &pb.SnapshotRequest{GroupId: groupID, ReplicaId: sources[0].replicaID, AfterSequence: t.getStoredSequence(groupID, replicaID)}
	fetch := &SnapshotFetch{StoreID: sources[0].storeID, Request: request, held: held, fallbacks: sources[1:]}
	fetch.IsUrgent = (previous != nil && previous.IsUrgent) || t.isSnapshotUrgent(&held)
	fetch.Context, fetch.cancel = context.WithCancel(context.Background())
	t.snapshotFetches[groupID] = fetch
	t.set.Host.FetchSnapshot(fetch)
}

// endSnapshotFetch refunds the keys that the fetch has charged and not stored, because the next one charges them again.
func (t *snapshotTable) endSnapshotFetch(groupID uint64) {
	fetch := t.snapshotFetches[groupID]
	if fetch == nil {
		return
	}
	fetch.cancel()
	delete(t.snapshotFetches, groupID)
	if r, chargedSequence := t.set.replicas[groupID], fetch.held.chargedSequence; r != nil && chargedSequence != 0 {
		keyCount := chargedSequence - min(chargedSequence, t.getStoredSequence(groupID, r.id))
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
func (t *snapshotTable) FailSnapshotFetch(fetch *SnapshotFetch) {
	switch {
	case t.snapshotFetches[fetch.Request.GroupId] != fetch:
	case fetch.HasFallback():
		t.startSnapshotFetch(fetch.held, fetch.fallbacks)
	default:
		t.endSnapshotFetch(fetch.Request.GroupId)
	}
}

// StoreSnapshotPiece takes the next piece of a fetch, and calls done once its
// keys are durable (I8). The last piece ends the fetch, and so does an error.
func (t *snapshotTable) StoreSnapshotPiece(fetch *SnapshotFetch, piece *pb.SnapshotPiece, done func(error)) {
	groupID, replicaID := fetch.Request.GroupId, fetch.held.envelope.To
	storedSequence := t.getStoredSequence(groupID, replicaID)
	if err := t.checkPiece(fetch, piece, storedSequence); err != nil {
		t.FailSnapshotFetch(fetch)
		done(err)
		return
	}
	if piece.ThroughSequence > storedSequence {
		t.stageKeys(groupID, replicaID, listKeysAfter(piece.Keys, storedSequence), piece.ThroughSequence)
	}
	fetch.producers = append(fetch.producers, piece.Producers...)
	if piece.State != nil {
		piece.State.Producers = fetch.producers
		t.finishSnapshotFetch(fetch, piece.State)
	}
	t.set.submit(logstore.NewBarrier(groupID), writeCallback(func() { done(nil) }))
}

func (t *snapshotTable) checkPiece(fetch *SnapshotFetch, piece *pb.SnapshotPiece, storedSequence uint64) error {
	switch {
	case t.snapshotFetches[fetch.Request.GroupId] != fetch:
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

func (t *snapshotTable) stageKeys(groupID, replicaID uint64, records []*pb.KeyRecord, throughSequence uint64) {
	if r := t.set.replicas[groupID]; r != nil {
		r.log.StageKeys(records, throughSequence)
		r.raft.SubmitWrite()
		return
	}
	log := t.takeStagedLog(groupID, replicaID)
	t.stagedLogs[groupID] = &stagedLog{Log: log, expirationTick: t.set.tickCount + stagedLogTicks}
	log.StageKeys(records, throughSequence)
	t.set.submit(log.TakeWrite(), writeCallback(func() {}))
}

// finishSnapshotFetch delivers the held message with state, unless that is older than the message.
func (t *snapshotTable) finishSnapshotFetch(fetch *SnapshotFetch, state *pb.GroupState) {
	held := fetch.held
	if state.Index < held.base.Index {
		if fetch.StoreID == held.fromStore {
			t.startSnapshotFetch(held, t.listSnapshotSources(&held)) // It has a later state by now.
		} else {
			t.FailSnapshotFetch(fetch)
		}
		return
	}
	t.endSnapshotFetch(held.envelope.GroupID)
	held.envelope.Snapshot = encodeSnapshot(&pb.Snapshot{Base: held.base, Group: held.group, LatestGroup: held.latestGroup, State: state, Streamed: true})
	t.set.Receive(held.fromStore, &held.envelope)
}

// takeStagedLog returns the log for a new replica, with the keys that were staged for it.
func (t *snapshotTable) takeStagedLog(groupID, replicaID uint64) *logstore.Log {
	t.dropIncomingSnapshot(groupID, replicaID-1)
	if staged := t.stagedLogs[groupID]; staged != nil && staged.ReplicaID() == replicaID {
		delete(t.stagedLogs, groupID)
		return staged.Log
	}
	t.dropStagedLog(groupID)
	return t.set.Store.NewLog(groupID, replicaID)
}

func (t *snapshotTable) dropStagedLog(groupID uint64) {
	if t.stagedLogs[groupID] != nil {
		delete(t.stagedLogs, groupID)
		t.set.submit(logstore.NewKeyDeletion(groupID), writeCallback(func() {}))
	}
}

// dropIncomingSnapshot ends the fetch and deletes the staged keys of the group's replicas through replicaID.
func (t *snapshotTable) dropIncomingSnapshot(groupID, replicaID uint64) {
	if fetch := t.snapshotFetches[groupID]; fetch != nil && fetch.held.envelope.To <= replicaID {
		t.endSnapshotFetch(groupID)
	}
	if staged := t.stagedLogs[groupID]; staged != nil && staged.ReplicaID() <= replicaID {
		t.dropStagedLog(groupID)
	}
}

// expireStagedLogs deletes the keys of replicas that their leaders have abandoned.
// Placement removes only the replicas that exist.
func (t *snapshotTable) expireStagedLogs() {
	if len(t.stagedLogs) == 0 {
		return
	}
	for _, groupID := range slices.Sorted(maps.Keys(t.stagedLogs)) {
		if t.set.tickCount >= t.stagedLogs[groupID].expirationTick && t.snapshotFetches[groupID] == nil {
			t.dropStagedLog(groupID)
		}
	}
}
