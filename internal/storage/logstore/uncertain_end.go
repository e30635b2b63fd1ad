package logstore

// A binary of cluster version 2 or 3 acknowledged a frame before anything else on the disk named it. Invalid
// bytes after its last frame may therefore be acknowledged writes, and make the end of every log uncertain (I7).

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"
)

const (
	// uncertainEndValueName is 1 from the boot that found such bytes until ClearUncertainEnd. Cluster version 3 uses it in the same way.
	uncertainEndValueName = "has_uncertain_end"
	// checkedBootValueName holds the ID of the last boot of a later binary below format 4, once that boot has no new uncertain end.
	checkedBootValueName = "checked-end-boot"
	// UncertainEndValuePrefix starts the names of the values that SetUncertainEnd and ClearUncertainEnd delete.
	UncertainEndValuePrefix = "uncertain-end/"
)

type uncertainEnd struct {
	isSet atomic.Bool
	// isNew is immutable after Open.
	isNew bool
}

// loadUncertainEnd adds its result to the boot's first write, after which no replay finds the invalid bytes again.
func (s *Store) loadUncertainEnd(write *Write) error {
	stored, storedErr := s.GetValue(uncertainEndValueName)
	bootID, bootErr := s.GetValue(checkedBootValueName)
	end, isSet := &s.history.uncertainEnd, slices.Equal(stored, []byte{1})
	if !s.canUseFormat4() {
		isChecked := len(bootID) == 8 && s.history.earlierBoots[binary.BigEndian.Uint64(bootID)] == s.history.syncCount.Load()
		if end.isNew = !isChecked && (isSet || s.segments.HasDiscardedFrame()); end.isNew {
			write.SetValue(uncertainEndValueName, []byte{1})
		} else {
			s.markCheckedBoot(write)
		}
	}
	end.isSet.Store(isSet || end.isNew)
	return errors.Join(storedErr, bootErr)
}

func (s *Store) markCheckedBoot(write *Write) {
	write.SetValue(checkedBootValueName, appendUint64s(nil, s.config.BootID))
}

// HasUncertainEnd reports whether the logs may lack acknowledged writes that no log report of cluster version 4 bounds.
func (s *Store) HasUncertainEnd() bool { return s.history.uncertainEnd.isSet.Load() }

// HasNewUncertainEnd is HasUncertainEnd at Open, unless a boot has called RecordUncertainEndHandled since that frame.
func (s *Store) HasNewUncertainEnd() bool { return s.history.uncertainEnd.isNew }

// RecordUncertainEndHandled ends HasNewUncertainEnd for later boots. No other commit may be running.
func (s *Store) RecordUncertainEndHandled() error {
	write := &Write{}
	s.markCheckedBoot(write)
	return s.Commit(write)
}

// SetUncertainEnd is for a store that may have lost writes in another way. No other commit may be running.
func (s *Store) SetUncertainEnd() error {
	s.history.uncertainEnd.isSet.Store(true)
	return s.Commit(newUncertainEndWrite(1))
}

func newUncertainEndWrite(value byte) *Write {
	write := &Write{}
	write.SetValue(uncertainEndValueName, []byte{value})
	write.add(operation{kind: operationDeleteRange, key: makeValueKey(UncertainEndValuePrefix), value: makeValueKey(UncertainEndValuePrefix + "\xff")})
	return write
}

// ClearUncertainEnd passes commit the write that ends HasUncertainEnd, if that is true.
func (s *Store) ClearUncertainEnd(commit func(*Write) error) error {
	if !s.HasUncertainEnd() {
		return nil
	}
	err := commit(newUncertainEndWrite(0))
	s.history.uncertainEnd.isSet.Store(err != nil)
	return err
}
