package backup

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/backup/backuppb"
)

func TestPrunePolicies(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	require.NoError(t, f.createLayout())
	// One generation a day, long ago. 2, 5 and 7 are partial.
	for number := uint64(1); number <= 7; number++ {
		generation := &backuppb.Generation{Number: number, TimeUnixMs: int64(number) * (24 * time.Hour).Milliseconds()}
		if number == 2 || number == 5 || number == 7 {
			generation.Failures = []*backuppb.Failure{{Group: "g"}}
		}
		require.NoError(t, f.writeGeneration(generation))
	}
	for _, c := range []struct {
		policy   PrunePolicy
		expected []uint64
	}{
		{PrunePolicy{KeepLast: 1}, []uint64{1, 2, 3, 4, 5}},
		{PrunePolicy{KeepLast: 2}, []uint64{1, 2, 3}},
		{PrunePolicy{KeepLast: 9}, []uint64{}},
		{PrunePolicy{KeepWithin: time.Hour}, []uint64{1, 2, 3, 4, 5}},
		{PrunePolicy{KeepWithin: 72 * time.Hour}, []uint64{1, 2}},
		{PrunePolicy{KeepLast: 3, KeepWithin: time.Hour}, []uint64{1, 2}},
		{PrunePolicy{Generation: new(uint64(7))}, []uint64{7}},
	} {
		c.policy.DryRun = true
		result, err := f.Prune(t.Context(), c.policy)
		require.NoError(t, err)
		require.Equal(t, c.expected, result.Generations, "%+v", c.policy)
	}
	for message, policy := range map[string]PrunePolicy{
		"expected either":         {},
		"neither to be negative":  {KeepLast: -1},
		"the latest complete one": {Generation: new(uint64(6))},
		"has no generation 8":     {Generation: new(uint64(8))},
	} {
		_, err := f.Prune(t.Context(), policy)
		require.ErrorContains(t, err, message)
	}
	require.Len(t, f.verifyGenerations(), 7)
}

// I9: the clock of one run must not make the earlier generations look old.
func TestGenerationFromTheFutureAgesNoOther(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	require.NoError(t, f.createLayout())
	for index, age := range []time.Duration{100 * time.Hour, 48 * time.Hour, 24 * time.Hour, -1000 * time.Hour} {
		require.NoError(t, f.writeGeneration(&backuppb.Generation{Number: uint64(index + 1), TimeUnixMs: time.Now().Add(-age).UnixMilli()}))
	}
	result, err := f.Prune(t.Context(), PrunePolicy{KeepWithin: 72 * time.Hour})
	require.NoError(t, err)
	require.Equal(t, []uint64{1}, result.Generations)
}

func TestPruneRemovesOnlyUnreferencedFiles(t *testing.T) {
	runCases(t, map[string]func(fixture){"shared, deleted and foreign files": func(f fixture) {
		kept, deleted := f.createGroup("kept"), f.createGroup("deleted")
		f.appendRecords(kept, 2, payloadBytes)
		f.appendRecords(deleted, 1, payloadBytes)
		f.saveGroups()
		f.truncateGroup(kept, 1)
		require.NoError(f, deleted.Delete(f.Context(), true))
		f.saveGroups()
		notesPath := f.getDataPath(kept.ID()) + "/notes.txt"
		require.NoError(f, os.WriteFile(notesPath, nil, 0o600))

		result, err := f.Prune(f.Context(), PrunePolicy{KeepLast: 1})
		require.NoError(f, err)
		require.Greater(f, result.SizeBytes, uint64(2*payloadBytes))
		require.Len(f, f.listDataFiles(".payload"), 1)
		require.NoDirExists(f, f.getDataPath(deleted.ID()))
		require.FileExists(f, notesPath)
		f.restoreGroups(RestoreOptions{NewName: "copy"})
		f.requireSameRecords(f.readRecords(kept), f.openGroup("copy"))
	}})
}

func TestPruneKeepsTheLastRestorableGeneration(t *testing.T) {
	cases := map[string]func(fixture){"each group is intact in another generation": func(f fixture) {
		groups := []*client.Group{f.createGroup("first"), f.createGroup("second")}
		for index, damaged := range groups {
			for _, group := range groups {
				f.appendRecords(group, 1, payloadBytes)
				f.truncateGroup(group, uint64(index))
			}
			f.saveGroups("first", "second")
			f.flipLastBit(getPayloadPath(f.getDataPath(damaged.ID()), f.readRecords(damaged)[0]))
		}
		for _, policy := range []PrunePolicy{{KeepLast: 1}, {Generation: new(uint64(1))}} {
			_, err := f.Prune(f.Context(), policy)
			require.ErrorContains(f, err, "group second: generation 2")
		}
		f.restoreGroups(RestoreOptions{Generation: new(uint64(1)), Groups: []string{"second"}, NewName: "second-copy"})
	}}
	for kind, damageFile := range map[string]func(fixture, string){
		"missing": func(f fixture, path string) { require.NoError(f, os.Remove(path)) },
		"short":   func(f fixture, path string) { require.NoError(f, os.Truncate(path, 1)) },
		"altered": fixture.flipLastBit,
	} {
		for _, suffix := range []string{segmentSuffix, packSuffix, ".payload"} {
			cases[kind+suffix] = func(f fixture) {
				group := f.createGroup(kind + suffix)
				f.appendRecords(group, 1, 1)
				f.saveGroups(group.Name())
				sharedPaths := f.listDataFiles(suffix)
				f.appendRecords(group, 1, payloadBytes)
				f.appendRecords(group, 1, minSegmentBytes)
				f.saveGroups(group.Name())
				damageFile(f, slices.DeleteFunc(f.listDataFiles(suffix), func(path string) bool { return slices.Contains(sharedPaths, path) })[0])
				for _, policy := range []PrunePolicy{{KeepLast: 1}, {Generation: new(uint64(1))}} {
					_, err := f.Prune(f.Context(), policy)
					require.ErrorContains(f, err, "nothing was removed")
				}
				intact, _ := f.Verify(f.Context(), nil)
				require.Equal(f, []uint64{1}, intact)

				f.saveGroups(group.Name())
				_, err := f.Prune(f.Context(), PrunePolicy{KeepLast: 1})
				require.NoError(f, err)
				require.Equal(f, []uint64{3}, f.verifyGenerations())
			}
		}
	}
	runCases(t, cases)
}
