package logstore

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/disk"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

// Log is one replica's log as it will be once all its writes are durable, so
// each change sees the earlier ones. One goroutine owns it. That owner takes
// the accumulated changes with TakeWrite, and commits the writes in order.
type Log struct {
	store   *Store
	groupID uint64
	// The entries from lastTermIndex on, unless it is 0, have last.Term.
	base, last    Position
	lastTermIndex uint64
	state         logState
	write         *Write
	stateChanged  bool
	// lacksLastTotals means that the last entry was damaged at the start, so that the totals of last are lower bounds.
	lacksLastTotals bool
	// cache holds consecutive entries that end at last, among them all that are not durable.
	cache []*Entry
	// firstCached is the array of cache while a write or two are in flight.
	firstCached [2]*Entry
	// files lists the referenced side files in index order.
	files []sidestore.FileName
	held  []*sidestore.Payload
	// stagedSequence is the result of GetStagedSequence.
	stagedSequence uint64
	// recoveredSequence is that of the last key that recovery found stored, or 0.
	recoveredSequence uint64
	// commitTrackers has an element for each write with side files whose entries may still commit.
	commitTrackers []*commitTracker
	// submitted is the state after the last write of TakeWrite. It is nil unless a write may be blocked.
	submitted *submittedState
	// lastRead is nil, or the last position that GetPosition read from the store.
	lastRead *Position
	// checkpointed is the applied position of the last checkpoint, or zero if that has none.
	checkpointed Position
}

// logState is a pb.LogState without its base, and without an object for each term.
type logState struct {
	ReplicaID, Term, Vote, Commit, FirstOffset, SkippedBytes uint64
	TermStarts                                               []termStart
}

type termStart struct{ Index, Term uint64 }

func (l *Log) encodeState() *pb.LogState {
	s := &l.state
	stored := &pb.LogState{ReplicaId: s.ReplicaID, Term: s.Term, Vote: s.Vote, Commit: s.Commit, Base: l.base.ToProto(), FirstOffset: s.FirstOffset, SkippedBytes: s.SkippedBytes}
	for _, start := range s.TermStarts {
		stored.TermStarts = append(stored.TermStarts, &pb.TermStart{Index: start.Index, Term: start.Term})
	}
	return stored
}

func (l *Log) loadState(s *pb.LogState) {
	l.base, l.state = NewPosition(s.Base), logState{s.ReplicaId, s.Term, s.Vote, s.Commit, s.FirstOffset, s.SkippedBytes, nil}
	for _, start := range s.TermStarts {
		l.state.TermStarts = append(l.state.TermStarts, termStart{start.Index, start.Term})
	}
}

// NewLog returns an empty log for a replica that the store does not hold. Its
// first change must be Restore.
func (s *Store) NewLog(groupID, replicaID uint64) *Log {
	return &Log{store: s, groupID: groupID, state: logState{ReplicaID: replicaID}}
}

// GroupID returns the log's group.
func (l *Log) GroupID() uint64 { return l.groupID }

// ReplicaID returns the replica that owns the log.
func (l *Log) ReplicaID() uint64 { return l.state.ReplicaID }

// GetBase returns the position of the last truncated entry.
func (l *Log) GetBase() Position { return l.base }

// GetLast returns the position of the last entry, or the base if there is none.
func (l *Log) GetLast() Position { return l.last }

// GetFirstOffset returns the offset of the first retained record.
func (l *Log) GetFirstOffset() uint64 { return l.state.FirstOffset }

// GetSize returns the size of the retained log, uncommitted entries included.
func (l *Log) GetSize() Size { return computeSize(l.base, l.last, l.state.SkippedBytes) }

// GetLastPayloadIndex returns the index of the last entry with a side file, or 0.
func (l *Log) GetLastPayloadIndex() uint64 {
	if len(l.files) == 0 {
		return 0
	}
	return l.files[len(l.files)-1].Index
}

// GetHardState returns the term, vote and commit index.
func (l *Log) GetHardState() (term, vote, commit uint64) {
	return l.state.Term, l.state.Vote, l.state.Commit
}

// SetHardState records Raft's hard state. A new commit index alone causes no
// write; it is saved with the next entry.
func (l *Log) SetHardState(term, vote, commit uint64) {
	l.stateChanged = l.stateChanged || term != l.state.Term || vote != l.state.Vote
	l.state.Term, l.state.Vote, l.state.Commit = term, vote, commit
}

// Append adds consecutive entries, and first drops every entry at or above the
// first one's index. The payload of each entry must be synced on this node (I4).
// If GetPosition fails for the index before the first, Append returns that error and changes nothing.
func (l *Log) Append(entries []RaftEntry) error {
	first := entries[0].Index
	if first <= l.GetBase().Index || first > l.last.Index+1 {
		return fmt.Errorf("append index %d to group %d, which holds (%d, %d]", first, l.groupID, l.GetBase().Index, l.last.Index)
	}
	if first <= l.last.Index || l.lacksLastTotals {
		if err := l.dropSuffix(first); err != nil {
			return err
		}
	}
	for _, raftEntry := range entries {
		if err := l.appendEntry(raftEntry); err != nil {
			return fmt.Errorf("append to group %d: %w", l.groupID, err)
		}
	}
	return nil
}

