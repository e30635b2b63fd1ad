package logstore

import (
	"bytes"
	"errors"
	"slices"
	"sync/atomic"
	"time"
)

// A write whose side file is missing at its link blocks the writes of its group, and so its replica's
// acknowledgements: no majority may count a copy that does not exist (I1). Other groups continue.
// The block ends when the file is repaired, or when no majority can depend on this copy any more:
//
//   - The entry has committed without this replica. The peers may have truncated it already, and
//     this replica can apply that truncation only after the write. The reference is stored as that of
//     a damaged file, as if it had vanished after its link (I6).
//   - A later write drops the entry, by an overwrite, a snapshot, the replica's removal or DropBlockedEntries.
//     The writes through that one become durable atomically, so no crash leaves the entry.

// ErrMissingFile means that a side file of a write was missing at its link.
var ErrMissingFile = errors.New("a side file was missing at its link")

// blockedPollInterval is the period at which a blocked group is checked. The writer has no timeout for a block.
const blockedPollInterval = 20 * time.Millisecond

// commitTracker tells the Writer which entries of one write have committed.
type commitTracker struct {
	sharedCommit atomic.Uint64
	// maxIndex bounds sharedCommit. It is the write's last entry with a side file, or precedes
	// the first dropped entry, whose index may commit with another entry. Only the Log uses it.
	maxIndex uint64
}

// trackCommit records that the current write has a side file at index.
func (l *Log) trackCommit(index uint64) {
	if count := len(l.commitTrackers); count > 0 && l.write.sharedCommit == &l.commitTrackers[count-1].sharedCommit {
		l.commitTrackers[count-1].maxIndex = index
		return
	}
	tracker := &commitTracker{maxIndex: index}
	l.commitTrackers, l.write.sharedCommit = append(l.commitTrackers, tracker), &tracker.sharedCommit
}

// publishCommit must not run between SetHardState and Append, where the commit index may cover entries that Append overwrites.
func (l *Log) publishCommit() {
	l.commitTrackers = slices.DeleteFunc(l.commitTrackers, func(tracker *commitTracker) bool {
		tracker.sharedCommit.Store(min(l.state.Commit, tracker.maxIndex))
		return l.state.Commit >= tracker.maxIndex
	})
}

// resolveMissingFiles reports whether queue[0], the first waiting write of a group, may commit. It must be linked.
// If later writes drop its uncommitted entries with missing files, their changes are merged into it.
func (w *Writer) resolveMissingFiles(queue []*Write) bool {
	lastPosition := 0
	for position := 0; position <= lastPosition; position++ {
		write := queue[position]
		if len(write.links) > 0 && !write.isLinked {
			return false
		}
		for fileIndex, file := range write.files {
			if w.store.config.Files.IsMissing(file) && file.Name().Index > write.sharedCommit.Load() && !write.dropsOwnFile(fileIndex) {
				offset := slices.IndexFunc(queue[position+1:], func(later *Write) bool { return slices.Contains(later.released, file.Name()) })
				if offset < 0 {
					write.blockingFile.Store(new(file.Name()))
					return false
				}
				lastPosition = max(lastPosition, position+1+offset)
			}
		}
	}
	for _, later := range queue[1 : lastPosition+1] {
		queue[0].takeChanges(later)
	}
	return true
}

// dropsOwnFile reports whether w deletes the reference to w.files[fileIndex] after it sets it.
func (w *Write) dropsOwnFile(fileIndex int) bool {
	start := slices.IndexFunc(w.operations, func(op operation) bool { return op.kind == operationSetReference && op.first == uint64(fileIndex) })
	key := makeKey(prefixReference, w.groupID, w.files[fileIndex].Name().Index)
	return slices.ContainsFunc(w.operations[start:], func(op operation) bool { return op.kind == operationDelete && bytes.Equal(op.key, key) })
}

// takeChanges moves the changes of later to w, so that no batch boundary separates them. Both must be linked.
// later keeps its Listener, and still completes in order.
func (w *Write) takeChanges(later *Write) {
	for _, op := range later.operations {
		if op.kind == operationSetReference {
			op.first += uint64(len(w.files))
		}
		w.operations = append(w.operations, op)
	}
	w.files, w.released = append(w.files, later.files...), append(w.released, later.released...)
	w.sizeBytes += later.sizeBytes
	later.operations, later.files, later.released, later.sizeBytes = nil, nil, nil, 0
}

// DropBlockedEntries drops the uncommitted entry whose missing file blocks write, and all later entries. It returns
// that entry's index, or 0 if there is none. write must be a write of l whose completion the owner has not seen.
func (l *Log) DropBlockedEntries(write *Write) (firstIndex uint64, err error) {
	name := write.blockingFile.Load()
	if name == nil || name.Index <= l.state.Commit || !slices.Contains(l.files, *name) {
		return 0, nil
	}
	if err := l.dropSuffix(name.Index); err != nil {
		return 0, err
	}
	return name.Index, nil
}

// pollBlockedGroup returns once the group is not blocked, or after Close.
func (w *Writer) pollBlockedGroup(groupID uint64) {
	var countedBytes int64
	for isBlocked := true; isBlocked; {
		select {
		case <-w.closeSignal:
			return
		case <-time.After(blockedPollInterval):
		}
		w.mutex.Lock()
		var sizeBytes int64
		if isBlocked = w.releaseGroup(groupID); isBlocked {
			for _, write := range w.waiting[groupID] {
				sizeBytes += int64(write.sizeBytes)
			}
		} else {
			delete(w.blocked, groupID)
		}
		w.blockedBytes.Add(sizeBytes - countedBytes)
		countedBytes = sizeBytes
		w.readySignal.Signal()
		w.mutex.Unlock()
	}
}
