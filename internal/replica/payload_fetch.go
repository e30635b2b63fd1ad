package replica

import (
	"context"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/sidestore"
)

// maxFetchCount bounds the payloads that one replica fetches at a time.
const maxFetchCount = 4

// payloadFetch is the payload of an entry that the gate has refused.
type payloadFetch struct {
	index    uint64
	manifest *pb.Manifest
	// cancel is set while the fetch runs.
	cancel context.CancelFunc
}

// fetchPayloads starts fetching the first missing payloads of entries.
func (r *replica) fetchPayloads(leaderStore uint64, entries []*raftpb.Entry, commit uint64) {
	if r.set.Host.GetStore(r.set.StoreID).Space >= sidestore.SpaceExhausted {
		return
	}
	payloadCount := 0
	for _, entry := range entries {
		if !hasPayload(entry) {
			continue
		}
		if payloadCount++; payloadCount > maxFetchCount || r.gate.runningFetchCount >= maxFetchCount {
			return
		}
		manifest := decodeBody(entry).Payload.CloneVT()
		if manifest == nil {
			continue
		}
		fetch := r.findFetch(manifest)
		if fetch == nil {
			fetch = &payloadFetch{manifest: manifest}
			r.gate.fetches = append(r.gate.fetches, fetch)
		}
		// A retry at a new leader may have moved the payload to another index.
		if fetch.index = entry.GetIndex(); fetch.cancel != nil || r.log.HoldPayload(manifest) {
			continue
		}
		request := FetchRequest{GroupID: r.log.GroupID(), Manifest: fetch.manifest, Sources: r.listSources(leaderStore), Urgent: fetch.index > commit}
		request.Context, fetch.cancel = context.WithCancel(context.Background())
		r.gate.runningFetchCount++
		r.set.Host.Fetch(request)
	}
}

func (r *replica) findFetch(manifest *pb.Manifest) *payloadFetch {
	for _, fetch := range r.gate.fetches {
		if fetch.manifest.EqualVT(manifest) {
			return fetch
		}
	}
	return nil
}

// listSources returns the leader, which is certain to reference the payload, and then the other members.
func (r *replica) listSources(leaderStore uint64) []uint64 {
	sources := []uint64{leaderStore}
	for _, member := range r.getDescriptor().Members {
		if member.StoreId != leaderStore && member.StoreId != r.set.StoreID {
			sources = append(sources, member.StoreId)
		}
	}
	return sources
}

func (r *replica) finishFetch(request FetchRequest, err error) {
	fetch := r.findFetch(request.Manifest)
	if fetch == nil {
		r.log.DiscardPayload(request.Manifest) // It may have finished just before it was cancelled.
		return
	}
	if fetch.manifest == request.Manifest {
		r.stopFetch(fetch)
	}
	if err == nil && r.gate.blockedIndex != 0 {
		r.resume()
	}
}

func (r *replica) stopFetch(fetch *payloadFetch) {
	if fetch.cancel != nil {
		fetch.cancel()
		fetch.cancel = nil
		r.gate.runningFetchCount--
	}
}

// dropFetches cancels the fetches for the entries through index, which are applied or
// truncated, and removes their staged files. A payload that an entry references is not staged.
func (r *replica) dropFetches(index uint64) {
	r.gate.fetches = slices.DeleteFunc(r.gate.fetches, func(fetch *payloadFetch) bool {
		if fetch.index <= index {
			r.stopFetch(fetch)
			r.log.DiscardPayload(fetch.manifest)
		}
		return fetch.index <= index
	})
}
