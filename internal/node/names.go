package node

// A group loses its name when it is deleted or replaced without its majority,
// or when another group took the name after a recovery of the meta group. Its
// replicas may still form a majority, so each node that learns of the loss
// refuses that name permanently (I11). The group stays reachable under
// pb.Descriptor.GetDisplacedName for as long as it has replicas.

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

const displacedNamesValueName = "displaced_names"

// displacedNames maps the ID of each local group that has lost its name to its displaced name.
type displacedNames struct {
	// mutex orders updates, which replace the map.
	mutex sync.Mutex
	names atomic.Pointer[map[uint64]string]
}

func (d *displacedNames) load(store *logstore.Store) error {
	var names map[uint64]string
	data, err := store.GetValue(displacedNamesValueName)
	if err == nil && data != nil {
		err = json.Unmarshal(data, &names)
	}
	if err != nil {
		return fmt.Errorf("load the displaced group names: %w", err)
	}
	d.names.Store(&names)
	return nil
}

// getName returns "" if the group has its own name.
func (d *displacedNames) getName(groupID uint64) string { return (*d.names.Load())[groupID] }

// findGroupID returns the local group with that displaced name, or 0.
func (d *displacedNames) findGroupID(name string) uint64 {
	if groupID := pb.ParseDisplacedName(name); name != "" && d.getName(groupID) == name {
		return groupID
	}
	return 0
}

// checkTarget refuses a name that the group has lost. It returns the target as the replica knows it.
func (d *displacedNames) checkTarget(target replica.Target) (replica.Target, error) {
	switch name := d.getName(target.GroupID); {
	case name == "":
		return target, nil
	case target.Name == "" || target.Name == name:
		return replica.Target{GroupID: target.GroupID}, nil
	case pb.ParseDisplacedName(target.Name) == target.GroupID:
		// The catalog may list the group under another displaced name.
		return target, api.Refusedf(api.Code_CODE_REPLICA_NOT_FOUND, "this node does not serve group %s", target)
	default:
		return target, newLostNameError(target.GroupID)
	}
}

// watch runs on the worker, where it is ordered with the EndWatches call of RevokeNames.
func (d *displacedNames) watch(set *replica.Set, watcher *replica.Watcher) {
	var err error
	if watcher.Target, err = d.checkTarget(watcher.Target); err != nil {
		watcher.Notify(err)
	} else {
		set.Watch(watcher)
	}
}

func newLostNameError(groupID uint64) *api.Error {
	return api.Refusedf(api.Code_CODE_GROUP_NOT_FOUND, "the group with ID %d no longer has this name: open the group again", groupID)
}

// rename gives summary the group's present name.
func (d *displacedNames) rename(summary *pb.ReplicaSummary) {
	if name := d.getName(summary.GetGroup().GetGroupId()); name != "" {
		summary.Group = summary.Group.WithName(name)
	}
}

// RevokeNames makes the local replicas of groupIDs refuse their names. It ignores groups without one.
func (n *Node) RevokeNames(ctx context.Context, groupIDs []uint64) error {
	displaced := &n.settings.displaced
	displaced.mutex.Lock()
	defer displaced.mutex.Unlock()
	summaries, err := n.ListReplicas(ctx)
	if err != nil {
		return err
	}
	groupIDs = slices.Sorted(slices.Values(groupIDs))
	names := map[uint64]string{}
	var newIDs []uint64
	for _, summary := range summaries {
		groupID := summary.Group.GetGroupId()
		if name := displaced.getName(groupID); name != "" {
			names[groupID] = name
		} else if _, isRevoked := slices.BinarySearch(groupIDs, groupID); isRevoked {
			names[groupID], newIDs = summary.Group.GetDisplacedName(), append(newIDs, groupID)
		}
	}
	if len(newIDs) == 0 {
		return nil
	}
	displaced.names.Store(&names)
	for _, groupID := range newIDs {
		n.workers.getWorker(groupID).post(task{run: func(set *replica.Set) { set.EndWatches(groupID, newLostNameError(groupID)) }})
	}
	data, err := json.Marshal(names)
	if err != nil {
		return err
	}
	return n.settings.values.saveValue(displacedNamesValueName, data)
}

// ListDeletedGroupIDs returns, in ascending order, the groups that this store knows to be deleted, or else replaced.
func (n *Node) ListDeletedGroupIDs(ctx context.Context, isReplaced bool) ([]uint64, error) {
	groupIDs, err := queryAllWorkers(ctx, n.workers, func(set *replica.Set) []uint64 { return set.ListDeletedGroupIDs(isReplaced) })
	return slices.Sorted(slices.Values(slices.Concat(groupIDs...))), err
}
