package replica

import (
	"cmp"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
)

// A committed entry whose payload no live member has intact would keep a replica from storing any later entry.
// The replica takes it as damaged instead, which is the state after its file has vanished (I4, I13):
//
//   - No majority counts this copy, because the entry has committed without it.
//   - The repair keeps asking all members for the file.
//   - No voter, and so no lost store, is removed until a majority of the other voters has checked intact copies.

// maxFetchFailureCount is the number of failed fetches after which a payload is asked of the live members only.
const maxFetchFailureCount = 4

// recordResult counts the failure of a fetch. CODE_NOT_FOUND is the answer of every source that it has no intact copy.
func (fetch *payloadFetch) recordResult(err error) {
	fetch.hasNoIntactCopy = fetch.failureCount >= maxFetchFailureCount && api.GetCode(err) == api.Code_CODE_NOT_FOUND
	if err != nil {
		fetch.failureCount++
	}
}

// holdLostPayload reports whether the replica takes a committed entry without the payload of manifest.
func (r *replica) holdLostPayload(manifest *pb.Manifest) bool {
	fetch := r.gate.fetches.findFetch(manifest)
	// A meta leader of an earlier version removes voters without a check.
	if fetch == nil || !fetch.hasNoIntactCopy || r.set.Host.GetClusterVersion() < pb.ClusterVersion4 {
		return false
	}
	// The former copies of a recovered group go without a check, once it has enough voters.
	group := cmp.Or(r.latestDescriptor, r.getDescriptor())
	isRecovering := group.CountVoters() < minVoterCount && group.DemotedStoreId == 0
	return !isRecovering && r.log.HoldDamagedPayload(fetch.manifest)
}
