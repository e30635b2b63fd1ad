package logstore

import (
	"errors"
	"slices"
	"time"

	"github.com/milvale/sidelog/internal/storage/sidestore"
)

// A write whose side file is missing at its link blocks the writes of its group, and so its replica's
// acknowledgements: no majority may count a copy that does not exist (I1). Other groups continue.
// The block ends when the file is repaired, or when no majority can depend on this copy any more:
//
//   - The entry has committed without this replica. The peers may have truncated it already, and
//     this replica can apply that truncation only after the write.
//   - A later write drops the entry, by an overwrite, a snapshot, the replica's removal or DropBlockedEntries.
//
// In those two cases the reference is stored as that of a damaged file, as if it had vanished after its link (I6).

// ErrMissingFile means that a side file of a write was missing at its link.
var ErrMissingFile = errors.New("a side file was missing at its link")

// blockedPollInterval is the period at which a blocked group is checked. The writer has no timeout for a block.
const blockedPollInterval = 20 * time.Millisecond

// needsMissingFile reports whether a linked write is blocked, and sets its blockingFile. laterWrites are those of the same group.
func (w *Writer) needsMissingFile(write *Write, laterWrites []*Write) bool {
	index := slices.IndexFunc(write.files, func(file sidestore.DurableFile) bool {
		return w.store.config.Files.IsMissing(file) && file.Name().Index > write.sharedCommit.Load() &&
			!slices.ContainsFunc(laterWrites, func(later *Write) bool { return slices.Contains(later.released, file.Name()) })
	})
	if index >= 0 {
		write.blockingFile.Store(new(write.files[index].Name()))
	}
	return index >= 0
}

// DropBlockedEntries drops the uncommitted entry whose missing file blocks write, and all later entries. It returns
// that entry's index, or 0 if there is none. write must be a write of l that has not been passed to Complete.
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
