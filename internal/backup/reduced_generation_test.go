package backup

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/backup/backuppb"
)

// markUnconfirmed does what the run after generation number does with an unconfirmed copy of name.
func (f fixture) markUnconfirmed(number uint64, name string) *backuppb.GroupCopy {
	generation, err := f.readGeneration(number)
	require.NoError(f.T, err)
	run := &saveRun{previous: generation, unconfirmedNames: map[string]bool{name: true}}
	run.directory = f.Directory
	require.NoError(f.T, run.keepUnconfirmedCopies())
	return findCopy(generation, name)
}

func TestBackupDoesNotContinueAReducedGeneration(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startClient(t, client.Config{}))
	for _, name := range []string{"unconfirmed", "unselected"} {
		f.appendRecords(f.createGroup(name), 1, 10)
	}
	f.saveGroups()
	_, err := f.trySave("unconfirmed", "missing")
	require.ErrorContains(t, err, "generation 2 is partial")
	f.markUnconfirmed(2, "unconfirmed")
	result, err := f.Prune(t.Context(), PrunePolicy{Generation: new(uint64(2))})
	require.NoError(t, err)
	require.Equal(t, []uint64{2}, result.UnconfirmedGenerations)

	f.saveGroups("unconfirmed")
	latest, err := f.readGeneration(3)
	require.NoError(t, err)
	require.Equal(t, []string{"unconfirmed", "unselected"}, listCopyNames(latest))
}

func TestPruneKeepsTheIntactPredecessorOfADamagedUnconfirmedCopy(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startClient(t, client.Config{}))
	f.createGroup("other")
	lost := f.createGroup("lost")
	for range 2 {
		f.appendRecords(lost, 1, minSegmentBytes)
		f.saveGroups()
	}
	f.truncateGroup(lost, 2)
	f.saveGroups()
	saved := f.markUnconfirmed(2, "lost")
	f.flipLastBit(filepath.Join(f.getDataPath(lost.ID()), formatDataFileName(saved.Segments[1].Digest, segmentSuffix)))

	for _, keptCount := range []int{1, 2} {
		_, err := f.Prune(t.Context(), PrunePolicy{KeepLast: keptCount})
		require.ErrorContains(t, err, "generation 1 has an intact one")
	}
	result, err := f.Prune(t.Context(), PrunePolicy{KeepLast: 1, AcceptReplaced: true})
	require.NoError(t, err)
	require.Equal(t, []uint64{1, 2}, result.Generations)
}

func TestDamagedReducedManifestFailsVerifyAndKeepsItsGenerationWhole(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startClient(t, client.Config{}))
	f.appendRecords(f.createGroup("g"), 1, 10)
	for range 3 {
		f.saveGroups()
	}
	f.markUnconfirmed(1, "g")
	f.flipLastBit(f.getReducedManifestPath(1))

	_, err := f.Verify(t.Context(), nil)
	assert.ErrorContains(t, err, reducedManifestSuffix)
	result, err := f.Prune(t.Context(), PrunePolicy{KeepLast: 1})
	require.NoError(t, err)
	require.Equal(t, []uint64{2}, result.Generations)
	require.Equal(t, []uint64{1}, result.UnconfirmedGenerations)
	f.restoreGroups(RestoreOptions{Generation: new(uint64(1)), NewName: "copy"})
}
