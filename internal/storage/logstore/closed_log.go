package logstore

import (
	"slices"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

// A closed replica learns no commit index and takes no overwrite, so only a repair would end its block on
// a missing side file. It drops the blocked entries instead. After a panic, the changes since its
// last TakeWrite may be incomplete (I14), so the drop starts from the state of that write.

// submittedState is the part of a Log that a drop of entries needs, apart from the list of files.
type submittedState struct {
	state *pb.LogState
	last  Position
}

func (l *Log) saveSubmittedState() {
	l.submitted = &submittedState{state: l.encodeState(), last: l.last}
}

// DropBlockedEntriesOfClosedLog is DropBlockedEntries for a log that takes no further change, except from this method and Destroy.
// It discards the changes since the last TakeWrite, and returns the write that drops the entries. It returns nil if blocked is not blocked.
func (l *Log) DropBlockedEntriesOfClosedLog(blocked *Write) *Write {
	name := blocked.blockingFile.Load()
	if name == nil || l.submitted == nil || name.Index <= blocked.sharedCommit.Load() {
		return nil
	}
	files := l.listSubmittedFiles()
	if !slices.Contains(files, *name) || name.Index <= l.submitted.state.Commit {
		return nil
	}
	for _, link := range l.getWrite().links {
		link.Payload.Unpin()
	}
	l.write, l.commitTrackers, l.files = nil, nil, files
	l.loadState(l.submitted.state)
	// The cache may have lost the previous entry. Its totals would only estimate the dropped bytes.
	l.last = l.submitted.last
	l.last.Index = name.Index - 1
	l.dropEntries(l.last, l.submitted.last)
	write := l.TakeWrite()
	l.saveSubmittedState() // A write may yet block on an earlier index.
	return write
}

// listSubmittedFiles returns l.files as of the last TakeWrite.
func (l *Log) listSubmittedFiles() []sidestore.FileName {
	files := slices.Concat(l.files, l.getWrite().released)
	for _, link := range l.write.links {
		if position := slices.Index(files, link.Name); position >= 0 {
			files = slices.Delete(files, position, position+1)
		}
	}
	slices.SortFunc(files, sidestore.FileName.Compare)
	return files
}
