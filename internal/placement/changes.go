package placement

// This file is the meta group's side of rpc/catalog_version.go. The catalog's
// version is Service.nextOffset, so every meta replica derives the changes from the log.

import (
	"context"
	"errors"
	"hash/maphash"
	"maps"
	"time"

	"google.golang.org/grpc"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/control"
	"github.com/milvale/sidelog/internal/placement/metapb"
	"github.com/milvale/sidelog/internal/rpc"
)

// errChangePending makes leader.update call its change again after the next round.
var errChangePending = api.Refusedf(api.Code_CODE_UNAVAILABLE, "another change of the same setting has not committed yet")

// minRetainedChangeCount is the size from which a changeTable forgets, and so refuses old requests whose setting is unchanged.
const minRetainedChangeCount = 1 << 16

// settingKey names a store's record or a group's. The zero value names the default retention.
type settingKey struct {
	storeID   uint64
	groupName string
}

var settingSeed = maphash.MakeSeed()

func (k settingKey) computeHash() uint64 { return maphash.Comparable(settingSeed, k) }

// changeTable holds the catalog version of each setting's last change, if that is after forgottenVersion.
type changeTable struct {
	// versions is keyed by settingKey.computeHash, which keeps a million entries small. A collision only makes a caller repeat its request.
	versions                          map[uint64]uint64
	forgottenVersion, snapshotVersion uint64
	// versionTimes holds when this node applied each of the latest versions, oldest first.
	versionTimes []time.Time
}

// recordMutation takes in the mutation that is about to bring committed to version.
func (t *changeTable) recordMutation(committed *catalog.Catalog, mutation *metapb.Mutation, version uint64) {
	if t.versions == nil {
		t.versions = map[uint64]uint64{}
	}
	if mutation.DefaultRetention != nil {
		t.versions[settingKey{}.computeHash()] = version
	}
	if mutation.JobSettings != nil {
		t.versions[jobSettingsKey.computeHash()] = version
	}
	for _, store := range mutation.Stores {
		t.versions[settingKey{storeID: store.Id}.computeHash()] = version
	}
	for _, group := range mutation.Groups {
		if !group.KeepsSettings {
			t.versions[settingKey{groupName: group.Config.Name}.computeHash()] = version
		}
	}
	for _, groupID := range mutation.DeletedGroupIds {
		if group := committed.Groups[groupID]; group != nil {
			t.versions[settingKey{groupName: group.Config.Name}.computeHash()] = version
		}
	}
}

// recordSnapshot forgets the changes before the previous snapshot, which bounds the table.
func (t *changeTable) recordSnapshot(version uint64) {
	if len(t.versions) < minRetainedChangeCount {
		t.snapshotVersion = version
		return
	}
	t.forgottenVersion, t.snapshotVersion = max(t.forgottenVersion, t.snapshotVersion), version
	maps.DeleteFunc(t.versions, func(_, changed uint64) bool { return changed <= t.forgottenVersion })
}

// checkUnchanged refuses a request that names a version before the setting's last change. Version 0 passes.
func (t *changeTable) checkUnchanged(key settingKey, version uint64) error {
	changed := max(t.versions[key.computeHash()], t.forgottenVersion)
	if version == 0 || changed <= version {
		return nil
	}
	failure := api.Refusedf(api.Code_CODE_CONFLICT,
		"the request began at catalog version %d, and another one may have changed its setting at version %d: check the setting, and repeat the request if needed", version, changed)
	failure.Superseded = true
	return failure
}

// changeSetting runs change under the lock, unless that would undo a later request. isInEffect means that the committed
// setting has the requested value. change must then still write the setting, so that it supersedes the earlier requests.
func (l *leader) changeSetting(ctx context.Context, key settingKey, isInEffect bool, change func() error) error {
	if err := l.checkChange(ctx, key, isInEffect); err != nil {
		return err
	}
	if err := change(); err != nil {
		return err
	}
	l.pendingRounds[key] = l.plannedRound + 1
	return nil
}

// checkChange is the check of changeSetting.
func (l *leader) checkChange(ctx context.Context, key settingKey, isInEffect bool) error {
	if l.pendingRounds[key] > l.committedRound {
		return errChangePending
	} else if isInEffect {
		return nil
	}
	return l.service.changes.checkUnchanged(key, rpc.GetCatalogVersion(ctx))
}

// checkCreation refuses to create a group whose name was freed after the request began. It needs the lock.
func (l *leader) checkCreation(ctx context.Context, name string) error {
	record := l.service.catalog.FindGroup(name)
	switch {
	case record == nil:
		return l.service.changes.checkUnchanged(settingKey{groupName: name}, rpc.GetCatalogVersion(ctx))
	case l.deletionCounts[record.Config.GroupId] > 0, l.controller.GetConfig(record.Config.GroupId) == nil:
		return errChangePending // The group may be sealed for its deletion already.
	default:
		return nil
	}
}

// shouldRepeatChange reports whether a change that failed with err may have another result after the next round.
func shouldRepeatChange(err error) bool {
	return control.NeedsLiveness(err) || errors.Is(err, errChangePending)
}

// runChangeOnLeader is runOnLeader for a request that changes a setting, and has just arrived.
func runChangeOnLeader[Request, Response any](
	ctx context.Context, s *Service, request Request,
	local func(*leader, context.Context, Request) (*Response, error),
	remote func(api.ClusterClient, context.Context, Request, ...grpc.CallOption) (*Response, error),
) (*Response, error) {
	return runAtVersion(ctx, s, rpc.GetArrivalTime(ctx), func(ctx context.Context) (*Response, error) { return runOnLeader(ctx, s, request, local, remote) })
}
