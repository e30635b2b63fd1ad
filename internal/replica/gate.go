package replica

import (
	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica/raftgroup"
	"github.com/milvale/sidelog/internal/storage/disk"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// The gate filters a follower's incoming KindAppend messages. An entry cannot be stored
// if its payload is not synced here (I4), or if the store is full or backlogged (I8).
// admitAppend passes Raft only the entries before the first such entry. It buffers none of
// the others, because the payload may have been truncated or its only source may be down.
// After the fetch, or after retryTicks, requestProbe makes the leader send them again.

const (
	minRetryTicks = 2
	maxRetryTicks = 30
	// stuckRetryCount is the number of probes after which the replica fails its watchers.
	stuckRetryCount = 4
	// reserveRetryCount is the number of probes after which a full store accepts an entry that is still uncommitted.
	reserveRetryCount = 2
)

type gateState struct {
	// blockedIndex is the entry that was refused, or 0.
	blockedIndex uint64
	blockedTerm  uint64
	fetches      payloadFetches
	// retryTicks counts down to the next probe while nothing is being fetched.
	retryTicks int
	// retryCount is the number of probes since lastBlockedIndex changed.
	retryCount       int
	lastBlockedIndex uint64
	stall            applyStall
	uncommitted      uncommittedEntry
}

// admitAppend cuts m before the first entry that cannot be stored. It reports whether to pass m to Raft.
func (gate *gateState) admitAppend(r *replica, fromStore uint64, m *Envelope) bool {
	gate.stall.observeCommit(r, m.Commit)
	if m.Term < r.raft.GetTerm() || m.Index < r.raft.GetCommit() {
		return true // Raft appends none of its entries.
	}
	gate.uncommitted.observeAppend(m, r.set.tickCount)
	if gate.blockedIndex != 0 {
		if m.Term != gate.blockedTerm {
			gate.blockedIndex = 0
		} else if m.Index >= gate.blockedIndex {
			return false // A rejection would make the leader resend the blocked entries.
		}
	}
	entries := m.Entries[:r.prepareAppend(m)]
	count := r.countStorable(entries, gate.isQuorumWaiting(m))
	r.chargeMissedCommands(m, count)
	usesReserve := r.mayStoreInReserve(m, entries[count:])
	if usesReserve {
		count += r.storeInReserve(entries[count:])
	}
	if count == len(m.Entries) {
		if m.Index+uint64(count) >= gate.blockedIndex {
			gate.blockedIndex = 0
		}
		return true
	}
	refused := m.CutEntries(count)
	if r.hasEntryBefore(m) {
		gate.block(refused[0].Index, m.Term)
		r.scheduleQuorumProbe()
		r.activate()
		gate.fetches.fetchPayloads(r, fromStore, refused, m.Commit, usesReserve)
	}
	return true
}

// hasEntryBefore reports whether the log holds the entry that the entries of m follow. Otherwise Raft rejects m.
func (r *replica) hasEntryBefore(m *Envelope) bool {
	term, isStored := r.log.GetTerm(m.Index)
	return isStored && term == m.LogTerm
}

// isQuorumWaiting reports whether m repeats a refused entry that has not committed
// without this replica. A full store then uses its reserved space for it, because the
// truncation that frees space must commit after it. The leader refuses further writes.
func (gate *gateState) isQuorumWaiting(m *Envelope) bool {
	return gate.retryCount >= reserveRetryCount && gate.lastBlockedIndex > max(m.Index, m.Commit)
}

// countStorable returns the length of the prefix of entries that can be stored, and holds its payloads.
func (r *replica) countStorable(entries []logstore.RaftEntry, usesReserve bool) int {
	if len(entries) == 0 || r.set.Host.IsBacklogged() {
		return 0
	}
	isFull := !usesReserve && r.set.Host.GetStore(r.set.StoreID).Space >= disk.SpaceExhausted
	defersWrites := isFull && r.defersWrites(entries)
	for count, entry := range entries {
		if !isFull && !hasPayload(entry) {
			continue
		}
		body := decodeBody(entry)
		if (isFull && (len(body.Batches) > 0 || (defersWrites && isDeferrable(body.Command)) || r.delaysCommand(entry))) || (body.Payload != nil && !r.log.HoldPayload(body.Payload)) {
			return count
		}
	}
	return len(entries)
}

func hasPayload(entry logstore.RaftEntry) bool {
	return entry.Type == logstore.EntryNormal && pb.HasPayload(entry.Data)
}

// decodeBody leaves reporting a malformed entry to the log.
func decodeBody(entry logstore.RaftEntry) *pb.Entry {
	body := &pb.Entry{}
	if entry.Type == logstore.EntryNormal {
		_ = body.UnmarshalVTUnsafe(entry.Data)
	}
	return body
}

func (gate *gateState) block(index, term uint64) {
	if index != gate.lastBlockedIndex {
		gate.lastBlockedIndex, gate.retryCount = index, 0
	}
	if gate.blockedIndex == 0 {
		gate.retryTicks = min(minRetryTicks<<min(gate.retryCount, 8), maxRetryTicks)
	}
	gate.blockedIndex, gate.blockedTerm = index, term
}

// requestProbe unblocks the gate and sends KindResume, after which the leader resends the entries after this replica's match index.
func (r *replica) requestProbe() {
	r.gate.blockedIndex = 0
	if r.leader == nil {
		r.raft.SendSignal(raftgroup.KindResume, r.raft.GetLeaderID())
	}
}

// receiveTruncationPoint applies as much of a heartbeat's truncation point as the
// replica has applied (I15). The point is committed, so it holds whatever the term of the sender.
func (r *replica) receiveTruncationPoint(envelope *Envelope) {
	r.gate.stall.observeCommit(r, envelope.SenderCommit)
	if min(envelope.FirstOffset, r.applied.NextOffset) > r.log.GetFirstOffset() {
		r.drainReady() // The leader's truncation entry may have arrived in the current turn.
	}
	// A replica that holds that entry waits until it applies it, which needs no read of the store.
	last := r.log.GetLast()
	hasEntry := last.Term == envelope.Term && envelope.SenderCommit <= last.Index
	if beforeOffset := min(envelope.FirstOffset, r.applied.NextOffset); beforeOffset > r.log.GetFirstOffset() && !hasEntry {
		r.truncate(&pb.Truncation{BeforeOffset: beforeOffset, ThroughIndex: min(envelope.TruncatedIndex, r.applied.Index)})
	}
	r.gate.fetches.dropFetches(&r.log, envelope.TruncatedIndex)
	// The refused entry is gone, so the replica needs a snapshot.
	if r.gate.blockedIndex != 0 && r.gate.blockedIndex <= envelope.TruncatedIndex {
		r.requestProbe()
	}
}

// tick reports whether the replica is still blocked, or behind its leader.
func (gate *gateState) tick(r *replica) bool {
	isBehind := gate.stall.tick(r)
	return gate.tickBlocked(r) || isBehind
}

func (gate *gateState) tickBlocked(r *replica) bool {
	if gate.blockedIndex == 0 {
		return false
	}
	if gate.fetches.runningCount > 0 {
		if gate.fetches.tickFetches(r.set, r.getDescriptor()) {
			r.requestProbe() // The leader repeats the entry with its current commit index.
		}
		return true
	}
	if gate.retryTicks--; gate.retryTicks > 0 {
		return true
	}
	if gate.retryCount++; gate.retryCount >= stuckRetryCount {
		r.notifyWatchers(api.Refusedf(api.Code_CODE_UNAVAILABLE, "the replica of group %s on %s cannot store entry %d", r.getTarget(), r.set.getOwnAddress(), gate.blockedIndex))
	}
	r.requestProbe()
	return false
}

// drainReady brings the term, the leader and the applied state up to date with Raft, ahead of Process.
func (r *replica) drainReady() {
	for r.handleReady() {
	}
}
