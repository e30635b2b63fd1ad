package replica

import (
	"slices"

	"github.com/milvale/sidelog/internal/storage/disk"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// A full follower misses the entries that commit without it. Once its quorum needs it, no truncation and no
// entry of a new leader commits before it has stored them all. It stores them if they fit the room that
// the groups of its store share, because a commit without space would stall every group (I15).

// quorumWaitTicks is how long an entry of the leader stays uncommitted before a follower concludes that the quorum needs it.
const quorumWaitTicks = 10

// uncommittedEntry is an entry that the leader of term had not committed at sinceTick.
type uncommittedEntry struct{ index, term, sinceTick uint64 }

// observeIndex records the leader's first uncommitted entry. index is 0 if there is none.
func (e *uncommittedEntry) observeIndex(index, term, tick uint64) {
	if e.index != index || e.term != term {
		*e = uncommittedEntry{index, term, tick}
	}
}

// observeAppend keeps the entry if m shows neither an uncommitted one nor its commit.
func (e *uncommittedEntry) observeAppend(m *Envelope, tick uint64) {
	if m.Index+uint64(len(m.Entries)) > m.Commit {
		e.observeIndex(m.Commit+1, m.Term, tick)
	} else if e.term != m.Term || e.index <= m.Commit {
		e.observeIndex(0, m.Term, tick)
	}
}

// isNeededByQuorum reports whether the group commits nothing without this voter. The stores' states
// do not show a link that only the leader has lost, and a long backlog hides the uncommitted entries.
// Another exhausted store does not count, because it refuses the same entries.
func (r *replica) isNeededByQuorum() bool {
	ownID, entry := r.set.StoreID, r.gate.uncommitted
	if !slices.ContainsFunc(r.members, func(m member) bool { return m.storeID == ownID && !m.isLearner }) {
		return false
	}
	return (entry.index != 0 && r.set.tickCount >= entry.sinceTick+quorumWaitTicks) || !r.hasQuorumOfOtherStores(disk.SpaceExhausted)
}

// hasQuorumOfOtherStores counts the live stores whose space level is below limit.
func (r *replica) hasQuorumOfOtherStores(limit disk.SpaceLevel) bool {
	return r.members.hasQuorum(func(storeID uint64) bool {
		store := r.set.Host.GetStore(storeID)
		return storeID != r.set.StoreID && store.Live && !store.Stalled && store.Space < limit
	})
}

// mayStoreInReserve reports whether a quorum needs the refused entries of m, and the reserve has room for them.
func (r *replica) mayStoreInReserve(m *Envelope, refused []*logstore.RaftEntry) bool {
	lacksSpace := r.set.Host.GetStore(r.set.StoreID).Space > disk.SpaceOK || r.gate.retryCount >= reserveRetryCount
	if len(refused) == 0 || !lacksSpace || !r.isNeededByQuorum() || !r.hasEntryBefore(m) {
		return false
	}
	entryBytes, payloadBytes := sumStoredBytes(refused), int64(0)
	for _, entry := range refused {
		if manifest := decodeBody(entry).Payload; manifest != nil && !r.log.HoldPayload(manifest) {
			payloadBytes += disk.RoundUpToBlock(int64(manifest.SizeBytes))
		}
	}
	// The later entries may not fit, so the group leaves other groups as much as it takes.
	if lastIndex := refused[len(refused)-1].GetIndex(); lastIndex < m.Commit {
		entryBytes, payloadBytes = 2*entryBytes+int64(m.Commit-lastIndex)*entryOverheadBytes, 2*payloadBytes
	}
	return r.log.GetSpaceAccount().HasQuorumRoom(entryBytes, payloadBytes)
}

// storeInReserve is countStorable for entries that mayStoreInReserve has accepted.
func (r *replica) storeInReserve(entries []*logstore.RaftEntry) int {
	count := r.countStorable(entries, true)
	r.log.GetSpaceAccount().ChargeQuorumRoom(sumStoredBytes(entries[:count]))
	return count
}

// sumStoredBytes estimates the space that entries and their keys take in the main store.
func sumStoredBytes(entries []*logstore.RaftEntry) (sizeBytes int64) {
	for _, entry := range entries {
		sizeBytes += int64(len(entry.Data)) + entryOverheadBytes
		for _, batch := range decodeBody(entry).Batches {
			if len(batch.KeyHash) > 0 {
				sizeBytes += storedKeyBytes
			}
		}
	}
	return sizeBytes
}
