package logstore

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/milvale/sidelog/internal/pb"
)

// Position holds running totals from the start of a log through one entry. The
// size of any span of the log is the difference of two positions, so no
// counter exists that could drift (I3).
type Position struct {
	Index, Term   uint64
	NextOffset    uint64
	InlineBytes   uint64
	SideBytes     uint64
	SideFileCount uint64
}

// NewPosition converts a stored position.
func NewPosition(p *pb.Position) Position {
	return Position{p.GetIndex(), p.GetTerm(), p.GetNextOffset(), p.GetInlineBytes(), p.GetSideBytes(), p.GetSideFileCount()}
}

// ToProto converts the position for storage.
func (p Position) ToProto() *pb.Position {
	return &pb.Position{
		Index: p.Index, Term: p.Term, NextOffset: p.NextOffset,
		InlineBytes: p.InlineBytes, SideBytes: p.SideBytes, SideFileCount: p.SideFileCount,
	}
}

// Size is the size of a replica's retained log.
type Size struct {
	InlineBytes, SideBytes, SideFileCount uint64
}

// TotalBytes returns the log size that users see.
func (s Size) TotalBytes() uint64 { return s.InlineBytes + s.SideBytes }

// Subtract returns the size without part.
func (s Size) Subtract(part Size) Size {
	return Size{s.InlineBytes - part.InlineBytes, s.SideBytes - part.SideBytes, s.SideFileCount - part.SideFileCount}
}

// GetSizeSince returns the size of the entries after earlier, through p.
func (p Position) GetSizeSince(earlier Position) Size {
	return Size{p.InlineBytes, p.SideBytes, p.SideFileCount}.Subtract(Size{earlier.InlineBytes, earlier.SideBytes, earlier.SideFileCount})
}

func computeSize(base, last Position, skippedBytes uint64) Size {
	return last.GetSizeSince(base).Subtract(Size{InlineBytes: skippedBytes})
}

// Entry is a Raft entry with its decoded data. It is immutable.
type Entry struct {
	Position
	Raft RaftEntry
	// Body aliases Raft.Data. It is empty for configuration changes and for the
	// entry that a new leader appends.
	Body pb.Entry
	// commit is a commit index that was known when the entry was stored. It
	// saves rewriting the hard state on every append.
	commit uint64
	// firstBatch is the array of Body.Batches in most entries.
	firstBatch [1]*pb.Batch
}

// CountRecords returns the number of records in the entry.
func (e *Entry) CountRecords() (count uint64) {
	for _, batch := range e.Body.Batches {
		count += uint64(batch.RecordCount)
	}
	return count
}

// EntryType says what the data of a RaftEntry holds. Its values are stored and sent.
type EntryType uint8

const (
	// EntryNormal holds an encoded pb.Entry, or nothing.
	EntryNormal EntryType = iota
	// EntryMembershipChange holds the group's next configuration, which package raftgroup encodes.
	EntryMembershipChange
)

// RaftEntry is an entry as Raft replicates it.
type RaftEntry struct {
	Index, Term uint64
	Type        EntryType
	Data        []byte
}

// IsMembershipChange reports whether the entry changes the group's configuration.
func (e *Entry) IsMembershipChange() bool { return e.Raft.Type == EntryMembershipChange }

// newEntry decodes the entry that follows previous and computes its totals.
func newEntry(previous Position, raftEntry RaftEntry) (*Entry, error) {
	entry := &Entry{Position: previous, Raft: raftEntry}
	entry.Index, entry.Term = raftEntry.Index, raftEntry.Term
	if err := entry.decodeBody(); err != nil {
		return nil, err
	}
	for _, batch := range entry.Body.Batches {
		entry.NextOffset += uint64(batch.RecordCount)
		entry.InlineBytes += batch.InlineBytes
	}
	entry.NextOffset = max(entry.NextOffset, entry.Body.Command.GetTruncate().GetBeforeOffset())
	if payloadInfo := entry.Body.Payload; payloadInfo != nil {
		entry.SideBytes += payloadInfo.SizeBytes
		entry.SideFileCount++
	}
	return entry, nil
}

// derivePrevious inverts newEntry, except for the term. It fails if the entry may have skipped offsets.
func (e *Entry) derivePrevious() (previous Position, isKnown bool) {
	previous = e.Position
	previous.Index, previous.Term = e.Index-1, 0
	for _, batch := range e.Body.Batches {
		previous.NextOffset -= uint64(batch.RecordCount)
		previous.InlineBytes -= batch.InlineBytes
	}
	if payloadInfo := e.Body.Payload; payloadInfo != nil {
		previous.SideBytes -= payloadInfo.SizeBytes
		previous.SideFileCount--
	}
	truncation := e.Body.Command.GetTruncate()
	return previous, truncation == nil || truncation.BeforeOffset < e.NextOffset
}

func (e *Entry) decodeBody() error {
	if e.Raft.Type != EntryNormal {
		return nil
	}
	e.Body.Batches = e.firstBatch[:0]
	if err := e.Body.UnmarshalVTUnsafe(e.Raft.Data); err != nil {
		return fmt.Errorf("decode entry %d: %w", e.Index, err)
	}
	return nil
}

// entryHeader is the start of a stored entry: seven varints. The Raft entry's
// data follows it.
type entryHeader struct {
	Position
	entryType, commit uint64
}

func (h *entryHeader) listFields() [7]*uint64 {
	return [...]*uint64{&h.entryType, &h.Term, &h.commit, &h.NextOffset, &h.InlineBytes, &h.SideBytes, &h.SideFileCount}
}

func appendEntryHeader(buffer []byte, entry *Entry) []byte {
	header := entryHeader{entry.Position, uint64(entry.Raft.Type), entry.commit}
	for _, field := range header.listFields() {
		buffer = binary.AppendUvarint(buffer, *field)
	}
	return buffer
}

var errMalformedHeader = errors.New("malformed entry header")

func decodeEntryHeader(index uint64, value []byte) (header entryHeader, data []byte, err error) {
	header.Index = index
	for _, field := range header.listFields() {
		var length int
		if *field, length = binary.Uvarint(value); length <= 0 {
			return entryHeader{}, nil, fmt.Errorf("%w: entry %d: %w", ErrDamaged, index, errMalformedHeader)
		}
		value = value[length:]
	}
	return header, value, nil
}

// decodeEntry decodes a stored entry into memory of its own.
func decodeEntry(index uint64, value []byte) (*Entry, error) {
	header, data, err := decodeEntryHeader(index, value)
	if err != nil {
		return nil, err
	}
	entry := &Entry{Position: header.Position, commit: header.commit}
	entry.Raft = RaftEntry{Index: index, Term: header.Term, Type: EntryType(header.entryType), Data: append([]byte(nil), data...)}
	if err := entry.decodeBody(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return entry, nil
}
