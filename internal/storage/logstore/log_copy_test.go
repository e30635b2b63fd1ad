package logstore

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/pb"
)

func TestAbandonedCopyOmitsItsPendingEntries(t *testing.T) {
	for _, committedCount := range []uint64{0, 2} {
		store, err := Open(Config{FS: vfs.NewMem(), Directory: "db", BootID: 1, Logger: slog.New(slog.DiscardHandler), DisableMaintenance: true})
		require.NoError(t, err)
		log := store.NewLog(2, 1)
		log.Restore(Position{Index: 1, Term: 1}, &pb.Checkpoint{AppliedIndex: 1})
		for count := range uint64(4) {
			require.NoError(t, log.Append([]RaftEntry{{Index: count + 2, Term: 1}}))
			if count < committedCount {
				require.NoError(t, store.Commit(log.TakeWrite()))
			}
		}
		write := log.AbandonClone()
		for _, op := range write.operations {
			require.NotEqual(t, operationSetEntry, op.kind)
		}
		require.NoError(t, store.Commit(write))
		page := pb.NewSourceResponse()
		require.NoError(t, store.ReadEntryPage(2, 1, page))
		require.Empty(t, page.Entries)
		require.NoError(t, store.Close())
	}
}

func TestSalvageFindsATermWhoseEntriesAreLost(t *testing.T) {
	result, hash, descriptors := &pb.AppendResult{Sequence: 1, Index: 7, Term: 3}, pb.HashKey(nil), []*pb.Descriptor{{GroupId: 2}}
	for name, addEvidence := range map[string]func(*Log){
		"key": func(l *Log) { l.PutKey(&pb.KeyRecord{KeyHash: hash, Result: result}) },
		"applied position": func(l *Log) {
			l.SaveCheckpoint(&pb.Checkpoint{Descriptors: descriptors, Applied: &pb.Position{Index: 7, Term: 3}})
		},
		"producer": func(l *Log) {
			l.SaveCheckpoint(&pb.Checkpoint{Descriptors: descriptors, State: &pb.GroupState{Producers: []*pb.ProducerState{{Results: []*pb.AppendResult{result}}}}})
		},
	} {
		fs, log := vfs.NewMem(), &Log{groupID: 2, base: Position{Index: 5, Term: 2}, stateChanged: true}
		db, err := pebble.Open("lost", &pebble.Options{FS: fs, FormatMajorVersion: pebble.FormatValueSeparation})
		require.NoError(t, err)
		addEvidence(log)
		for _, op := range log.TakeWrite().operations {
			require.NoError(t, db.Set(op.key, op.value, pebble.Sync))
		}
		require.NoError(t, db.Close())
		summary, err := ReadSalvageSummary(t.Context(), Config{FS: fs, Logger: slog.New(slog.DiscardHandler)}, []string{"lost"})
		require.NoError(t, err)
		require.EqualValues(t, 7, summary.GetSourceLogs()[2].FindLaterTermIndex(), name)
	}
}
