package backup

import (
	"os"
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
	f.damageSegment(saved, 1)

	for _, keptCount := range []int{1, 2} {
		_, err := f.Prune(t.Context(), PrunePolicy{KeepLast: keptCount})
		require.ErrorContains(t, err, "generation 1 has an intact one")
	}
	result, err := f.Prune(t.Context(), PrunePolicy{KeepLast: 1, AcceptReplaced: true})
	require.NoError(t, err)
	require.Equal(t, []uint64{1, 2}, result.Generations)
}

func TestDamagedReducedFileFailsVerifyAndKeepsItsGenerationWhole(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startClient(t, client.Config{}))
	f.appendRecords(f.createGroup("g"), 1, 10)
	for range 3 {
		f.saveGroups()
	}
	f.markUnconfirmed(1, "g")
	f.flipLastBit(f.getReducedFilePath(1))

	_, err := f.Verify(t.Context(), nil)
	assert.ErrorContains(t, err, reducedFileSuffix)
	result, err := f.Prune(t.Context(), PrunePolicy{KeepLast: 1})
	require.NoError(t, err)
	require.Equal(t, []uint64{2}, result.Generations)
	require.Equal(t, []uint64{1}, result.UnconfirmedGenerations)
	f.restoreGroups(RestoreOptions{Generation: new(uint64(1)), NewName: "copy"})
}

func TestPruneRemovesAPredecessorOnlyIfAnIntactCopyOfItsRecordsStays(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startClient(t, client.Config{}))
	group := f.createGroup("g")
	// Generations 1 to 6 hold these offsets.
	for _, offsets := range [][2]uint64{{0, 1}, {0, 2}, {0, 2}, {1, 3}, {1, 4}, {4, 4}} {
		f.appendRecords(group, int(offsets[1]-f.getStatus(group).NextOffset), 10)
		f.truncateGroup(group, offsets[0])
		f.saveGroups()
	}
	damageCopy := func(f fixture, number uint64) {
		generation, err := f.readGeneration(number)
		require.NoError(t, err)
		f.damageSegment(findCopy(generation, "g"), 0)
	}
	f.markUnconfirmed(5, "g")
	damageCopy(f, 5)
	// Generation 7 has other records at the same offsets.
	require.NoError(t, group.Delete(t.Context(), true))
	f.appendRecords(f.createGroup("g"), 4, 20)
	_, err := f.Save(t.Context(), f.client, SaveOptions{AcceptReplaced: true, Timeout: testTimeout})
	require.NoError(t, err)

	for _, policy := range []PrunePolicy{{KeepLast: 6}, {KeepLast: 5}, {Generation: new(uint64(2))}, {Generation: new(uint64(3))}} {
		result, err := f.cloneDirectory().Prune(t.Context(), policy)
		require.NoError(t, err)
		require.NotEmpty(t, result.Generations)
	}
	f.requireRefusedPrune(PrunePolicy{KeepLast: 4}, "generation 3 has an intact one")
	f.requireRefusedPrune(PrunePolicy{Generation: new(uint64(4))}, "generation 4 has an intact one")
	damageCopy(f, 2)
	f.requireRefusedPrune(PrunePolicy{KeepLast: 6}, "generation 1 has an intact one")
}

func TestReducedGenerationStaysWithoutAnIntactUnconfirmedFile(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startClient(t, client.Config{}))
	names := f.prepareUnconfirmedCopy("g")
	f.saveGroups(names...)
	require.NoError(t, f.tryPruneToLatest())

	// The hard link makes this a damage of the generation file too.
	f.flipLastBit(f.getReducedFilePath(1))
	f.requireRefusedPrune(PrunePolicy{KeepLast: 1}, "unconfirmed copies of generation 1 are unknown")
	f.flipLastBit(f.getReducedFilePath(1))

	require.NoError(t, os.Remove(f.getReducedFilePath(1)))
	require.NoError(t, f.tryPruneToLatest())
	f.requireReducedGeneration(names[0])
}

// Release 9e0eb49 removes a generation without its reduced generation file, and the next run can reuse the number.
func TestPruneIgnoresTheReducedFileOfARemovedGeneration(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startClient(t, client.Config{}))
	group := f.createGroup("g")
	for range 2 {
		f.appendRecords(group, 1, 10)
		f.saveGroups()
	}
	saved := f.markUnconfirmed(2, "g")
	require.NoError(t, os.Remove(f.getGenerationFilePath(2)))
	require.NoError(t, os.Remove(f.getPackPath(saved.PackedFiles[0].PackId)))
	f.truncateGroup(group, 2)
	for range 2 {
		f.saveGroups()
		require.NoError(t, f.tryPruneToLatest())
	}
	require.Equal(t, []uint64{3}, f.verifyGenerations())
	require.NoFileExists(t, f.getReducedFilePath(2))
}
