package replica

import (
	"slices"

	"github.com/milvale/sidelog/api"
)

// ErrReplicasLagging refuses a payload until a quorum of the replicas that hold it has every earlier
// payload. The refusal waits for that quorum or for the next tick, so the caller retries at once.
var ErrReplicasLagging = api.Refusedf(api.Code_CODE_OVERLOADED, "the replicas that hold the payload are still fetching earlier payloads")

// hasReadyQuorum reports whether a quorum can append the payload's entry without a
// fetch. Without this check, two imports could each block a different follower.
func (l *leaderState) hasReadyQuorum(a *Append) bool {
	return l.members.hasQuorum(func(storeID uint64) bool {
		return storeID == l.set.StoreID || (slices.Contains(a.StagedStores, storeID) &&
			slices.ContainsFunc(l.followers, func(f follower) bool {
				return f.storeID == storeID && l.raft.GetMatch(f.replicaID) >= f.missingPayloadIndex
			}))
	})
}

// releaseLaggingAppends refuses the laggingAppends that now have a ready quorum, or all of them at a tick.
func (l *leaderState) releaseLaggingAppends(isTick bool) {
	l.laggingAppends = slices.DeleteFunc(l.laggingAppends, func(a *Append) bool {
		isDue := isTick || l.hasReadyQuorum(a)
		if isDue {
			l.finishProposal(&a.proposal, ErrReplicasLagging)
		}
		return isDue
	})
}
