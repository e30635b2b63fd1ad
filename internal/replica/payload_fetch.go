package replica

import (
	"context"
	"slices"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/disk"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// A fetch is urgent if a quorum may be waiting for it. An entry that is uncommitted when it
// first arrives does not imply that: a follower that uploads omit receives every entry uncommitted.

const (
	// maxFetchCount bounds the payloads that one replica fetches at a time.
	maxFetchCount = 4
	// commitCheckTicks is the delay after which a replica asks whether the entry of a running fetch has committed.
	commitCheckTicks = 3
)

// payloadFetch is the payload of an entry that the gate has refused.
type payloadFetch struct {
	index, term uint64
	payloadInfo *pb.PayloadInfo
	ctx         context.Context
	// cancel ends ctx. It is set while the fetch runs.
	cancel                context.CancelFunc
	isUrgent, usesReserve bool
	// commitCheckTick is when to ask whether the entry has committed, or 0.
	commitCheckTick uint64
	// leaderStore sent the entry.
	leaderStore uint64
}

// payloadFetches holds the payloads that refused entries wait for, until those entries are applied or truncated.
type payloadFetches struct {
	list         []*payloadFetch
	runningCount int
}

// fetchPayloads starts fetching the first missing payloads of entries.
func (f *payloadFetches) fetchPayloads(r *replica, leaderStore uint64, entries []logstore.RaftEntry, commit uint64, usesReserve bool) {
	if !usesReserve && r.set.Host.GetStore(r.set.StoreID).Space >= disk.SpaceExhausted {
		return
	}
	payloadCount := 0
	for _, entry := range entries {
		if !hasPayload(entry) {
			continue
		}
		if payloadCount++; payloadCount > maxFetchCount || f.runningCount >= maxFetchCount {
			return
		}
		payloadInfo := decodeBody(entry).Payload.CloneVT()
		if payloadInfo == nil {
			continue
		}
		fetch := f.findFetch(payloadInfo)
		isRepeated := fetch != nil
		if !isRepeated {
			fetch = &payloadFetch{payloadInfo: payloadInfo}
			f.list = append(f.list, fetch)
		}
		// A retry at a new leader may have moved the payload to another index.
		fetch.index, fetch.term, fetch.leaderStore, fetch.commitCheckTick = entry.Index, entry.Term, leaderStore, 0
		fetch.usesReserve = usesReserve
		isRunning, isUncommitted := fetch.cancel != nil, fetch.index > commit
		isStuck := isUncommitted && (isRepeated || entry.Term < r.gate.blockedTerm)
		isUrgent := isStuck || r.set.mayQuorumNeedStore(r.getDescriptor())
		if (isRunning && isUrgent && !fetch.isUrgent) || (!isRunning && !r.log.HoldPayload(payloadInfo)) {
			f.startFetch(r.set, r.getDescriptor(), fetch, isUrgent)
		}
		if isUncommitted && !isUrgent {
			fetch.commitCheckTick = r.set.tickCount + commitCheckTicks
		}
	}
}

// startFetch does not cancel a running request for the payload. The new request joins it, so its chunks are kept.
func (f *payloadFetches) startFetch(s *Set, group *pb.Descriptor, fetch *payloadFetch, isUrgent bool) {
	// finishFetch distinguishes the requests for one payload by their PayloadInfo pointers.
	fetch.payloadInfo, fetch.isUrgent = fetch.payloadInfo.CloneVT(), isUrgent
	request := FetchRequest{GroupID: group.GroupId, PayloadInfo: fetch.payloadInfo, Sources: listSources(group, s.StoreID, fetch.leaderStore), Urgent: isUrgent}
	if fetch.cancel == nil {
		fetch.ctx, fetch.cancel = context.WithCancel(context.Background())
		f.runningCount++
	}
	request.Context, request.Index, request.Term, request.UsesReserve = fetch.ctx, fetch.index, fetch.term, fetch.usesReserve
	s.Host.Fetch(request)
}

// mayQuorumNeedStore reports whether this store votes in group while another voter cannot take entries.
// The group may then commit nothing until this store has caught up, because a follower does not know
// which of the remaining voters are behind too.
func (s *Set) mayQuorumNeedStore(group *pb.Descriptor) bool {
	isVoter, hasFailedVoter := false, false
	for _, member := range group.GetMembers() {
		switch {
		case member.Learner:
		case member.StoreId == s.StoreID:
			isVoter = true
		default:
			store := s.Host.GetStore(member.StoreId)
			priority := store.getLeaderPriority()
			hasFailedVoter = hasFailedVoter || store.IsDialing || (priority != priorityHealthy && priority != priorityDraining)
		}
	}
	return isVoter && hasFailedVoter
}

// tickFetches makes the running background fetches urgent once another voter has failed.
// needsProbe means that a fetch is due to learn whether its entry has committed.
func (f *payloadFetches) tickFetches(s *Set, group *pb.Descriptor) (needsProbe bool) {
	for _, fetch := range f.list {
		switch {
		case fetch.cancel == nil || fetch.isUrgent:
		case s.mayQuorumNeedStore(group):
			f.startFetch(s, group, fetch, true)
		case fetch.commitCheckTick != 0 && s.tickCount >= fetch.commitCheckTick:
			fetch.commitCheckTick, needsProbe = 0, true
		}
	}
	return needsProbe
}

func (f *payloadFetches) findFetch(payloadInfo *pb.PayloadInfo) *payloadFetch {
	for _, fetch := range f.list {
		if fetch.payloadInfo.EqualVT(payloadInfo) {
			return fetch
		}
	}
	return nil
}

// listSources returns the leader, which is certain to reference the payload, and then the other members.
func listSources(group *pb.Descriptor, ownStore, leaderStore uint64) []uint64 {
	sources := []uint64{leaderStore}
	for _, member := range group.Members {
		if member.StoreId != leaderStore && member.StoreId != ownStore {
			sources = append(sources, member.StoreId)
		}
	}
	return sources
}

// finishFetch reports whether an entry still waits for the payload of request.
func (f *payloadFetches) finishFetch(log *logstore.Log, request FetchRequest) (isAwaited bool) {
	fetch := f.findFetch(request.PayloadInfo)
	if fetch == nil {
		log.DiscardPayload(request.PayloadInfo) // It may have finished just before it was cancelled.
		return false
	}
	if fetch.payloadInfo == request.PayloadInfo {
		f.stopFetch(fetch)
	}
	return true
}

func (f *payloadFetches) stopFetch(fetch *payloadFetch) {
	if fetch.cancel != nil {
		fetch.cancel()
		fetch.cancel = nil
		f.runningCount--
	}
}

// dropFetches cancels the fetches for the entries through index, which are applied or
// truncated, and removes their staged files. A payload that an entry references is not staged.
func (f *payloadFetches) dropFetches(log *logstore.Log, index uint64) {
	f.list = slices.DeleteFunc(f.list, func(fetch *payloadFetch) bool {
		if fetch.index <= index {
			f.stopFetch(fetch)
			log.DiscardPayload(fetch.payloadInfo)
		}
		return fetch.index <= index
	})
}
