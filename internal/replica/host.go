// Package replica runs Raft groups: consensus, sequencing, reads and the
// replicated state. It has no goroutine, timer or network of its own. A Set is a
// deterministic state machine that one goroutine drives, and that reaches the
// outside only through its Host and its log store.
//
// An idle group sends only one keepalive per sweep (sweep.go). A replica is ticked
// only while it is active: it has no leader, the node-level failure detector suspects
// its leader or its quorum, or it leads and a live follower has not confirmed the commit
// index. No safety property depends on that detector or on ticks (I9).
package replica

import (
	"context"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/clock"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica/raftgroup"
	"github.com/milvale/sidelog/internal/storage/disk"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// TickInterval is the period at which Set.Tick must be called.
const TickInterval = 100 * time.Millisecond

// MetaGroupID is the group that holds the cluster's catalog. It has no retention,
// and may use the space reserve so that groups can be deleted from a full disk.
const MetaGroupID = 1

// Host is the node around a Set. No method may block or call back into the Set.
type Host interface {
	Environment
	Effects
}

// Environment holds the inputs that other goroutines change. A Set reads each at most once in a turn.
type Environment interface {
	// IsBacklogged reports that too many submitted bytes are not durable yet (I8).
	IsBacklogged() bool
	// GetStore describes a peer, or this store itself.
	GetStore(storeID uint64) StoreStatus
	GetAddress(storeID uint64) string
	GetDefaultRetention() *api.Retention
	// IsDefaultRetentionCurrent is false if the default may have been replaced without this node.
	IsDefaultRetentionCurrent() bool
	// GetClusterVersion returns the active cluster version, which limits what may be proposed and sent.
	GetClusterVersion() uint32
	// GetClock returns what is known of a store's wall clock, or nil if the store is unreachable.
	GetClock(storeID uint64) *clock.Observation
	// Now is the monotonic time by which those observations advance. Its wall clock value is never used (I9).
	Now() time.Time
}

// Effects holds the outputs of a Set.
type Effects interface {
	// Send delivers the envelope to a store, or loses it. It must not retain envelope.
	Send(storeID uint64, envelope *Envelope)
	// Submit commits a write after the group's earlier ones, then calls Set.CompleteWrite.
	Submit(write *logstore.Write)
	// Fetch stages a payload on this node, then calls Set.FinishFetch.
	Fetch(request FetchRequest)
	// FetchSnapshot passes each piece to Set.StoreSnapshotPiece, one at a time, or calls Set.FailSnapshotFetch.
	FetchSnapshot(fetch *SnapshotFetch)
	// ReadPiece calls Piece.Read when the host's budget allows, then Set.SendPiece.
	ReadPiece(piece *Piece)
	// ReleasePiece follows each ReadPiece once. It returns the piece's budget, and a read that has not started may be skipped.
	ReleasePiece(piece *Piece)
	// ReadKeys calls KeyRead.Read, then Set.FinishKeyRead.
	ReadKeys(read *KeyRead)
	// ReportDamagedEntry asks for a repair. Set.UpdateDamage follows each attempt.
	ReportDamagedEntry(damage *logstore.DamagedEntryError)
	// ReportHaltedEntry asks for the snapshot of a peer that has truncated the entry at index. Set.AdmitCopies receives it.
	ReportHaltedEntry(groupID, index uint64)
	// ReplicaChanged reports a new configuration. previous is nil for a new
	// replica, and current is nil for a removed or deleted one.
	ReplicaChanged(previous, current *pb.Descriptor)
	// Elected reports that a replica became leader.
	Elected(byTransfer bool)
}

// FetchRequest asks for a payload that a leader's entry references.
type FetchRequest struct {
	// Context ends when no entry needs the payload any more.
	Context     context.Context
	GroupID     uint64
	PayloadInfo *pb.PayloadInfo
	// Index and Term are those of the entry that needs the payload.
	Index, Term uint64
	// Sources lists the stores to ask, in order.
	Sources []uint64
	// Urgent means that a quorum may be waiting for the payload.
	Urgent bool
	// UsesReserve means that a quorum is waiting for the payload, which may use the room of disk.PurposeQuorum.
	UsesReserve bool
}

// StoreStatus is what the failure detector knows about a store.
type StoreStatus struct {
	Live bool
	// CannotSend means that none of its messages reaches this store, even if it is Live.
	CannotSend bool
	// IsDialing means that this store has no session to it. After a start, a dead store is Live for another second.
	IsDialing bool
	// Stalled means that its WAL has stopped syncing, or that it cannot store payloads.
	Stalled bool
	// OnlyPayloadsFail means that it is Stalled although its WAL syncs.
	OnlyPayloadsFail bool
	Draining         bool
	// Degraded means that it should lead no group that a healthy store can lead.
	Degraded bool
	Space    disk.SpaceLevel
	// ProducerLimitSteps is how often the largest size of a producer table must be halved to fit its budget (I8).
	ProducerLimitSteps uint8
}

// leaderPriority orders stores by how well they can lead.
type leaderPriority int

const (
	priorityDead leaderPriority = iota
	priorityStalled
	priorityDraining
	priorityReserveLow
	priorityExhausted
	priorityWritesRefused
	priorityImportsRefused
	priorityDegraded
	priorityHealthy
)

func (s StoreStatus) getLeaderPriority() leaderPriority {
	switch {
	case !s.Live:
		return priorityDead
	case s.Stalled:
		return priorityStalled
	case s.Draining:
		return priorityDraining
	case s.Space >= disk.SpaceReserveLow:
		return priorityReserveLow
	case s.Space == disk.SpaceExhausted:
		return priorityExhausted
	case s.Space == disk.SpaceWritesRefused:
		return priorityWritesRefused
	case s.Space == disk.SpaceImportsRefused:
		return priorityImportsRefused
	case s.Degraded:
		return priorityDegraded
	default:
		return priorityHealthy
	}
}

// StorageError is the panic value with which a Set stops when its log store fails.
// The Set is unusable afterwards.
type StorageError struct{ Err error }

func checkStorage(err error) {
	if err != nil {
		panic(StorageError{err})
	}
}

type (
	// Envelope is a message between two replicas of a group.
	Envelope = raftgroup.Envelope
	// Decoder decodes the envelopes for Set.Receive.
	Decoder = raftgroup.Decoder
)
