package client

// Coalescing must not change the result of an append. If a size limit or an offset refuses a
// batch of several calls, the pipeline sends its halves instead, down to single
// calls, so that only those fail which would have failed alone.

import (
	"slices"

	"github.com/milvale/sidelog/api"
)

// shouldSplit reports whether some of the batch's calls might succeed without the others.
// After an unknown outcome the records must stay together, and their outcome is unknown too.
func (b *batch) shouldSplit(failure *api.Error) bool {
	if len(b.calls) < 2 || b.isUnknown {
		return false
	}
	switch failure.Code {
	case api.Code_CODE_OFFSET_MISMATCH:
		return b.settings.expectedOffset != nil && failure.NextOffset-*b.settings.expectedOffset < uint64(len(b.calls))
	case api.Code_CODE_RETENTION_LIMIT:
		return failure.AvailableBytes == nil ||
			slices.ContainsFunc(b.calls, func(c call) bool { return uint64(c.recordBytes) <= *failure.AvailableBytes })
	}
	return failure.Code == api.Code_CODE_TOO_LARGE
}

// splitHead halves the head, which was refused. No attempt may be in flight.
//
// Every batch gets a new sequence. A delayed attempt with a former one cannot enter
// the log: its previous_sequence leads back to the head's, which is never sent again.
func (p *pipeline) splitHead() {
	first := p.head
	for b := first; b != nil; b = b.next {
		b.sequence, b.isUnknown = 0, false
	}
	firstCount, firstBytes := len(first.calls)/2, 0
	for _, call := range first.calls[:firstCount] {
		firstBytes += call.encodedBytes
	}
	second := newBatch(&first.settings)
	second.reserve(len(*first.records) - firstBytes)
	*second.records, *first.records = append(*second.records, (*first.records)[firstBytes:]...), (*first.records)[:firstBytes]
	second.calls = append(second.calls, first.calls[firstCount:]...)
	first.calls = slices.Delete(first.calls, firstCount, len(first.calls))
	second.position = first.position
	second.advanceExpectedOffset(firstCount)
	first.isSplit, second.isSplit, second.isSkipped = true, true, first.isSkipped

	second.previous, second.next, first.next = first, first.next, second
	if second.next == nil {
		p.tail = second
	} else {
		second.next.previous = second
	}
}
