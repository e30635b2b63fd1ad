// Package history holds what the clients of a fault run sent and received, and
// checks it against the guarantees. It does no I/O.
package history

import (
	"sync"
	"time"

	"github.com/milvale/sidelog/api"
)

// Kind is a type of client call.
type Kind string

// The kinds of operations.
const (
	KindAppend       Kind = "append"
	KindLookupKey    Kind = "lookup-key"
	KindLeaderRead   Kind = "leader-read"
	KindFollowerRead Kind = "follower-read"
	// KindPayloadRead streams the bytes of one record, from any replica.
	KindPayloadRead Kind = "payload-read"
	// KindTail is one page of a subscription.
	KindTail           Kind = "tail"
	KindGetStatus      Kind = "get-status"
	KindFollowerStatus Kind = "follower-status"
	KindSetCursor      Kind = "set-cursor"
	KindTruncate       Kind = "truncate"
)

// Outcome says whether an operation took effect.
type Outcome string

// The outcomes of an operation.
const (
	OutcomeOK      Outcome = "ok"
	OutcomeRefused Outcome = "refused"
	OutcomeUnknown Outcome = "unknown"
)

// MetadataBytes is the length of every record's metadata, which holds its AppendID and BatchIndex.
const MetadataBytes = 12

// Content identifies a record and its bytes.
type Content struct {
	// AppendID is unique in a run. Only the calls that repeat a key share one.
	AppendID   uint64 `json:"append_id"`
	BatchIndex uint32 `json:"batch_index"`
	SizeBytes  uint64 `json:"size_bytes"`
	// Digest is the first half of the XXH3-128 of the data.
	Digest uint64 `json:"digest"`
}

// Record is a record that a read returned.
type Record struct {
	Content
	Offset     uint64 `json:"offset"`
	BatchEnd   bool   `json:"batch_end,omitempty"`
	Sideloaded bool   `json:"sideloaded,omitempty"`
}

// Operation is one client call with its result.
type Operation struct {
	Kind Kind `json:"kind"`
	// CallTime and ReturnTime are relative to the start of the run.
	CallTime   time.Duration `json:"call_ns"`
	ReturnTime time.Duration `json:"return_ns"`
	Outcome    Outcome       `json:"outcome"`
	Code       api.Code      `json:"code,omitempty"`
	Message    string        `json:"message,omitempty"`

	// Offset is the result of an append or key lookup, and the argument of every other kind.
	Offset uint64 `json:"offset"`
	// FirstOffset and NextOffset come from the response or the error.
	FirstOffset uint64 `json:"first_offset,omitempty"`
	NextOffset  uint64 `json:"next_offset,omitempty"`
	// CursorOffset is the result of KindGetStatus.
	CursorOffset uint64 `json:"cursor_offset,omitempty"`
	// Size is a result of KindGetStatus and KindFollowerStatus.
	Size Size `json:"size,omitzero"`
	// MinOffset is the argument of KindFollowerRead.
	MinOffset uint64   `json:"min_offset,omitempty"`
	Records   []Record `json:"records,omitempty"`

	AppendID       uint64    `json:"append_id,omitempty"`
	Sent           []Content `json:"sent,omitempty"`
	ExpectedOffset *uint64   `json:"expected_offset,omitempty"`
	// PreviousID is the append that precedes this one in a pipeline.
	PreviousID uint64 `json:"previous_id,omitempty"`
	// IsDuplicate is set if an append or a lookup found its key in the log.
	IsDuplicate bool `json:"is_duplicate,omitempty"`
}

// Replica is what one replica returned after its group was sealed.
type Replica struct {
	Address     string   `json:"address"`
	FirstOffset uint64   `json:"first_offset"`
	Records     []Record `json:"records"`
	Size
}

// Size holds the sizes in a group's status.
type Size struct {
	InlineBytes   uint64 `json:"inline_bytes"`
	SideBytes     uint64 `json:"side_bytes"`
	SideFileCount uint64 `json:"side_file_count"`
	LogSizeBytes  uint64 `json:"log_size_bytes"`
}

// NewSize returns the sizes in status, which may be nil.
func NewSize(status *api.GroupStatus) Size {
	return Size{status.GetInlineBytes(), status.GetSideBytes(), status.GetSideFileCount(), status.GetLogSizeBytes()}
}

// Group is the history of one group.
type Group struct {
	Name       string      `json:"name"`
	Operations []Operation `json:"operations"`
	// Log is the final log from offset 0: leader reads copy every record before it is truncated.
	Log []Record `json:"log"`
	// FirstOffset is the leader's, after the group was sealed.
	FirstOffset uint64    `json:"first_offset"`
	Replicas    []Replica `json:"replicas"`

	mutex sync.Mutex
}

// AddOperation may be called concurrently.
func (g *Group) AddOperation(operation Operation) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.Operations = append(g.Operations, operation)
}

// indexAppends returns the offset in the final log of each append's first record.
func (g *Group) indexAppends() map[uint64]uint64 {
	offsets := make(map[uint64]uint64)
	for _, record := range g.Log {
		if _, isKnown := offsets[record.AppendID]; !isKnown {
			offsets[record.AppendID] = record.Offset
		}
	}
	return offsets
}

// indexSent returns the records of each append.
func (g *Group) indexSent() map[uint64][]Content {
	sent := make(map[uint64][]Content)
	for _, operation := range g.Operations {
		if operation.Kind == KindAppend {
			sent[operation.AppendID] = operation.Sent
		}
	}
	return sent
}
