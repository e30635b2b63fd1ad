package logstore

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"
)

// modelEntry holds inline records or, if label is set, one sideloaded record.
type modelEntry struct {
	term        uint64
	recordSizes []int
	label       string
	data        []byte
}

// modelLog is a replica as a plain slice. It computes every total by counting.
type modelLog struct {
	exists                          bool
	tombstone, replicaID            uint64
	term, vote                      uint64
	baseIndex, baseTerm, baseOffset uint64
	firstOffset, appliedIndex       uint64
	entries                         []modelEntry
	keys                            map[byte]uint64
}

// makePayload returns the bytes of the payload with that label, a little over one block.
func makePayload(label string) []byte {
	var seed [32]byte
	copy(seed[:], label)
	sizeBytes := 5000 + int(label[0])
	if _, text, hasSize := strings.Cut(label, ":"); hasSize {
		sizeBytes, _ = strconv.Atoi(text)
	}
	payload := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8(seed).Read(payload)
	return payload
}

func makeUploadID(label string) []byte { return fmt.Appendf(nil, "%-16s", label) }

func (m modelLog) clone() modelLog {
	m.entries, m.keys = slices.Clone(m.entries), maps.Clone(m.keys)
	return m
}

func (m modelLog) getLastIndex() uint64 { return m.baseIndex + uint64(len(m.entries)) }

func (m modelLog) getTerm(index uint64) uint64 {
	if index == m.baseIndex {
		return m.baseTerm
	}
	return m.entries[index-m.baseIndex-1].term
}

func (m modelLog) getNextOffset(index uint64) uint64 {
	offset := m.baseOffset
	for _, entry := range m.entries[:index-m.baseIndex] {
		offset += uint64(len(entry.recordSizes))
	}
	return offset
}

// findThroughIndex returns the last entry that has no record at or above offset.
func (m modelLog) findThroughIndex(offset uint64) uint64 {
	index := m.baseIndex
	for index < m.getLastIndex() && m.getNextOffset(index+1) <= offset {
		index++
	}
	return index
}

func (m *modelLog) truncate(beforeOffset uint64) {
	through := m.findThroughIndex(beforeOffset)
	m.firstOffset = max(m.firstOffset, beforeOffset)
	m.baseTerm, m.baseOffset = m.getTerm(through), m.getNextOffset(through)
	m.entries, m.baseIndex = m.entries[through-m.baseIndex:], through
	m.appliedIndex = max(m.appliedIndex, through)
	if m.firstOffset > m.baseOffset {
		m.appliedIndex = max(m.appliedIndex, through+1)
	}
}

func (m modelLog) countSize() (size Size) {
	offset := m.baseOffset
	for _, entry := range m.entries {
		for _, sizeBytes := range entry.recordSizes {
			if offset >= m.firstOffset {
				size.InlineBytes += uint64(sizeBytes)
			}
			offset++
		}
		if entry.label != "" {
			size.SideBytes += uint64(len(makePayload(entry.label)))
			size.SideFileCount++
		}
	}
	return size
}

func (m modelLog) listFiles(groupID uint64) (names []string) {
	for i, entry := range m.entries {
		if entry.label != "" {
			names = append(names, fmt.Sprintf("g%d-i%d-t%d.payload", groupID, m.baseIndex+1+uint64(i), entry.term))
		}
	}
	return names
}

// logView is what a test compares between the model and the store.
type logView struct {
	replicaID, tombstone    uint64
	term, vote              uint64
	baseIndex, baseTerm     uint64
	firstOffset, nextOffset uint64
	size                    Size
	entries                 string
	keys                    string
}

func formatEntry(index, term uint64, data []byte) string {
	return fmt.Sprintf("%d/%d:%04x ", index, term, uint16(xxh3.Hash(data)))
}

func (m modelLog) getView() logView {
	if !m.exists {
		return logView{tombstone: m.tombstone}
	}
	var entries strings.Builder
	for i, entry := range m.entries {
		entries.WriteString(formatEntry(m.baseIndex+1+uint64(i), entry.term, entry.data))
	}
	return logView{
		replicaID: m.replicaID, tombstone: m.tombstone, term: m.term, vote: m.vote,
		baseIndex: m.baseIndex, baseTerm: m.baseTerm, firstOffset: m.firstOffset, nextOffset: m.getNextOffset(m.getLastIndex()),
		size: m.countSize(), entries: entries.String(), keys: fmt.Sprint(m.keys),
	}
}
