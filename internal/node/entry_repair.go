package node

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/logstore"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/sidestore"
)

// This file replaces damaged entries with copies from other replicas (I13). One unreadable
// segment can hold entries of every group, so groups share requests and syncs.

const (
	// repairBatchGroupCount is the number of groups that are repaired together.
	repairBatchGroupCount = 256
	// maxQueryCount bounds the queries of one pb.EntryRequest.
	maxQueryCount = 1024
	// damageSearchBytes is what one step reads in search of the end of a damaged extent.
	damageSearchBytes = 64 << 10
)

// groupRepair is one attempt to repair one group.
type groupRepair struct {
	groupID uint64
	sources []uint64
	damaged []*pb.EntryRange
}

// repairEntries makes one attempt for each group that is due. It reports whether any damage remains.
func (n *Node) repairEntries() (hasDamage bool) {
	due := n.damagedEntries.startAttempts()
	for groupIDs := range slices.Chunk(slices.Sorted(maps.Keys(due)), repairBatchGroupCount) {
		repairs := make([]*groupRepair, len(groupIDs))
		for i, groupID := range groupIDs {
			repairs[i] = &groupRepair{groupID: groupID, damaged: due[groupID]}
		}
		err, remainingCount := n.repairGroups(repairs), uint64(0)
		for _, repair := range repairs {
			remainingCount += countEntries(repair.damaged)
			damaged := n.damagedEntries.finishAttempt(repair.groupID, repair.damaged)
			n.getWorker(repair.groupID).post(task{run: func(set *replica.Set) { set.UpdateDamage(repair.groupID, damaged) }})
		}
		if remainingCount > 0 && n.ctx.Err() == nil {
			n.config.Logger.Warn("damaged entries remain after a repair attempt", "entries", remainingCount, "error", err)
		}
	}
	_, totalCount := n.damagedEntries.countByGroup()
	return totalCount > 0
}

// repairGroups leaves in each repair the entries that are still damaged.
func (n *Node) repairGroups(repairs []*groupRepair) error {
	sources := map[uint64]bool{}
	for _, repair := range repairs {
		// call fails only if the node has stopped.
		repair.sources, _ = call(n.ctx, n.getWorker(repair.groupID), func(set *replica.Set, done func([]uint64, *api.Error)) {
			done(set.ListRepairSources(repair.groupID), nil)
		})
		for _, storeID := range repair.sources {
			sources[storeID] = true
		}
		n.recheckDamage(repair)
	}
	if err := n.RequireClusterVersion(pb.ClusterVersion3, "the repair of entries"); err != nil {
		return err
	}
	var queries []*pb.EntryQuery
	takeRequest := func() *pb.EntryRequest {
		if len(queries) == 0 {
			return nil
		}
		request := &pb.EntryRequest{Queries: queries[:min(len(queries), maxQueryCount)]}
		queries = queries[len(request.Queries):]
		return request
	}
	return n.transfer.FetchEntries(n.ctx, slices.Sorted(maps.Keys(sources)), func(storeID uint64) *pb.EntryRequest {
		queries = buildQueries(repairs, storeID)
		return takeRequest()
	}, func(storeID uint64, response *pb.EntryResponse) (*pb.EntryRequest, error) {
		err := n.storeCopies(storeID, response.Groups)
		if queries = append(response.Remaining, queries...); len(queries) == 0 {
			for _, repair := range repairs {
				if repair.hasSource(storeID) {
					n.recheckDamage(repair)
				}
			}
		}
		return takeRequest(), err
	})
}

func (r *groupRepair) hasSource(storeID uint64) bool { return slices.Contains(r.sources, storeID) }

func buildQueries(repairs []*groupRepair, storeID uint64) (queries []*pb.EntryQuery) {
	for _, repair := range repairs {
		if !repair.hasSource(storeID) {
			continue
		}
		for _, entries := range repair.damaged {
			queries = append(queries, &pb.EntryQuery{GroupId: repair.groupID, FirstIndex: entries.First, LastIndex: entries.Last})
		}
	}
	return queries
}

// recheckDamage reads the listed entries again, and the following ones until a step finds no damage.
// It drops those that are intact or no longer stored. If the index is unreadable, it changes nothing.
func (n *Node) recheckDamage(repair *groupRepair) {
	var damaged []*pb.EntryRange
	nextIndex := uint64(1)
	for _, listed := range repair.damaged {
		for hasDamage := false; nextIndex != 0 && (nextIndex <= listed.Last || hasDamage); {
			result, err := n.checkEntries(sidestore.PriorityUrgent, repair.groupID, max(nextIndex, listed.First), damageSearchBytes)
			if err != nil {
				return
			}
			damaged, nextIndex, hasDamage = append(damaged, result.Damaged...), result.NextIndex, len(result.Damaged) > 0
		}
	}
	repair.damaged = mergeRanges(damaged)
}

// storeCopies repairs with the copies that the replicas admit. The store compares their indexes and terms.
func (n *Node) storeCopies(fromStore uint64, groups []*pb.EntryCopies) error {
	var admissions sync.WaitGroup
	isAdmitted := make([]bool, len(groups))
	for i, copies := range groups {
		admissions.Go(func() {
			// call fails only if the node has stopped.
			isAdmitted[i], _ = call(n.ctx, n.getWorker(copies.GroupId), func(set *replica.Set, done func(bool, *api.Error)) {
				set.AdmitCopies(fromStore, copies, func(isAdmitted bool) { done(isAdmitted, nil) })
			})
		})
	}
	admissions.Wait()
	entriesByGroup := map[uint64][]*logstore.Entry{}
	var decodeErr error
	for i, copies := range groups {
		entries, err := decodeCopies(copies)
		if decodeErr = errors.Join(decodeErr, err); isAdmitted[i] && len(entries) > 0 {
			entriesByGroup[copies.GroupId] = append(entriesByGroup[copies.GroupId], entries...)
		}
	}
	if len(entriesByGroup) == 0 {
		return decodeErr
	}
	return errors.Join(decodeErr, n.readStore(func() error {
		repairedCount, err := n.store.RepairEntries(n.ctx, entriesByGroup)
		if repairedCount > 0 {
			n.repairedEntryCount.Add(uint64(repairedCount))
			n.config.Logger.Info("repaired entries", "entries", repairedCount, "groups", len(entriesByGroup), "source", n.GetAddress(fromStore))
		}
		return err
	}))
}

// decodeCopies returns the entries before the first malformed one.
func decodeCopies(copies *pb.EntryCopies) (entries []*logstore.Entry, err error) {
	for _, entryCopy := range copies.Entries {
		entry, err := logstore.DecodeEntry(entryCopy.Index, entryCopy.Encoded)
		if err != nil {
			return entries, fmt.Errorf("group %d: %w", copies.GroupId, err)
		}
		entries = append(entries, entry)
	}
	return entries, nil
}
