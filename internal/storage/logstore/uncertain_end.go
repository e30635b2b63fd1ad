package logstore

// A binary of cluster version 2 or 3 acknowledged a frame before anything else on the disk named it, and no format
// below 4 says which binary wrote a frame. Invalid bytes after the last one may therefore be acknowledged writes,
// and make the end of every log uncertain (I7).

import (
	"slices"
	"sync/atomic"
)

// uncertainEndValueName is 1 while a log may lack acknowledged writes, as in cluster version 3.
const uncertainEndValueName = "has_uncertain_end"

type uncertainEnd struct {
	isSet atomic.Bool
	// isNew is immutable after Open.
	isNew bool
}

// loadUncertainEnd adds its result to the boot's first write, after which no replay finds the invalid bytes again.
func (s *Store) loadUncertainEnd(write *Write) error {
	stored, err := s.GetValue(uncertainEndValueName)
	end := &s.history.uncertainEnd
	if end.isNew = !s.canUseFormat4() && s.segments.HasDiscardedFrame(); end.isNew {
		write.SetValue(uncertainEndValueName, []byte{1})
	}
	end.isSet.Store(end.isNew || slices.Equal(stored, []byte{1}))
	return err
}

// HasUncertainEnd reports whether the logs may lack acknowledged writes that no log report of cluster version 4 bounds.
func (s *Store) HasUncertainEnd() bool { return s.history.uncertainEnd.isSet.Load() }

// HasNewUncertainEnd reports whether this boot's Open found such bytes.
func (s *Store) HasNewUncertainEnd() bool { return s.history.uncertainEnd.isNew }

// SetUncertainEnd is for a store that may have lost writes in another way. It changes only the memory.
func (s *Store) SetUncertainEnd() { s.history.uncertainEnd.isSet.Store(true) }

// SaveUncertainEnd is SetUncertainEnd, and passes commit the write that makes it durable.
func (s *Store) SaveUncertainEnd(commit func(*Write) error) error {
	s.SetUncertainEnd()
	return commit(newUncertainEndWrite(1))
}

func newUncertainEndWrite(value byte) *Write {
	write := &Write{}
	write.SetValue(uncertainEndValueName, []byte{value})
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
