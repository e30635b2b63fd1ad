package backup

import (
	"maps"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/backup/backuppb"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
)

// setSavedKey gives saved one key, which has age and sequence.
func (f fixture) setSavedKey(saved *backuppb.GroupCopy, age time.Duration, sequence uint64) {
	timeUnixMs := time.Now().Add(-age).UnixMilli()
	if age == 0 {
		timeUnixMs = time.Date(3000, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli() // Equal in each call.
	}
	record, err := (&pb.KeyRecord{KeyHash: []byte("key"), MetadataHash: 1, TimeUnixMs: timeUnixMs, Result: &pb.AppendResult{Sequence: sequence}}).MarshalVT()
	require.NoError(f, err)
	content, err := (&api.ListKeysResponse{Keys: []*api.SavedKey{{Sequence: sequence, Record: record}}}).MarshalVT()
	require.NoError(f, err)
	saved.KeyFiles = [][]byte{api.ComputeDigest(content)}
	require.NoError(f, f.prepareDataDirectory(saved.Status.GroupId))
	require.NoError(f, f.writeDataFile(saved.Status.GroupId, saved.KeyFiles[0], keyFileSuffix, content))
}

// writeEmptyCopies writes generations 1 to generationCount, each with a copy of the group "g" without records.
func (f fixture) writeEmptyCopies(generationCount uint64) {
	for _, path := range []string{f.getDataPath(1), f.joinPath(generationsDirectory)} {
		require.NoError(f, os.MkdirAll(path, 0o700))
	}
	for number := uint64(1); number <= generationCount; number++ {
		saved := &backuppb.GroupCopy{Generation: number, Status: &api.GroupStatus{Group: "g", GroupId: 1, FirstOffset: 5, NextOffset: 5}}
		require.NoError(f, f.writeGeneration(&backuppb.Generation{Number: number, ClusterId: 1, Groups: []*backuppb.GroupCopy{saved}}))
	}
}

// stateEdits holds changes of a copy that need no record.
var stateEdits = map[string]func(fixture, *backuppb.GroupCopy){
	"key":    func(f fixture, saved *backuppb.GroupCopy) { f.setSavedKey(saved, 0, saved.Generation) },
	"cursor": func(_ fixture, saved *backuppb.GroupCopy) { saved.Status.Cursors = []*api.Cursor{{Name: "reader"}} },
	"epoch":  func(_ fixture, saved *backuppb.GroupCopy) { saved.Status.Epoch = 3 },
	"seal":   func(_ fixture, saved *backuppb.GroupCopy) { saved.Status.Sealed = true },
}

// prepareDamagedUnconfirmedCopy writes four generations. The copy of the third is unconfirmed and damaged, and the fourth has none.
func prepareDamagedUnconfirmedCopy(t *testing.T) fixture {
	f := newFixture(t, nil)
	f.writeEmptyCopies(3)
	f.editCopies(3, func(saved *backuppb.GroupCopy) { saved.Status.NextOffset++ })
	f.markUnconfirmed(3, "g")
	require.NoError(t, f.writeGeneration(&backuppb.Generation{Number: 4, ClusterId: 1}))
	return f
}

func TestPruneRemovesAPredecessorOnlyIfItsStateStays(t *testing.T) {
	t.Parallel()
	edits := maps.Clone(stateEdits)
	edits["retention"] = func(_ fixture, saved *backuppb.GroupCopy) { saved.Status.Retention = &api.Retention{MaxBytes: 1} }
	edits["replica count"] = func(_ fixture, saved *backuppb.GroupCopy) { saved.Status.Replicas = make([]string, 5) }
	for name, edit := range edits {
		t.Run(name, func(t *testing.T) {
			f, policy := prepareDamagedUnconfirmedCopy(t), PrunePolicy{Generation: new(uint64(2))}
			editCopy := func(saved *backuppb.GroupCopy) { edit(f, saved) }
			f.editCopies(2, editCopy)
			f.requireRefusedPrune(policy, "generation 2 has an intact one")

			result, err := f.Prune(t.Context(), PrunePolicy{KeepLast: 3, DryRun: true})
			require.NoError(t, err)
			require.Equal(t, []uint64{1}, result.Generations)

			f.editCopies(1, editCopy)
			result, err = f.Prune(t.Context(), policy)
			require.NoError(t, err)
			require.Equal(t, []uint64{2}, result.Generations)
		})
	}
}

func TestPruneIgnoresOnlyTheExpiredKeysOfAPredecessor(t *testing.T) {
	t.Parallel()
	f := prepareDamagedUnconfirmedCopy(t)
	f.editCopies(1, func(saved *backuppb.GroupCopy) { f.setSavedKey(saved, time.Millisecond, 1) })
	f.requireRefusedPrune(PrunePolicy{KeepLast: 3}, "generation 1 has an intact one")
	f.editCopies(1, func(saved *backuppb.GroupCopy) { f.setSavedKey(saved, replica.KeyLifetime+time.Hour, 1) })
	result, err := f.Prune(t.Context(), PrunePolicy{KeepLast: 3})
	require.NoError(t, err)
	require.Equal(t, []uint64{1}, result.Generations)
}

func TestPruneKeepsAnUnconfirmedCopyWithOnlyState(t *testing.T) {
	t.Parallel()
	edits := maps.Clone(stateEdits)
	edits["empty"] = func(fixture, *backuppb.GroupCopy) {}
	for name, edit := range edits {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, nil)
			f.writeEmptyCopies(1)
			f.editCopies(1, func(saved *backuppb.GroupCopy) { edit(f, saved) })
			f.markUnconfirmed(1, "g")
			require.NoError(t, f.writeGeneration(&backuppb.Generation{Number: 2, ClusterId: 1}))
			require.NoError(t, f.tryPruneToLatest())
			require.Equal(t, name != "empty", slices.Contains(f.verifyGenerations(), 1))
		})
	}
}
