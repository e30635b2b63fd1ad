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
	"github.com/milvale/sidelog/internal/storage/identity"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

const (
	addressesValueName = "addresses"
	retentionValueName = "default_retention"
)

// settings holds what a node learns from the meta group. It is persisted, so
// that groups restart and serve while the meta group is down.
type settings struct {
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

// saveValue queues a value without waiting for it, so that a stalled disk cannot hold up its caller.
func (n *Node) saveValue(name string, value []byte) error {
	write := &logstore.Write{}
	write.SetValue(name, value)
	n.writer.Submit(write)
	return context.Cause(n.ctx)
}

// GetAddress returns the address of a store, or "" if it is unknown.
func (n *Node) GetAddress(storeID uint64) string {
	if storeID == n.storeID {
		return n.config.Address
	}
	return (*n.settings.addresses.Load())[storeID]
}

// ListAddresses returns the address of every known store.
func (n *Node) ListAddresses() map[uint64]string { return maps.Clone(*n.settings.addresses.Load()) }

// SetAddresses adds or replaces addresses. They are durable before any replica that is created later.
func (n *Node) SetAddresses(changes map[uint64]string) error {
	n.settings.mutex.Lock()
	defer n.settings.mutex.Unlock()
	addresses := n.ListAddresses()
	if maps.Copy(addresses, changes); maps.Equal(addresses, *n.settings.addresses.Load()) {
		return nil
	}
	n.settings.addresses.Store(&addresses)
	data, err := json.Marshal(addresses)
	if err != nil {
		return err
	}
	return n.saveValue(addressesValueName, data)
}

// SetDefaultRetention sets or confirms the retention of the groups that have none of their own.
func (n *Node) SetDefaultRetention(retention *api.Retention) error {
	n.settings.mutex.Lock()
	defer n.settings.mutex.Unlock()
	defer n.settings.retentionTime.Store(new(time.Now()))
	if retention = cmp.Or(retention.CloneVT(), &api.Retention{}); retention.EqualVT(n.settings.retention.Load()) {
		return nil
	}
	n.settings.retention.Store(retention)
	data, err := retention.MarshalVT()
	if err != nil {
		return err
	}
	return n.saveValue(retentionValueName, data)
}

// ClusterID returns the ID of the store's cluster, or 0 before it has joined one.
func (n *Node) ClusterID() uint64 { return n.directory.GetRecord().ClusterID }

// SetClusterID binds the data directory to a cluster for good.
func (n *Node) SetClusterID(clusterID uint64) error {
	if n.ClusterID() == 0 {
		if err := n.directory.UpdateRecord(func(i *identity.Record) { i.ClusterID = cmp.Or(i.ClusterID, clusterID) }); err != nil {
			return err
		}
	}
	if current := n.ClusterID(); current != clusterID {
		return api.Refusedf(api.Code_CODE_CONFLICT, "data directory %s belongs to cluster %016x, not %016x", n.config.Directory, current, clusterID)
	}
	return nil
}
