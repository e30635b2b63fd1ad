package node

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

const (
	addressesValueName = "addresses"
	retentionValueName = "default_retention"
)

// settings holds what a node learns from the meta group. It is persisted, so
// that groups restart and serve while the meta group is down.
type settings struct {
	*lifecycle
	values *valueWriter

	// mutex orders updates.
	mutex     sync.Mutex
	addresses atomic.Pointer[map[uint64]string]
	retention atomic.Pointer[api.Retention]
	// retentionTime is when the meta leader last sent the default to this process, or nil.
	retentionTime atomic.Pointer[time.Time]
	displaced     displacedNames
}

// defaultRetentionLease is shorter than the silence after which the meta leader
// stops waiting for a node, and acknowledges a new default without it.
const defaultRetentionLease = 3 * time.Second

// isRetentionCurrent reports whether the default may truncate. Otherwise it may have been lifted unnoticed.
func (s *settings) isRetentionCurrent() bool {
	confirmed := s.retentionTime.Load()
	return confirmed != nil && time.Since(*confirmed) < defaultRetentionLease
}

func (s *settings) load(store *logstore.Store) error {
	addresses, retention := map[uint64]string{}, &api.Retention{}
	data, err := store.GetValue(addressesValueName)
	if err == nil && data != nil {
		err = json.Unmarshal(data, &addresses)
	}
	if err == nil {
		data, err = store.GetValue(retentionValueName)
	}
	if err == nil {
		err = retention.UnmarshalVT(data)
	}
	if err != nil {
		return fmt.Errorf("load node settings: %w", err)
	}
	s.addresses.Store(&addresses)
	s.retention.Store(retention)
	return s.displaced.load(store)
}

// valueWriter saves the node's named values in the main store.
type valueWriter struct {
	ctx context.Context
	// writer is set before the first saveValue.
	writer *logstore.Writer
}

// saveValue queues a value without waiting for it, so that a stalled disk cannot hold up its caller.
func (w *valueWriter) saveValue(name string, value []byte) error {
	write := &logstore.Write{}
	write.SetValue(name, value)
	w.writer.Submit(write)
	return context.Cause(w.ctx)
}

// GetAddress returns the address of a store, or "" if it is unknown.
func (s *settings) GetAddress(storeID uint64) string {
	if storeID == s.storeID {
		return s.address
	}
	return (*s.addresses.Load())[storeID]
}

// ListAddresses returns the address of every known store.
func (s *settings) ListAddresses() map[uint64]string { return maps.Clone(*s.addresses.Load()) }

// SetAddresses adds or replaces addresses. They are durable before any replica that is created later.
func (s *settings) SetAddresses(changes map[uint64]string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	addresses := s.ListAddresses()
	if maps.Copy(addresses, changes); maps.Equal(addresses, *s.addresses.Load()) {
		return nil
	}
	s.addresses.Store(&addresses)
	data, err := json.Marshal(addresses)
	if err != nil {
		return err
	}
	return s.values.saveValue(addressesValueName, data)
}

// SetDefaultRetention sets or confirms the retention of the groups that have none of their own.
func (s *settings) SetDefaultRetention(retention *api.Retention) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.retentionTime.Store(new(time.Now()))
	if retention = cmp.Or(retention.CloneVT(), &api.Retention{}); retention.EqualVT(s.retention.Load()) {
		return nil
	}
	s.retention.Store(retention)
	data, err := retention.MarshalVT()
	if err != nil {
		return err
	}
	return s.values.saveValue(retentionValueName, data)
}
