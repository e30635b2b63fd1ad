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
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/logstore"
	"github.com/milvale/sidelog/internal/wakeup"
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
	retention atomic.Pointer[defaultRetention]
	displaced displacedNames

	// reportSignal asks for a report to the meta leader, and confirmationSignal announces its answer.
	reportSignal, confirmationSignal chan struct{}
}

// defaultRetention is the cluster's default, as far as this node knows it.
type defaultRetention struct {
	policy *api.Retention
	// requestTime is zero, or precedes a moment at which policy was in effect according to a quorum of the meta group.
	requestTime time.Time
}

// isCurrent reports whether the policy may truncate or refuse. Otherwise it may have been lifted unnoticed.
func (d *defaultRetention) isCurrent() bool {
	return time.Since(d.requestTime) < pb.DefaultRetentionLease
}

func newSettings(lifecycle *lifecycle, values *valueWriter) *settings {
	return &settings{lifecycle: lifecycle, values: values, reportSignal: make(chan struct{}, 1), confirmationSignal: make(chan struct{}, 1)}
}

func (s *settings) load(store *logstore.Store) error {
	addresses, err := loadAddresses(store)
	retention := &api.Retention{}
	if err := cmp.Or(err, loadMessage(store, retentionValueName, retention)); err != nil {
		return fmt.Errorf("load node settings: %w", err)
	}
	s.addresses.Store(&addresses)
	s.retention.Store(&defaultRetention{policy: retention})
	return s.displaced.load(store)
}

func loadAddresses(store *logstore.Store) (map[uint64]string, error) {
	addresses := map[uint64]string{}
	data, err := store.GetValue(addressesValueName)
	if err == nil && data != nil {
		err = json.Unmarshal(data, &addresses)
	}
	return addresses, err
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

func (w *valueWriter) saveMessage(name string, message interface{ MarshalVT() ([]byte, error) }) error {
	data, err := message.MarshalVT()
	if err != nil {
		return err
	}
	return w.saveValue(name, data)
}

// loadMessage leaves message empty if the value does not exist.
func loadMessage(store *logstore.Store, name string, message interface{ UnmarshalVT([]byte) error }) error {
	data, err := store.GetValue(name)
	if err != nil {
		return err
	}
	return message.UnmarshalVT(data)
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

// GetReportSignal returns a channel on which the node asks for a prompt call of ConfirmDefaultRetention.
func (s *settings) GetReportSignal() <-chan struct{} { return s.reportSignal }

// fetchDefaultRetention returns a default that was in effect at some moment during the call, or nil.
func (s *settings) fetchDefaultRetention(ctx context.Context) *api.Retention {
	ctx, cancel := context.WithTimeout(ctx, pb.DefaultRetentionLease)
	defer cancel()
	startTime := time.Now()
	for wakeup.Notify(s.reportSignal); wakeup.SleepUnlessNotified(ctx, pb.DefaultRetentionLease, s.confirmationSignal); {
		if current := s.retention.Load(); !current.requestTime.Before(startTime) {
			return current.policy
		}
	}
	return nil
}

// ConfirmDefaultRetention sets the retention of the groups that have none of their own. A quorum of the meta group confirmed it after requestTime.
func (s *settings) ConfirmDefaultRetention(retention *api.Retention, requestTime time.Time) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer wakeup.Notify(s.confirmationSignal)
	retention = cmp.Or(retention.CloneVT(), &api.Retention{})
	if former := s.retention.Swap(&defaultRetention{retention, requestTime}); retention.EqualVT(former.policy) {
		return nil
	}
	return s.values.saveMessage(retentionValueName, retention)
}
