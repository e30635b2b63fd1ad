package logstore

import (
	"errors"
	"fmt"
	"slices"
)

// GetTerm returns the term of an entry, or of the base. It returns false for any other index.
func (l *Log) GetTerm(index uint64) (uint64, bool) {
	if index < l.base.Index || index > l.last.Index {
		return 0, false
	}
	if l.lastTermIndex != 0 && index >= l.lastTermIndex {
		return l.last.Term, true
	}
	for _, start := range slices.Backward(l.state.TermStarts) {
		if start.Index <= index {
			return start.Term, true
		}
	}
	return l.base.Term, true
}

// GetPosition returns the position of an entry, or of the base. That of a damaged
// entry is known if the checkpoint holds it, or if the next entry is intact.
// After a success, the next call for the same entry cannot fail.
func (l *Log) GetPosition(index uint64) (Position, error) {
	switch {
	case index == l.last.Index && !l.lacksLastTotals:
		return l.last, nil
	case index == l.base.Index:
		return l.GetBase(), nil
	case index != 0 && index == l.checkpointed.Index:
		return l.checkpointed, nil
	case index >= l.GetFirstCachedIndex():
		return l.readPosition(index)
	}
	if term, exists := l.GetTerm(index); !exists || l.lastRead == nil || l.lastRead.Index != index || l.lastRead.Term != term {
		position, err := l.readPosition(index)
		if err != nil {
			return Position{}, err
		}
		l.lastRead = &position
	}
	return *l.lastRead, nil
}

// FindFirstPayloadEnd returns the offset after the first sideloaded record, or 0 if there is none or its entry is unreadable.
func (l *Log) FindFirstPayloadEnd() uint64 {
	if len(l.files) == 0 {
		return 0
	}
	position, _ := l.GetPosition(l.files[0].Index)
	return position.NextOffset
}

func (l *Log) readPosition(index uint64) (Position, error) {
	entry, err := l.GetEntry(index)
	if err == nil {
		return entry.Position, nil
	}
	if AsDamagedEntry(err) != nil && index < l.last.Index {
		if next, nextErr := l.GetEntry(index + 1); nextErr == nil {
			if position, isKnown := next.derivePrevious(); isKnown {
				position.Term, _ = l.GetTerm(index)
				return position, nil
			}
		}
	}
	return Position{}, err
}

// GetEntry returns one retained entry.
func (l *Log) GetEntry(index uint64) (entry *Entry, err error) {
	err = l.VisitEntries(index, index, func(e *Entry) bool {
		entry = e
		return false
	})
	return entry, err
}

// VisitEntries visits the retained entries from first through last until visit returns false.
func (l *Log) VisitEntries(first, last uint64, visit func(*Entry) bool) error {
	if first <= l.base.Index || last > l.last.Index {
		return fmt.Errorf("read entries [%d, %d] of group %d, which holds (%d, %d]", first, last, l.groupID, l.base.Index, l.last.Index)
	}
	firstCached := l.last.Index + 1 - uint64(len(l.cache))
	if first < firstCached {
		proceed := true
		err := l.store.VisitEntries(l.groupID, first, min(last, firstCached-1), func(entry *Entry) bool {
			l.raiseLastTotals(entry.Position)
			proceed = visit(entry)
			return proceed
		})
		if errors.Is(err, ErrEntryMissing) {
			return fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		if err != nil || !proceed {
			return err
		}
	}
	for index := max(first, firstCached); index <= last; index++ {
		if !visit(l.cache[index-firstCached]) {
			break
		}
	}
	return nil
}
