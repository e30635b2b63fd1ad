package replica

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/milvale/sidelog/internal/logstore"
)

// raftStorage presents a replica's log to Raft. The log may be ahead of what is
// durable; Raft reads those indexes from its own unstable entries.
type raftStorage replica

func (s *raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	term, vote, commit := s.log.GetHardState()
	return &raftpb.HardState{Term: &term, Vote: &vote, Commit: &commit}, makeConfState((*replica)(s).getDescriptor(), s.id), nil
}

func (s *raftStorage) Entries(low, high, maxBytes uint64) (entries []*raftpb.Entry, err error) {
	const entryOverheadBytes = 32
	if low <= s.log.GetBase().Index {
		return nil, raft.ErrCompacted
	}
	var sizeBytes uint64
	checkStorage(s.log.VisitEntries(low, high-1, func(entry *logstore.Entry) bool {
		sizeBytes += uint64(len(entry.Raft.Data)) + entryOverheadBytes
		if sizeBytes > maxBytes && len(entries) > 0 {
			return false
		}
		entries = append(entries, entry.Raft)
		return true
	}))
	return entries, nil
}

func (s *raftStorage) Term(index uint64) (uint64, error) {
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

func (s *raftStorage) LastIndex() (uint64, error) { return s.log.GetLast().Index, nil }

func (s *raftStorage) FirstIndex() (uint64, error) { return s.log.GetBase().Index + 1, nil }

func (s *raftStorage) Snapshot() (*raftpb.Snapshot, error) { return (*replica)(s).makeSnapshot() }

// raftLogger drops Raft's informational output, several lines for each
// election of each of thousands of groups.
type raftLogger replica

func (l *raftLogger) Debug(...any)          {}
func (l *raftLogger) Debugf(string, ...any) {}
func (l *raftLogger) Info(...any)           {}
func (l *raftLogger) Infof(string, ...any)  {}

func (l *raftLogger) Warning(args ...any) {
	l.set.Logger.Debug("raft", "group_id", l.log.GroupID(), "message", fmt.Sprint(args...))
}

func (l *raftLogger) Error(args ...any) {
	l.set.Logger.Error("raft", "group_id", l.log.GroupID(), "message", fmt.Sprint(args...))
}

func (l *raftLogger) Panic(args ...any) {
	panic(fmt.Sprintf("raft group %d, replica %d: %s", l.log.GroupID(), l.id, fmt.Sprint(args...)))
}

func (l *raftLogger) Fatal(args ...any)                   { l.Panic(args...) }
func (l *raftLogger) Warningf(format string, args ...any) { l.Warning(fmt.Sprintf(format, args...)) }
func (l *raftLogger) Errorf(format string, args ...any)   { l.Error(fmt.Sprintf(format, args...)) }
func (l *raftLogger) Fatalf(format string, args ...any)   { l.Panic(fmt.Sprintf(format, args...)) }
func (l *raftLogger) Panicf(format string, args ...any)   { l.Panic(fmt.Sprintf(format, args...)) }