func (l *Log) appendEntry(raftEntry RaftEntry) error {
	entry, err := newEntry(l.last, raftEntry)
	if err != nil {
		return err
	}
	entry.commit = min(l.state.Commit, entry.Index)
	write := l.getWrite()
	if payloadInfo := entry.Body.Payload; payloadInfo != nil {
		if err := l.addReference(entry, payloadInfo); err != nil {
			return err
		}
	}
	if entry.Term != l.last.Term {
		l.state.TermStarts = append(l.state.TermStarts, termStart{entry.Index, entry.Term})
		l.stateChanged = true
	}
	if entry.Term != l.last.Term || l.lastTermIndex == 0 {
		l.lastTermIndex = entry.Index
	}
	write.add(operation{kind: operationSetEntry, entry: entry})
	write.sizeBytes += len(raftEntry.Data)
	if l.cache == nil {
		l.cache = l.firstCached[:0]
	}
	l.cache = append(l.cache, entry)
	l.last = entry.Position
	return nil
}

func (l *Log) addReference(entry *Entry, payloadInfo *pb.PayloadInfo) error {
	name := sidestore.FileName{GroupID: l.groupID, Index: entry.Index, Term: entry.Term}
	value, err := payloadInfo.MarshalVT()
	if err != nil {
		return err
	}
	payload := l.pinPayload(payloadInfo)
	if payload == nil {
		return fmt.Errorf("I4: the payload of %s is not synced on this node", name)
	}
	l.write.add(operation{kind: operationSetReference, first: uint64(len(l.write.links)), value: value})
	l.write.links = append(l.write.links, sidestore.Link{Payload: payload, Name: name})
	l.files = append(l.files, name)
	l.trackCommit(entry.Index)
	return nil
}

// GetSpaceAccount returns the account of the volume that holds the log.
func (l *Log) GetSpaceAccount() *disk.Account { return l.store.config.Files.GetAccount() }

// HoldPayload reports whether the payload is synced on this node, and if so
// keeps it until ReleasePayloads, so that an Append in between cannot fail (I4).
func (l *Log) HoldPayload(payloadInfo *pb.PayloadInfo) bool {
	payload := l.store.config.Files.Acquire(l.groupID, payloadInfo)
	if payload != nil {
		l.held = append(l.held, payload)
	}
	return payload != nil
}

// DiscardPayload removes a staged payload that no entry will reference, without its grace period.
func (l *Log) DiscardPayload(payloadInfo *pb.PayloadInfo) {
	if payload := l.store.config.Files.Acquire(l.groupID, payloadInfo); payload != nil {
		payload.Discard()
	}
}

// ReleasePayloads ends the effect of every HoldPayload.
func (l *Log) ReleasePayloads() {
	for _, payload := range l.held {
		payload.Unpin()
	}
	l.held = nil
}

func (l *Log) pinPayload(payloadInfo *pb.PayloadInfo) *sidestore.Payload {
	for _, payload := range l.held {
		if payload.PayloadInfo().EqualVT(payloadInfo) {
			return payload.Pin()
		}
	}
	return l.store.config.Files.Acquire(l.groupID, payloadInfo)
}

// dropSuffix drops the entries from index first on, as a leader overwrite requires.
func (l *Log) dropSuffix(first uint64) error {
	previous, err := l.GetPosition(first - 1)
	if err != nil {
		return err
	}
	l.dropEntries(previous, l.last)
	for _, tracker := range l.commitTrackers {
		tracker.maxIndex = min(tracker.maxIndex, previous.Index)
	}
	l.last, l.lastTermIndex, l.lacksLastTotals = previous, 0, false
	return nil
}

// entryOverheadBytes is about what a stored entry has besides its records.
const entryOverheadBytes = 64

// dropEntries is the one removal path: overwrite, truncation, snapshot and
// replica removal all drop a prefix or a suffix through it. It drops the
// entries in (previous, through] and the references actually held, whatever their terms.
func (l *Log) dropEntries(previous, through Position) {
	first, last := previous.Index+1, through.Index
	if first > last {
		return
	}
	write := l.getWrite()
	droppedBytes := int(through.GetSizeSince(previous).InlineBytes + (last-previous.Index)*entryOverheadBytes)
	write.add(operation{kind: operationDeleteEntries, first: first, last: last, droppedBytes: droppedBytes})
	start, end := l.findFile(first), l.findFile(last+1)
	for _, name := range l.files[start:end] {
		write.add(operation{kind: operationDelete, key: makeKey(prefixReference, l.groupID, name.Index)})
		write.released = append(write.released, name)
	}
	l.files = slices.Delete(l.files, start, end)
	l.cache = slices.DeleteFunc(l.cache, func(entry *Entry) bool { return first <= entry.Index && entry.Index <= last })
	// The term of a retained entry before the first TermStart is the base's.
	l.state.TermStarts = slices.DeleteFunc(l.state.TermStarts, func(start termStart) bool {
		return first <= start.Index && start.Index <= last
	})
	l.stateChanged = true
}

