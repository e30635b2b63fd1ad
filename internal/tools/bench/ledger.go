package bench

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/milvale/sidelog/api"
)

// truncationRecordCount is the number of small records that justifies a truncation.
const truncationRecordCount = 1024

// ledger is what the client knows about one group's log. The client is the
// group's only writer, so the ledger can check every offset and the length of
// the log, and knows which records are no longer needed.
type ledger struct {
	// possibleCount is the number of appends that were started and not refused.
	possibleCount atomic.Int64

	mutex             sync.Mutex
	acknowledgedCount int64
	// ids[i] is the record ID at firstOffset+i, or 0 if it is unknown.
	firstOffset uint64
	ids         []uint64
	// holds lists offsets that truncation must not pass.
	holds []*uint64
	// imports lists the imports that still use the disk budget.
	imports []storedImport
	// requestedOffset is the highest truncation point that was sent.
	requestedOffset uint64
	truncating      bool
}

type storedImport struct {
	offset       uint64
	releaseSpace func()
}

// bind records that a read or an acknowledgement showed id at offset, and
// fails if another one showed a different record there. It needs the mutex.
func (l *ledger) bind(offset, id uint64) error {
	if offset < l.firstOffset {
		return nil
	}
	if possibleCount := l.possibleCount.Load(); offset >= uint64(possibleCount) {
		return fmt.Errorf("offset %d exists after only %d appends", offset, possibleCount)
	}
	index := int(offset - l.firstOffset)
	for len(l.ids) <= index {
		l.ids = append(l.ids, 0)
	}
	if known := l.ids[index]; known != 0 && known != id {
		return fmt.Errorf("offset %d holds both record %#x and record %#x", offset, known, id)
	}
	l.ids[index] = id
	return nil
}

func (l *ledger) recordRead(offset, id uint64) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.bind(offset, id)
}

// recordAppend takes the outcome of an append that possibleCount includes.
func (l *ledger) recordAppend(offset, id uint64, appendErr error) error {
	if appendErr != nil {
		if api.AsError(appendErr).GetOutcome() == api.Outcome_OUTCOME_REFUSED {
			l.possibleCount.Add(-1)
		}
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.acknowledgedCount++
	return l.bind(offset, id)
}

// getMinLength returns a next offset that the group has certainly reached.
func (l *ledger) getMinLength() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return max(l.firstOffset+uint64(len(l.ids)), uint64(l.acknowledgedCount))
}

// checkBounds detects lost and duplicated records. minLength was taken before status.
func (l *ledger) checkBounds(status *api.GroupStatus, minLength uint64) error {
	if maxLength := uint64(l.possibleCount.Load()); status.NextOffset < minLength || status.NextOffset > maxLength {
		return fmt.Errorf("next offset is %d, expected %d to %d", status.NextOffset, minLength, maxLength)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if status.FirstOffset < l.firstOffset || status.FirstOffset > l.requestedOffset {
		return fmt.Errorf("first offset is %d, expected %d to %d", status.FirstOffset, l.firstOffset, l.requestedOffset)
	}
	return nil
}

// addHold keeps every record that is not known yet, until the hold is moved or removed.
func (l *ledger) addHold() *uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	hold := new(l.firstOffset + uint64(len(l.ids)))
	l.holds = append(l.holds, hold)
	return hold
}

// holdLastRecord holds the last known record, unless its truncation was
// requested. It also returns a next offset that the group has certainly reached.
func (l *ledger) holdLastRecord() (hold *uint64, minLength uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	minLength = l.firstOffset + uint64(len(l.ids))
	hold = new(max(max(minLength, 1)-1, l.requestedOffset))
	l.holds = append(l.holds, hold)
	return hold, minLength
}

func (l *ledger) moveHold(hold *uint64, offset uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	*hold = offset
}

func (l *ledger) removeHold(hold *uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.holds = slices.DeleteFunc(l.holds, func(other *uint64) bool { return other == hold })
}

// addImport calls releaseSpace once offset is truncated.
func (l *ledger) addImport(offset uint64, releaseSpace func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.imports = append(l.imports, storedImport{offset, releaseSpace})
}

// beginTruncation returns the offset to truncate before, if a truncation is
// worthwhile and none is running. The caller must then call endTruncation.
func (l *ledger) beginTruncation() (uint64, bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	offset := uint64(math.MaxUint64)
	for _, hold := range l.holds {
		offset = min(offset, *hold)
	}
	offset = min(offset, l.firstOffset+uint64(len(l.ids)))
	dropsImport := slices.ContainsFunc(l.imports, func(stored storedImport) bool { return stored.offset < offset })
	if l.truncating || !dropsImport && offset < l.firstOffset+truncationRecordCount {
		return 0, false
	}
	l.truncating, l.requestedOffset = true, max(l.requestedOffset, offset)
	return offset, true
}

func (l *ledger) endTruncation(offset uint64, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.truncating = false
	if err != nil {
		return
	}
	if offset > l.firstOffset {
		l.ids, l.firstOffset = l.ids[offset-l.firstOffset:], offset
	}
	l.imports = slices.DeleteFunc(l.imports, func(stored storedImport) bool {
		if stored.offset < offset {
			stored.releaseSpace()
		}
		return stored.offset < offset
	})
}
