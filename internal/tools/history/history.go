// Package history holds what the clients of a fault run sent and received, and
// checks it against the guarantees. It does no I/O.
package history

import (
	"encoding/json"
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
	// KindLeaderOffsets and KindFollowerOffsets are reads of which only the offsets and the seal are recorded.
	KindLeaderOffsets   Kind = "leader-offsets"
	KindFollowerOffsets Kind = "follower-offsets"
	// KindLeaderSearch and KindFollowerSearch find the offset of a time.
	KindLeaderSearch   Kind = "leader-search"
	KindFollowerSearch Kind = "follower-search"
	// KindPayloadRead streams the bytes of one record, from any replica.
	KindPayloadRead Kind = "payload-read"
	// KindTail is one page of a subscription.
	KindTail Kind = "tail"
	// KindGetStatus is any call that returns the leader's status.
	KindGetStatus      Kind = "get-status"
	KindFollowerStatus Kind = "follower-status"
	KindFence          Kind = "fence"
	KindSetCursor      Kind = "set-cursor"
	KindTruncate       Kind = "truncate"
	// KindSkip may pass cursors, and must drop no record.
	KindSkip Kind = "skip"
)

// Outcome says whether an operation took effect.
type Outcome string

// The outcomes of an operation.
const (
	OutcomeOK      Outcome = "ok"
	OutcomeRefused Outcome = "refused"
	OutcomeUnknown Outcome = "unknown"
)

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

// Interval is relative to the start of the run.
type Interval struct{ Start, End time.Duration }

// Operation is one client call with its result. A value that the response lacks is 0.
type Operation struct {
	Kind Kind `json:"kind"`
	// CallTime and ReturnTime are relative to the start of the run.
	CallTime   time.Duration `json:"call_ns"`
	ReturnTime time.Duration `json:"return_ns"`
	Outcome    Outcome       `json:"outcome"`
	Code       api.Code      `json:"code,omitempty"`
	Message    string        `json:"message,omitempty"`

	// Offset is the result of an append, key lookup or search, and the argument of every other kind.
	Offset uint64 `json:"offset"`
	// FirstOffset and NextOffset come from the response or the error.
	FirstOffset uint64 `json:"first_offset,omitempty"`
	NextOffset  uint64 `json:"next_offset,omitempty"`
	IsSealed    bool   `json:"is_sealed,omitempty"`
	// Epoch is the argument of an append, and a result of a status.
	Epoch uint64 `json:"epoch,omitempty"`
	// These four are results of a status. StoredBytes includes uncommitted entries.
	CursorOffset uint64        `json:"cursor_offset,omitempty"`
	Size         Size          `json:"size,omitzero"`
	StoredBytes  uint64        `json:"stored_bytes,omitempty"`
	Snapshot     *api.Snapshot `json:"snapshot,omitempty"`
	// SearchTime is the argument of a search.
	SearchTime time.Duration `json:"search_ns,omitempty"`
	// MinOffset is the argument of KindFollowerRead.
	MinOffset uint64   `json:"min_offset,omitempty"`
	Records   []Record `json:"records,omitempty"`

	AppendID       uint64    `json:"append_id,omitempty"`
	Sent           []Content `json:"sent,omitempty"`
	ExpectedOffset *uint64   `json:"expected_offset,omitempty"`
	// MetadataBytes is the length of the metadata of each record in Sent.
	MetadataBytes uint64 `json:"metadata_bytes,omitempty"`
	IsSnapshot    bool   `json:"is_snapshot,omitempty"`
	// Previous, if it is in the log, must precede Sent. With NeedsPrevious it must be in the log.
	Previous      Content `json:"previous,omitzero"`
	NeedsPrevious bool    `json:"needs_previous,omitempty"`
	// IsDuplicate is set if an append or a lookup found its key in the log.
	IsDuplicate bool `json:"is_duplicate,omitempty"`
}

// SetOutcome records the outcome of a call that returned err, which may be nil.
func (o *Operation) SetOutcome(err error) {
	o.Outcome = OutcomeOK
	if failure := api.AsError(err); failure != nil {
		o.Outcome, o.Code, o.Message = Outcome(failure.Outcome.Label()), failure.Code, err.Error()
	}
}

// SetStatus records the results in status, which may be nil. The group has at most one cursor.
func (o *Operation) SetStatus(status *api.GroupStatus) {
	o.FirstOffset, o.NextOffset, o.IsSealed, o.Epoch = status.GetFirstOffset(), status.GetNextOffset(), status.GetSealed(), status.GetEpoch()
	o.Size, o.StoredBytes, o.Snapshot = NewSize(status), status.GetLogSizeBytes()+status.GetUncommittedLogSizeBytes(), status.GetSnapshot()
	for _, cursor := range status.GetCursors() {
		o.CursorOffset = cursor.Offset
	}
}

// String omits the records.
func (o Operation) String() string {
	o.Records, o.Sent = nil, nil
	text, _ := json.Marshal(o) // Operation holds only numbers and strings.
	return string(text)
}

func (o *Operation) isLeaderStatus() bool { return o.Kind == KindGetStatus || o.Kind == KindFence }

func (o *Operation) isLinearizableRead() bool {
	return o.isLeaderStatus() || o.Kind == KindLeaderRead || o.Kind == KindLeaderOffsets || o.Kind == KindLeaderSearch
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
	// Log is the final log from offset 0, or nil if no client copied every record before its truncation.
	Log []Record `json:"log"`
	// FirstOffset is the leader's, after the group was sealed.
	FirstOffset uint64    `json:"first_offset"`
	Replicas    []Replica `json:"replicas"`

	// Retention is nil if only requests truncate the group during the run.
	Retention *api.Retention `json:"retention,omitempty"`
	// RecordTimes holds, by offset, the times that reads returned.
	RecordTimes map[uint64]time.Duration `json:"record_times,omitempty"`
	// In SteadyIntervals every voter ran, and at most one had a wrong clock. In Outages no majority ran.
	SteadyIntervals []Interval `json:"steady_intervals,omitempty"`
	Outages         []Interval `json:"outages,omitempty"`
	// DeletionTime is when a deletion was acknowledged, or 0.
	DeletionTime time.Duration `json:"deletion_ns,omitempty"`

	mutex sync.Mutex
}

// AddOperation may be called concurrently.
func (g *Group) AddOperation(operation Operation) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.Operations = append(g.Operations, operation)
}
