package logmerge

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

func (l modelLog) addCommand(command *pb.Command) modelLog {
	l = l.addEntry(2, 0)
	entry := l[len(l)-1]
	entry.Body.Batches, entry.Body.Command = nil, command
	entry.Raft.Data, _ = entry.Body.MarshalVT()
	return l
}

// logSink also collects the entries, as the source of a further merge.
type logSink struct {
	keySink
	entries modelLog
}

func (s *logSink) AppendEntry(raftEntry logstore.RaftEntry) error {
	require.NoError(s.t, s.keySink.AppendEntry(raftEntry))
	entry := &logstore.Entry{Position: s.last, Raft: raftEntry}
	s.entries = append(s.entries, entry)
	return entry.Body.UnmarshalVT(raftEntry.Data)
}

// cutLog merges the records of an intact replica below beforeOffset.
func (l *keyedLog) cutLog(t *testing.T, beforeOffset uint64) (*logSink, *pb.GroupState) {
	sources := Sources{Nodes: []Source{newSource(l.entries, l.entries, 3), func(context.Context, *pb.SourceRequest) (*pb.SourceResponse, error) {
		response := pb.NewSourceResponse()
		response.Keys, response.Log = l.keys, &pb.SourceLog{State: l.state.CloneVT(), CompleteKeyCount: l.state.KeyCount}
		return response, nil
	}}}
	described, err := sources.DescribeLog(t.Context())
	require.NoError(t, err)
	sink := &logSink{keySink: keySink{recordingSink: recordingSink{t: t, records: map[uint64]string{}}}}
	result, err := sources.Merge(t.Context(), described, &pb.CloneRequest{BeforeOffset: &beforeOffset}, sink)
	require.NoError(t, err)
	return sink, result.State
}

func buildKeys(offsets ...uint64) (records []*pb.KeyRecord) {
	for _, offset := range offsets {
		records = append(records, &pb.KeyRecord{KeyHash: pb.HashKey([]byte{byte(offset)}), Pinned: true, Result: &pb.AppendResult{Offset: offset}})
	}
	return records
}

func TestRestoredKeysAreRebuiltAfterARecoveryWithBeforeOffset(t *testing.T) {
	t.Parallel()
	step := &pb.RestoreStep{Status: &api.RestoreStatus{}, Keys: buildKeys(0, 1, 2)}
	log := &keyedLog{entries: modelLog{}.addEntry(2, 1).addEntry(2, 1).addEntry(2, 1).addCommand(&pb.Command{Kind: &pb.Command_Restore{Restore: step}})}
	log.keys, log.state = replica.ListEntryKeys(log.entries[3]), pb.GroupState{Index: 5, NextOffset: 3, KeyCount: 3}
	for _, beforeOffset := range []uint64{1, 2} {
		sink, state := log.cutLog(t, beforeOffset)
		require.EqualExportedValues(t, log.keys[:beforeOffset], sink.keys)

		recovered := &keyedLog{entries: sink.entries, state: pb.GroupState{Index: state.Index, NextOffset: state.NextOffset, KeyCount: state.KeyCount}}
		for storedCount := range beforeOffset {
			rebuilt, _ := recovered.mergeCopy(t, 0, sink.keys[:storedCount], 0)
			require.Len(t, rebuilt, int(beforeOffset))
			for index, record := range rebuilt {
				require.Equal(t, log.keys[index].KeyHash, record.KeyHash)
			}
		}
	}
}

func TestBeforeOffsetKeepsAnUnappliedImportIDOfAKeptRecord(t *testing.T) {
	t.Parallel()
	// The state ends with the entry of the dropped record.
	log := &keyedLog{entries: modelLog{}.addEntry(2, 1).addEntry(2, 1), state: pb.GroupState{Index: 3, NextOffset: 2, Cursors: []*api.Cursor{{Offset: 2}}}}
	for offset := range uint64(2) {
		log.entries = log.entries.addCommand(&pb.Command{Kind: &pb.Command_AddImportId{AddImportId: &pb.KeyRecords{Keys: buildKeys(offset)}}})
	}
	sink, state := log.cutLog(t, 1)
	require.Len(t, sink.entries, 3)
	require.EqualExportedValues(t, log.entries[2].Body.Command, sink.entries[2].Body.Command)
	require.Equal(t, []uint64{3, 1, 1}, []uint64{state.Index, state.NextOffset, state.Cursors[0].Offset})
}

func TestBeforeOffsetKeepsUnappliedStepsOnlyOfACompleteRestore(t *testing.T) {
	t.Parallel()
	buildStep := func(isFinished bool, offsets ...uint64) *pb.Command {
		return &pb.Command{Kind: &pb.Command_Restore{Restore: &pb.RestoreStep{Status: &api.RestoreStatus{Finished: isFinished}, Keys: buildKeys(offsets...)}}}
	}
	entries := modelLog{}.addEntry(2, 1).addEntry(2, 1).addCommand(buildStep(false, 0, 1)).addCommand(buildStep(true)).
		addCommand(&pb.Command{Kind: &pb.Command_AddImportId{AddImportId: &pb.KeyRecords{Keys: buildKeys(0)}}})
	cutEntries := func(entries modelLog) modelLog {
		sink, _ := (&keyedLog{entries: entries, state: pb.GroupState{Index: 1}}).cutLog(t, 1)
		return sink.entries
	}
	kept := cutEntries(entries)
	require.Len(t, kept, len(entries))
	require.EqualExportedValues(t, buildStep(false, 0), kept[2].Body.Command)
	require.EqualExportedValues(t, &pb.RestoreStep{}, kept[3].Body.Command.GetRestore())

	require.Len(t, cutEntries(entries[:3]), 1, "without the last step")
	entries[2].Body.Command.Kind = nil
	entries[2].Raft.Data, _ = entries[2].Body.MarshalVT()
	require.Len(t, cutEntries(entries), 1, "with an unusable key step")
}
