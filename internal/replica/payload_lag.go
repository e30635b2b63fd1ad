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
func (r *replica) hasReadyQuorum(a *Append) bool {
	return r.members.hasQuorum(func(storeID uint64) bool {
		return storeID == r.set.StoreID || (slices.Contains(a.StagedStores, storeID) &&
			slices.ContainsFunc(r.leader.followers, func(f follower) bool {
				return f.storeID == storeID && r.raft.GetMatch(f.replicaID) >= f.missingPayloadIndex
			}))
	})
}

// releaseLaggingAppends refuses the laggingAppends that now have a ready quorum, or all of them at a tick.
func (r *replica) releaseLaggingAppends(isTick bool) {
	r.leader.laggingAppends = slices.DeleteFunc(r.leader.laggingAppends, func(a *Append) bool {
		isDue := isTick || r.hasReadyQuorum(a)
		if isDue {
			r.finishProposal(&a.proposal, ErrReplicasLagging)
		}
		return isDue
	})
}
