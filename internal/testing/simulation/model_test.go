package simulation

import (
	"encoding/binary"
	"fmt"
	"maps"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/replica/raftgroup"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

const firstGroupID = replica.MetaGroupID + 1

// group is the model of one group: its committed log, as the first replica to
// apply each entry held it, and a state that shares no code with the product.
type group struct {
	c  *cluster
	id uint64
	// voterCount is the number of voters that the controller maintains.
	voterCount int
	// usesForce says that truncations may pass cursors.
	usesForce bool

	// entries holds index i+1 at position i.
	entries           []committedEntry
	descriptor        *pb.Descriptor
	formerDescriptors []*pb.Descriptor
	// recordSizes holds the size of the record at each committed offset.
	recordSizes map[uint64]logstore.Size
	attempts    map[uint64]*attempt
	keys        map[logstore.KeyHash]*operation
	// fenceTokens is true for the token of a committed fence, and false for that of a refused one.
	fenceTokens map[uint64]bool
	producers   []*producer

	// leaderBoots maps each term to the boot ID of the process that led it.
	leaderBoots map[uint64]uint64
	// states holds the first GroupState that was seen for each index.
	states map[uint64]*pb.GroupState
	// snapshotIndexes holds, for each store, the highest state index of a snapshot sent to it.
	snapshotIndexes map[uint64]uint64
	// knownStores holds the stores that have had a replica.
	knownStores map[uint64]bool
	// leaderHint is the store to which clients send their next request.
	leaderHint uint64
}

type committedEntry struct {
	logstore.Position
	data []byte
	modelState
}

// modelState is the state after one entry.
type modelState struct {
	firstOffset, epoch, keyCount uint64
	isSealed, isDeleted          bool
	cursors                      map[string]uint64
	snapshot                     *api.Snapshot
	retention                    *api.Retention
	placement                    api.Placement
	restore                      *api.RestoreStatus
	minDeletionVersion           uint64
}

// addGroup adds a group with one voter on each of members, and creates its replicas on creators.
func (c *cluster) addGroup(members, creators []*node) *group {
	id := firstGroupID + uint64(len(c.groups))
	g := &group{
		c: c, id: id, voterCount: len(members), leaderHint: members[0].id,
		entries:    []committedEntry{{Position: logstore.Position{Index: 1, Term: 1}}},
		descriptor: &pb.Descriptor{GroupId: id, Name: fmt.Sprint("group-", id), Index: 1, NextReplicaId: uint64(len(members) + 1)},
		attempts:   map[uint64]*attempt{}, keys: map[logstore.KeyHash]*operation{}, fenceTokens: map[uint64]bool{}, recordSizes: map[uint64]logstore.Size{},
		leaderBoots: map[uint64]uint64{}, states: map[uint64]*pb.GroupState{}, snapshotIndexes: map[uint64]uint64{}, knownStores: map[uint64]bool{},
	}
	for i, n := range members {
		g.descriptor.Members = append(g.descriptor.Members, &pb.Member{ReplicaId: uint64(i + 1), StoreId: n.id})
	}
	c.groups = append(c.groups, g)
	pendingCount := len(creators)
	for _, n := range creators {
		descriptor := g.descriptor.CloneVT()
		n.post(func() { n.set.Create(descriptor, func() { pendingCount-- }) })
	}
	c.waitFor(requestTimeout, "the creation of the replicas", func() bool { return pendingCount == 0 })
	creators[0].post(func() { creators[0].set.Campaign(id) })
	return g
}

func (c *cluster) getGroup(groupID uint64) *group { return c.groups[groupID-firstGroupID] }

func (g *group) getTarget() replica.Target { return replica.Target{GroupID: g.id} }

func (g *group) getEntry(index uint64) *committedEntry { return &g.entries[index-1] }

func (g *group) getLast() *committedEntry { return &g.entries[len(g.entries)-1] }

// hasStateSince reports whether the state at firstIndex or at a later committed index matches.
func (g *group) hasStateSince(firstIndex uint64, matches func(*committedEntry) bool) bool {
	for index := firstIndex; index <= g.getLast().Index; index++ {
		if matches(g.getEntry(index)) {
			return true
		}
	}
	return false
}

// commitEntry extends the committed log.
func (g *group) commitEntry(entry *logstore.Entry) {
	previous := g.getLast()
	g.c.check(entry.Term >= previous.Term, "same entry at each index", "group %d: term %d follows term %d at index %d", g.id, entry.Term, previous.Term, entry.Index)
	next := committedEntry{Position: previous.Position, data: entry.Raft.Data, modelState: previous.modelState}
	next.Index, next.Term = entry.Index, entry.Term
	for _, batch := range entry.Body.Batches {
		g.commitBatch(&next, batch, &entry.Body)
	}
	if entry.Body.Command != nil {
		g.commitCommand(&next, entry.Body.Command)
	} else if len(entry.Body.Batches) == 0 && entry.Body.TimeUnixMs != 0 {
		g.c.counts["time mark"]++
	}
	if entry.Raft.Type == logstore.EntryMembershipChange {
		descriptor, err := raftgroup.DecodeMembershipChange(entry.Raft.Data)
		g.c.checkNoError(err, "decode membership change")
		g.c.check(descriptor.Index == entry.Index && (descriptor.CountVoters() >= 3 || (descriptor.CountVoters() == 2 && descriptor.FindStore(descriptor.DemotedStoreId).GetLearner())),
			"valid membership", "group %d, index %d: %v", g.id, entry.Index, descriptor)
		g.c.record("membership change", "group %d, index %d: %s", g.id, entry.Index, describeMembers(descriptor))
		g.formerDescriptors, g.descriptor = append(g.formerDescriptors, g.descriptor), descriptor
	}
	g.entries = append(g.entries, next)
}

func (g *group) commitBatch(next *committedEntry, batch *pb.Batch, body *pb.Entry) {
	payloadInfo := body.Payload
	metadata, _, _, err := pb.ConsumeRecord(batch.Records)
	g.c.checkNoError(err, "decode record")
	a := g.attempts[binary.BigEndian.Uint64(metadata)]
	g.checkCommittedAppend(next, a, batch, payloadInfo)
	g.checkEntryTime(body, a.sendTime)
	for i := range a.recordCount {
		size := logstore.Size{InlineBytes: attemptIDBytes, SideBytes: payloadInfo.GetSizeBytes(), SideFileCount: 1}
		if payloadInfo == nil {
			size = logstore.Size{InlineBytes: uint64(attemptIDBytes + len(a.makeData(i)))}
		}
		g.recordSizes[next.NextOffset+uint64(i)] = size
	}
	o := a.operation
	a.isCommitted, o.committed = true, &pb.AppendResult{Offset: next.NextOffset, Index: next.Index, Term: next.Term}
	if o.key != nil {
		g.keys[*o.key] = o
		next.keyCount++
	}
	if covered := o.snapshotCoversBefore; covered != nil && *covered >= max(next.firstOffset, next.snapshot.GetCoversBefore()) {
		next.snapshot = &api.Snapshot{Offset: next.NextOffset, CoversBefore: *covered}
	}
	next.NextOffset += uint64(batch.RecordCount)
	next.InlineBytes += batch.InlineBytes
	if payloadInfo != nil {
		next.SideBytes += payloadInfo.SizeBytes
		next.SideFileCount++
	}
}

func (g *group) commitCommand(next *committedEntry, command *pb.Command) {
	g.checkCommittedCommand(next, command)
	g.c.countCommandType(command)
	switch kind := command.Kind.(type) {
	case *pb.Command_Truncate:
		g.c.counts["truncation"]++
		if kind.Truncate.ThroughIndex == next.Index {
			g.c.counts["skip"]++
			next.NextOffset = kind.Truncate.BeforeOffset
		}
		if next.firstOffset = kind.Truncate.BeforeOffset; next.snapshot.GetCoversBefore() < next.firstOffset {
			next.snapshot = nil
		}
	case *pb.Command_SetCursor:
		cursors := map[string]uint64{}
		maps.Copy(cursors, next.cursors)
		cursors[kind.SetCursor.Name] = kind.SetCursor.Offset
		next.cursors = cursors
	case *pb.Command_DeleteCursor:
		next.cursors = maps.Clone(next.cursors)
		delete(next.cursors, kind.DeleteCursor)
	case *pb.Command_Fence:
		next.epoch, g.fenceTokens[kind.Fence.Token] = kind.Fence.Epoch, true
	case *pb.Command_SetRetention:
		next.retention = kind.SetRetention
	case *pb.Command_SetPlacement:
		next.placement = kind.SetPlacement
	case *pb.Command_Restore:
		next.restore = kind.Restore.Status
	case *pb.Command_AddImportId:
		g.commitAddedID(next, kind.AddImportId.Keys)
	case *pb.Command_Seal:
		next.isSealed = true
	case *pb.Command_MinDeletionVersion:
		next.minDeletionVersion = kind.MinDeletionVersion
	case *pb.Command_Delete:
		g.c.counts["deletion"]++
		next.isSealed, next.isDeleted = true, true
	}
}

func (g *group) commitAddedID(next *committedEntry, records []*pb.KeyRecord) {
	var saved *operation
	for _, o := range g.keys {
		if o.committed.Offset == records[0].Result.Offset {
			saved = o
		}
	}
	g.c.check(saved != nil && !saved.hasAddedID, "a saved file gets at most one ID", "group %d, index %d: %v", g.id, next.Index, records[0])
	saved.hasAddedID = true
	for _, record := range records {
		g.keys[logstore.KeyHash(record.KeyHash)] = saved
		next.keyCount++
	}
}

func (g *group) getInitialDescriptor() *pb.Descriptor {
	if len(g.formerDescriptors) > 0 {
		return g.formerDescriptors[0]
	}
	return g.descriptor
}

func (g *group) sumRecordSizes(firstOffset, nextOffset uint64) (sum logstore.Size) {
	for offset := firstOffset; offset < nextOffset; offset++ {
		size := g.recordSizes[offset]
		sum = logstore.Size{InlineBytes: sum.InlineBytes + size.InlineBytes, SideBytes: sum.SideBytes + size.SideBytes, SideFileCount: sum.SideFileCount + size.SideFileCount}
	}
	return sum
}

// matchesView compares the fields that follow GroupState.Index.
func (s *modelState) matchesView(view *replica.View) bool {
	for _, cursor := range view.Cursors {
		if offset, exists := s.cursors[cursor.Name]; !exists || offset != cursor.Offset {
			return false
		}
	}
	hasRetention := view.Retention.EqualVT(s.retention) || (s.retention == nil && view.Retention.EqualVT(racingDefaultRetention))
	return len(view.Cursors) == len(s.cursors) && view.Epoch == s.epoch && view.KeyCount == s.keyCount &&
		view.Snapshot.EqualVT(s.snapshot) && view.Restore.EqualVT(s.restore) && view.UsesDefaultRetention == (s.retention == nil) && hasRetention && view.Placement == s.placement
}
