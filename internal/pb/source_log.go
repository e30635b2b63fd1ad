package pb

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/milvale/sidelog/api"
)

// CompareLast orders copies as a Raft election orders logs.
func (c *SourceLog) CompareLast(other *SourceLog) int {
	return cmp.Or(cmp.Compare(c.GetLastTerm(), other.GetLastTerm()), cmp.Compare(c.GetLastIndex(), other.GetLastIndex()))
}

// Merge adds what other knows of the same group, and shares its messages. Every
// field only advances in a log, so the order and the age of the copies do not matter.
func (c *SourceLog) Merge(other *SourceLog) {
	if other.Base != nil && (c.Base == nil || other.Base.Index > c.Base.Index) {
		c.Base = other.Base
	}
	if other.State != nil && (c.State == nil || other.State.Index > c.State.Index) {
		c.State = other.State
	}
	if other.Group.GetIndex() > c.Group.GetIndex() {
		c.Group = other.Group
	}
	if other.CompareLast(c) > 0 {
		c.LastIndex, c.LastTerm = other.LastIndex, other.LastTerm
	}
	c.FirstOffset, c.CommitIndex = max(c.FirstOffset, other.FirstOffset), max(c.CommitIndex, other.CommitIndex)
	c.CompleteKeyCount = max(c.CompleteKeyCount, other.CompleteKeyCount)
	if c.TermOrigins == nil {
		c.TermOrigins = map[uint64]*TermOrigin{}
	}
	maps.Copy(c.TermOrigins, other.TermOrigins)
	for term, index := range other.CommittedIndexes {
		c.AddCommittedEntry(index, term)
	}
}

// AddCommittedEntry records that the entry with index and term has committed.
func (c *SourceLog) AddCommittedEntry(index, term uint64) {
	if c.CommittedIndexes == nil {
		c.CommittedIndexes = map[uint64]uint64{}
	}
	c.CommittedIndexes[term] = min(index, cmp.Or(c.CommittedIndexes[term], index))
}

// GetMaxTerm returns the highest term that an entry, a key or a producer names. A recovered group continues after it.
func (c *SourceLog) GetMaxTerm() uint64 {
	maxTerm := c.LastTerm
	for term := range c.CommittedIndexes {
		maxTerm = max(maxTerm, term)
	}
	return maxTerm
}

// IsLostLaterEntry reports whether a committed entry is of a term whose entries are all lost.
// Through CommitIndex, only a key or producer of the group that this one has replaced can name such a term.
func (c *SourceLog) IsLostLaterEntry(index, term uint64) bool {
	return term > c.LastTerm && index > c.CommitIndex
}

// FindLaterTermIndex returns the lowest index that is known to have committed in a term after LastTerm, or 0.
func (c *SourceLog) FindLaterTermIndex() (foundIndex uint64) {
	for term, index := range c.CommittedIndexes {
		if c.IsLostLaterEntry(index, term) {
			foundIndex = min(index, cmp.Or(foundIndex, index))
		}
	}
	return foundIndex
}

// maxSourcePageBytes is the size at which a page of entries or keys ends.
const maxSourcePageBytes = 256 << 10

// SourcePage fills a SourceResponse from one ordered scan.
type SourcePage struct {
	Response        *SourceResponse
	sizeBytes       int
	lastAddedNumber uint64
}

// NewSourceResponse returns a response that is complete until a SourcePage overflows.
func NewSourceResponse() *SourceResponse { return &SourceResponse{Through: math.MaxUint64} }

// AddEntry keeps value, or returns false if the page is full.
func (p *SourcePage) AddEntry(index uint64, value []byte) bool {
	hasRoom := p.reserveRoom(index, len(value))
	if hasRoom {
		p.Response.Entries = append(p.Response.Entries, &SourceResponse_StoredEntry{Index: index, Value: value})
	}
	return hasRoom
}

// SkipEntry counts a damaged entry, or returns false if the page is full.
func (p *SourcePage) SkipEntry(index uint64) bool {
	return p.reserveRoom(index, maxSourcePageBytes/256)
}

// AddKey keeps record, or returns false if the page is full.
func (p *SourcePage) AddKey(record *KeyRecord) bool {
	hasRoom := p.reserveRoom(record.Result.GetSequence(), record.SizeVT())
	if hasRoom {
		p.Response.Keys = append(p.Response.Keys, record)
	}
	return hasRoom
}

// reserveRoom never ends a page between two items with one index or sequence.
func (p *SourcePage) reserveRoom(number uint64, sizeBytes int) bool {
	if p.sizeBytes >= maxSourcePageBytes && number != p.lastAddedNumber {
		p.Response.Through = min(p.Response.Through, number-1)
		return false
	}
	p.sizeBytes, p.lastAddedNumber = p.sizeBytes+sizeBytes, number
	return true
}

// NewUnnamedDescriptor describes a group of which a lost store has entries, but no
// intact configuration. Its index is 0, so any other configuration replaces it.
func NewUnnamedDescriptor(groupID, storeID uint64) *Descriptor {
	return &Descriptor{GroupId: groupID, Name: fmt.Sprintf("unnamed-%d", groupID), Members: []*Member{{StoreId: storeID}}}
}

// maxKeptLogCount bounds GroupState.KeptLogs (I8).
const maxKeptLogCount = 16

// ListKeptLogs returns the value of api.ListKeysResponse.KeptLogs, which must not be modified.
func (s *GroupState) ListKeptLogs() []*api.KeptLog {
	if s.ReplacedGroupId == 0 {
		return s.KeptLogs
	}
	return []*api.KeptLog{{GroupId: s.ReplacedGroupId, BeforeOffset: s.KeptBeforeOffset, LastTerm: s.KeptTerm, CommittedOffset: s.KeptCommittedOffset}}
}

// AddKeptLog records a recovery.
func (s *GroupState) AddKeptLog(kept *api.KeptLog) {
	logs := append(slices.Clone(s.ListKeptLogs()), kept)
	s.KeptLogs = logs[max(0, len(logs)-maxKeptLogCount):]
	s.ReplacedGroupId, s.KeptBeforeOffset, s.KeptTerm, s.KeptCommittedOffset = 0, 0, 0, 0
}
