package raftgroup

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// storage presents the log to the library. The log may be ahead of what is
// durable; the library reads those indexes from its own unstable entries.
type storage struct {
	*Group
	initialDescriptor *pb.Descriptor
}

func (s *storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	term, vote, commit := s.log.GetHardState()
	return &raftpb.HardState{Term: &term, Vote: &vote, Commit: &commit}, makeConfState(s.initialDescriptor, s.id), nil
}

func (s *storage) Entries(low, high, maxBytes uint64) (entries []*raftpb.Entry, err error) {
	const entryOverheadBytes = 32
	if low <= s.log.GetBase().Index {
		return nil, raft.ErrCompacted
	}
	var sizeBytes uint64
	addEntry := func(entry *raftpb.Entry) bool {
		sizeBytes += uint64(len(entry.Data)) + entryOverheadBytes
		if sizeBytes > maxBytes && len(entries) > 0 {
			return false
		}
		entries = append(entries, entry)
		return true
	}
	if low <= s.GetLastEvictedIndex() {
		s.visitOfferedEntries(low, high-1, addEntry)
		return entries, nil
	}
	readErr := s.log.VisitEntries(low, high-1, func(entry *logstore.Entry) bool { return addEntry(entry.Raft) })
	if !s.owner.CheckRead(readErr) && len(entries) == 0 {
		// The following entries are of no use without this one, and each read of them might wait for a failing disk.
		for index := low; index < high; index++ {
			if !addEntry(s.makePlaceholder(index)) {
				break
			}
		}
	}
	return entries, nil
}

func (s *storage) Term(index uint64) (uint64, error) {
	term, ok := s.log.GetTerm(index)
	switch {
	case ok:
		return term, nil
	case index < s.log.GetBase().Index:
		return 0, raft.ErrCompacted
	default:
		return 0, raft.ErrUnavailable
	}
}

func (s *storage) LastIndex() (uint64, error) { return s.log.GetLast().Index, nil }

func (s *storage) FirstIndex() (uint64, error) { return s.log.GetBase().Index + 1, nil }

func (s *storage) Snapshot() (*raftpb.Snapshot, error) {
	base := s.log.GetBase()
	return &raftpb.Snapshot{Data: s.owner.MakeSnapshot(), Metadata: &raftpb.SnapshotMetadata{Index: &base.Index, Term: &base.Term}}, nil
}
