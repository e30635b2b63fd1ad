package node

// A node stores the IDs of the groups in which it knows of damage. After a restart, each of
// these replicas counts as damaged until it has been read again, which lists its damage for repair (I12).

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/storage/logstore"
	"github.com/milvale/sidelog/internal/wakeup"
)

const damagedGroupsValueName = "damaged_groups"

// persistedDamagedGroups is the stored list of damaged groups.
type persistedDamagedGroups struct {
	mutex    sync.Mutex
	savedIDs []uint64
}

// loadDamagedGroups must precede the first description of a replica.
func (d *entryDamage) loadDamagedGroups(store *logstore.Store) error {
	data, err := store.GetValue(damagedGroupsValueName)
	if err == nil && data != nil {
		err = json.Unmarshal(data, &d.memory.savedIDs)
	}
	if err != nil {
		return fmt.Errorf("load the list of damaged groups: %w", err)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.uncheckedIDs = slices.Clone(d.memory.savedIDs)
	return nil
}

// saveDamagedGroups stores the current list if it has changed.
func (n *Node) saveDamagedGroups() error {
	memory := &n.damagedEntries.memory
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	groupIDs := slices.Sorted(maps.Keys(n.countDamageByGroup()))
	if slices.Equal(groupIDs, memory.savedIDs) {
		return nil
	}
	data, err := json.Marshal(groupIDs)
	if err != nil {
		return err
	}
	memory.savedIDs = groupIDs
	return n.settings.values.saveValue(damagedGroupsValueName, data)
}

// recheckDamagedGroups reads the replicas that were damaged before the start.
func (n *Node) recheckDamagedGroups() {
	d := n.damagedEntries
	for isRunning := true; isRunning; isRunning = wakeup.Sleep(n.ctx, maxRepairDelay) {
		d.mutex.Lock()
		groupIDs := slices.Clone(d.uncheckedIDs)
		d.mutex.Unlock()
		if len(groupIDs) == 0 {
			return
		}
		for _, groupID := range groupIDs {
			// For allGroupsID this reads the tables, and finds no replica.
			if _, err := n.CheckReplica(n.ctx, groupID, 0, 0); err == nil || api.GetCode(err) == api.Code_CODE_REPLICA_NOT_FOUND {
				d.mutex.Lock()
				d.uncheckedIDs = slices.DeleteFunc(d.uncheckedIDs, func(other uint64) bool { return other == groupID })
				d.mutex.Unlock()
			}
		}
	}
}