// findFile returns the position in l.files of the first file at or above index.
func (l *Log) findFile(index uint64) int {
	position, _ := slices.BinarySearchFunc(l.files, index, func(name sidestore.FileName, index uint64) int {
		return cmp.Compare(name.Index, index)
	})
	return position
}

// Truncate drops the records below beforeOffset, and the entries through
// throughIndex, which must be applied. The records between the two lie in the
// next entry. checkpoint must cover throughIndex, because the dropped entries
// cannot be applied again.
func (l *Log) Truncate(truncation *pb.Truncation, checkpoint *pb.Checkpoint) error {
	if checkpoint.AppliedIndex < truncation.ThroughIndex {
		return fmt.Errorf("truncate group %d through index %d with a checkpoint at %d", l.groupID, truncation.ThroughIndex, checkpoint.AppliedIndex)
	}
	base, firstOffset, skippedBytes, err := l.locateTruncation(truncation)
	if err != nil {
		return err
	}
	l.dropEntries(l.base, base)
	l.setBase(base, firstOffset, skippedBytes, checkpoint)
	return nil
}

// sumRecordBytes returns the inline bytes of the first recordCount records of one entry.
func (l *Log) sumRecordBytes(index, recordCount uint64) (sizeBytes uint64, err error) {
	if recordCount == 0 {
		return 0, nil
	}
	entry, err := l.GetEntry(index)
	if err != nil {
		return 0, err
	}
	if recordCount >= entry.CountRecords() {
		return 0, fmt.Errorf("truncate %d of the %d records inside entry %d of group %d", recordCount, entry.CountRecords(), index, l.groupID)
	}
	return entry.sumBytesBefore(entry.NextOffset - entry.CountRecords() + recordCount)
}

// Restore replaces the whole log with a snapshot. The stored key records stay,
// since they describe committed entries; keys are the later ones.
func (l *Log) Restore(base Position, checkpoint *pb.Checkpoint) {
	l.dropEntries(l.base, l.last)
	l.last, l.lastTermIndex, l.commitTrackers = base, 0, nil
	l.state.Commit = base.Index
	l.setBase(base, base.NextOffset, 0, checkpoint)
}

func (l *Log) setBase(base Position, firstOffset, skippedBytes uint64, checkpoint *pb.Checkpoint) {
	l.base = base
	l.raiseLastTotals(base)
	if l.lacksLastTotals {
		l.last.InlineBytes = max(l.last.InlineBytes, base.InlineBytes+skippedBytes)
	}
	l.state.FirstOffset, l.state.SkippedBytes = firstOffset, skippedBytes
	l.stateChanged = true
	l.SaveCheckpoint(checkpoint)
}

// Destroy returns the log's last write, which removes the replica and leaves a
// tombstone for all replica IDs through replicaID.
func (l *Log) Destroy(replicaID uint64) *Write {
	l.ReleasePayloads()
	l.dropEntries(l.base, l.last)
	l.getWrite().deleteKeys()
	l.write.add(operation{kind: operationDelete, key: makeKey(prefixState, l.groupID)})
	l.write.add(operation{kind: operationDelete, key: makeKey(prefixCheckpoint, l.groupID)})
	l.write.setTombstone(replicaID)
	l.stateChanged = false
	return l.TakeWrite()
}

// SaveCheckpoint stores the replica's applied state.
func (l *Log) SaveCheckpoint(checkpoint *pb.Checkpoint) {
	write := l.getWrite()
	l.checkpointed = NewPosition(checkpoint.Applied)
	// The checkpoint that it replaces has about the same size.
	write.droppedBytes += len(write.setMessage(makeKey(prefixCheckpoint, l.groupID), checkpoint))
}

func (l *Log) getWrite() *Write {
	if l.write == nil {
		l.write = writePool.Get().(*Write)
		l.write.groupID, l.write.operations = l.groupID, l.write.firstOperation[:0]
	}
	return l.write
}

// TakeWrite returns the changes since the last call, or nil if there are none.
func (l *Log) TakeWrite() *Write {
	if len(l.commitTrackers) > 0 {
		l.publishCommit()
	}
	if l.stateChanged {
		l.getWrite().setMessage(makeKey(prefixState, l.groupID), l.encodeState())
		l.stateChanged = false
	}
	write := l.write
	l.write = nil
	if len(l.commitTrackers) == 0 {
		l.submitted = nil
	} else if write != nil {
		l.saveSubmittedState()
	}
	return write
}

// GetFirstCachedIndex returns the index from which VisitEntries needs no read of the store.
func (l *Log) GetFirstCachedIndex() uint64 { return l.last.Index + 1 - uint64(len(l.cache)) }

// Evict drops the entries through index from memory. They must be durable.
func (l *Log) Evict(index uint64) {
	switch {
	case index >= l.last.Index:
		l.cache, l.firstCached = nil, [2]*Entry{}
	case len(l.cache) > 0 && index >= l.cache[0].Index:
		l.cache = slices.Delete(l.cache, 0, int(index-l.cache[0].Index+1))
	}
}
