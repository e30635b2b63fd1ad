package logstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// Stamp names a durable state of a store. SyncCount increases across boots.
type Stamp struct {
	BootID, SyncCount uint64
}

// history holds what detects a store that has gone backwards (I7): the last
// sync count of each of this store's boots, and the last stamp seen from each peer.
type history struct {
	// earlierBoots is immutable after Open.
	earlierBoots map[uint64]uint64
	syncCount    atomic.Uint64

	mutex          sync.Mutex
	witnesses      map[uint64]Stamp
	dirtyWitnesses map[uint64]struct{}
}

func (s *Store) loadHistory() error {
	h := &s.history
	h.earlierBoots, h.witnesses, h.dirtyWitnesses = map[uint64]uint64{}, map[uint64]Stamp{}, map[uint64]struct{}{}
	err := scanUint64s(s.reader, prefixBoot, 1, func(bootID uint64, values []uint64) {
		h.earlierBoots[bootID] = values[0]
		h.syncCount.Store(max(h.syncCount.Load(), values[0]))
	})
	return errors.Join(err, scanUint64s(s.reader, prefixWitness, 2, func(storeID uint64, values []uint64) {
		h.witnesses[storeID] = Stamp{BootID: values[0], SyncCount: values[1]}
	}))
}

// scanUint64s visits the keys of one prefix whose values are valueCount integers.
func scanUint64s(reader pebble.Reader, prefix byte, valueCount int, visit func(id uint64, values []uint64)) error {
	return scan(reader, makePrefixBounds(prefix), func(key, value []byte) error {
		values := make([]uint64, valueCount)
		if _, err := binary.Decode(value, binary.BigEndian, values); err != nil {
			return fmt.Errorf("%w: decode key %x: %w", ErrDamaged, key, err)
		}
		visit(getKeyPart(key, 0), values)
		return nil
	})
}

// recordBoot makes this boot's ID durable before any peer can see it.
func (s *Store) recordBoot() error {
	if _, used := s.history.earlierBoots[s.config.BootID]; used {
		return fmt.Errorf("boot ID %x was used before", s.config.BootID)
	}
	write := &Write{}
	if s.hasKeyIndex.Load() {
		s.markKeyIndex(write)
	}
	return s.commitBatch([]*Write{write}, true)
}

// GetStamp returns a stamp that covers every completed commit.
func (s *Store) GetStamp() Stamp {
	return Stamp{BootID: s.config.BootID, SyncCount: s.history.syncCount.Load()}
}

// HasReached reports whether the state named by stamp is in this store's past.
// If a peer has witnessed a stamp that is not, the store has lost writes.
func (s *Store) HasReached(stamp Stamp) bool {
	if stamp.BootID == s.config.BootID {
		return stamp.SyncCount <= s.history.syncCount.Load()
	}
	return stamp.SyncCount <= s.history.earlierBoots[stamp.BootID]
}

// GetWitness returns the latest stamp seen from a peer, or the zero Stamp.
func (s *Store) GetWitness(storeID uint64) Stamp {
	s.history.mutex.Lock()
	defer s.history.mutex.Unlock()
	return s.history.witnesses[storeID]
}

// RecordWitness notes a peer's stamp. The next commit makes it durable.
func (s *Store) RecordWitness(storeID uint64, stamp Stamp) {
	h := &s.history
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if stamp.SyncCount > h.witnesses[storeID].SyncCount {
		h.witnesses[storeID] = stamp
		h.dirtyWitnesses[storeID] = struct{}{}
	}
}

// HasUnsavedWitnesses reports whether an empty commit would save anything.
func (s *Store) HasUnsavedWitnesses() bool {
	s.history.mutex.Lock()
	defer s.history.mutex.Unlock()
	return len(s.history.dirtyWitnesses) > 0
}

func (h *history) saveWitnesses(batch *pebble.Batch) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for storeID := range h.dirtyWitnesses {
		stamp := h.witnesses[storeID]
		_ = batch.Set(makeKey(prefixWitness, storeID), appendUint64s(nil, stamp.BootID, stamp.SyncCount), nil)
	}
	clear(h.dirtyWitnesses)
}
