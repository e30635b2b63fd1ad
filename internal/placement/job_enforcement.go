package placement

// Job settings are enforced once no node without them can lead a group. A node gets them with its reports, and with any
// vote that a node with them casts. If a node has not confirmed them, only earlier votes can make it a leader. Any majority
// of such votes includes one from a node that has confirmed, so the meta leader asks those nodes for their replicas' terms.

import (
	"context"
	"slices"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement/control"
	"github.com/milvale/sidelog/internal/placement/metapb"
	"github.com/milvale/sidelog/internal/placement/overview"
	"github.com/milvale/sidelog/internal/wakeup"
)

// jobConfirmations is what the reports say about one version of the job settings.
type jobConfirmations struct {
	confirmedIDs []uint64
	// liveAddresses holds the live members.
	liveAddresses map[uint64]string
	// missingAddresses lists the members that have not confirmed, or else the majority of a group that has not synced.
	missingAddresses []string
}

// waitForEnforcement also returns the nodes that have not confirmed version.
func (l *leader) waitForEnforcement(ctx context.Context, version uint64) (addresses []string, err error) {
	for {
		var confirmations jobConfirmations
		err := l.waitUntil(ctx, func(c *control.Controller) (isSufficient bool) {
			confirmations, isSufficient = l.countJobConfirmations(c, version)
			return isSufficient
		})
		if err != nil || len(confirmations.missingAddresses) == 0 || l.areTermsSettled(ctx, confirmations) {
			return slices.Sorted(slices.Values(confirmations.missingAddresses)), err
		}
		if !wakeup.Sleep(ctx, control.ReportInterval) {
			return slices.Sorted(slices.Values(confirmations.missingAddresses)), ctx.Err()
		}
	}
}

// countJobConfirmations reports whether every live member has confirmed version, and every election needs a vote that carries it.
func (l *leader) countJobConfirmations(c *control.Controller, version uint64) (result jobConfirmations, isSufficient bool) {
	result.liveAddresses, isSufficient = map[uint64]string{}, true
	var unsavedIDs, deadIDs []uint64
	for storeID, isLive := range c.ListLiveness() {
		if !overview.IsMember(&api.NodeStatus{State: l.service.catalog.Stores[storeID].GetState()}) {
			continue
		}
		applied := l.appliedSettings[storeID]
		if applied.savedJobVersion < version {
			unsavedIDs = append(unsavedIDs, storeID)
		}
		if applied.jobVersion < version {
			result.missingAddresses = append(result.missingAddresses, c.GetAddress(storeID))
			isSufficient = isSufficient && !isLive && !c.IsLivenessUnknown(storeID)
		} else {
			result.confirmedIDs = append(result.confirmedIDs, storeID)
		}
		if isLive {
			result.liveAddresses[storeID] = c.GetAddress(storeID)
		} else {
			deadIDs = append(deadIDs, storeID)
		}
	}
	if isSufficient && c.FormsMajority(unsavedIDs) {
		result.missingAddresses, isSufficient = nil, false
		for _, storeID := range unsavedIDs {
			result.missingAddresses = append(result.missingAddresses, c.GetAddress(storeID))
		}
	}
	// Only a live node can be asked for its votes, and only one that has synced version still has it after a restart.
	return result, isSufficient && (len(result.missingAddresses) == 0 || !c.FormsMajority(append(deadIDs, unsavedIDs...)))
}

// areTermsSettled reports whether no live node may have elected a leader that has not confirmed.
func (l *leader) areTermsSettled(ctx context.Context, confirmations jobConfirmations) bool {
	inventory := l.service.takeInventory(ctx, confirmations.liveAddresses, &metapb.ListReplicasRequest{OmittedLeaderIds: confirmations.confirmedIDs})
	isSettled := len(inventory.failures) == 0
	l.inspect(func(c *control.Controller) {
		for _, replicas := range inventory.replicas {
			for _, replica := range replicas {
				isSettled = isSettled && c.IsTermSettled(replica, confirmations.confirmedIDs)
			}
		}
	})
	return isSettled
}
