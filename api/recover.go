package api

import (
	"fmt"
	"slices"
	"strings"
)

// LostRecordMetadata is the metadata of the empty record that a recovery puts at the offset of a lost one.
const LostRecordMetadata = `{"sidelog":"lost"}`

// NeedsPlaceholders reports whether a record between the kept ones is lost.
func (r *RecoverGroupResponse) NeedsPlaceholders() bool {
	return r.FindFirstPlaceholder() < r.NextOffset
}

// FindFirstPlaceholder returns the first lost offset among the kept ones, or NextOffset.
func (r *RecoverGroupResponse) FindFirstPlaceholder() uint64 {
	if index := slices.IndexFunc(r.LostOffsets, func(lost *OffsetRange) bool { return lost.NextOffset > r.FirstOffset }); index >= 0 {
		return max(r.LostOffsets[index].FirstOffset, r.FirstOffset)
	}
	return r.NextOffset
}

// FormatOffsetRanges lists the first ranges, and counts the others.
func FormatOffsetRanges(ranges []*OffsetRange) string {
	const maxListedCount = 20
	var parts []string
	for _, offsets := range ranges[:min(len(ranges), maxListedCount)] {
		parts = append(parts, fmt.Sprintf("[%d, %d)", offsets.FirstOffset, offsets.NextOffset))
	}
	if len(ranges) > maxListedCount {
		parts = append(parts, fmt.Sprintf("and %d more ranges", len(ranges)-maxListedCount))
	}
	return strings.Join(parts, ", ")
}
