package backup

import (
	"os"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/client"
)

// unreadableFS fails the opening of one path.
type unreadableFS struct {
	vfs.FS
	path string
}

func (u unreadableFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if name == u.path {
		return nil, syscall.EIO
	}
	return u.FS.Open(name, options...)
}

func TestUnreadableGenerationFileIsNotTakenForDamaged(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startClient(t, client.Config{}))
	for _, name := range []string{"hourly", "archive"} {
		f.appendRecords(f.createGroup(name), 1, 10)
		f.saveGroups(name)
	}
	first, err := f.readGeneration(1)
	require.NoError(t, err)
	f.fs = unreadableFS{vfs.Default, f.getGenerationFilePath(2)}
	_, err = f.trySave("hourly")
	require.ErrorIs(t, err, syscall.EIO)
	_, err = (&Restore{directory: f.Directory, generation: first}).findRevocations()
	require.ErrorIs(t, err, syscall.EIO)

	// The step that the error names ends a lasting failure.
	clone := f.cloneDirectory()
	clone.fs = unreadableFS{vfs.Default, clone.getGenerationFilePath(2)}
	require.NoError(t, os.Remove(clone.getGenerationFilePath(2)))
	clone.saveGroups("hourly")

	f.fs = vfs.Default
	latest, err := f.readGeneration(f.saveGroups("hourly").Generation)
	require.NoError(t, err)
	require.NotNil(t, findCopy(latest, "archive"))
}

func TestUnreadableSegmentDoesNotSkipTheComparison(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startClient(t, client.Config{}))
	f.appendRecords(f.createGroup("g"), 1, 10)
	f.saveGroups("g")
	f.fs = unreadableFS{vfs.Default, f.listDataFiles(packSuffix)[0]}
	_, err := f.trySave("g")
	require.ErrorContains(t, err, "cannot compare")
	f.fs = vfs.Default
	f.saveGroups("g")
}

func TestPruneChecksTheLastCopiesOfAnUnreadableGeneration(t *testing.T) {
	cases := map[string]func(fixture){}
	for kind, breakGenerationFile := range map[string]func(fixture, uint64){
		"damaged":    func(f fixture, number uint64) { f.flipLastBit(f.getGenerationFilePath(number)) },
		"unreadable": func(f fixture, number uint64) { f.fs = unreadableFS{vfs.Default, f.getGenerationFilePath(number)} },
	} {
		cases[kind+" latest generation file"] = func(f fixture) {
			f.saveDisjointGenerations(kind + "-latest")
			breakGenerationFile(f, 2)
			f.requireRefusedPrune(PrunePolicy{Generation: new(uint64(2))}, "may be the latest complete one")
		}
		cases[kind+" generation file of the only intact copy"] = func(f fixture) {
			f.flipLastBit(f.saveDisjointGenerations(kind + "-intact")[1])
			breakGenerationFile(f, 1)
			f.requireRefusedPrune(PrunePolicy{Generation: new(uint64(1))}, "cannot be restored")
			f.requireRefusedPrune(PrunePolicy{KeepLast: 1}, "cannot be restored")
		}
	}
	cases["unreadable payload of the only intact copy"] = func(f fixture) {
		paths := f.saveDisjointGenerations("payload")
		f.flipLastBit(paths[1])
		f.fs = unreadableFS{vfs.Default, paths[0]}
		f.requireRefusedPrune(PrunePolicy{Generation: new(uint64(1))}, "cannot be restored")
	}
	cases["partial generation with the only copy"] = func(f fixture) {
		f.saveDisjointGenerations("complete")
		f.appendRecords(f.createGroup("new"), 1, 10)
		_, err := f.trySave("new", "unknown")
		require.ErrorContains(f, err, "generation 3 is partial")
		f.requireRefusedPrune(PrunePolicy{Generation: new(uint64(3))}, "the only copy of group new")
		_, err = f.Prune(f.Context(), PrunePolicy{Generation: new(uint64(3)), AcceptReplaced: true})
		require.NoError(f, err)
	}
	runCases(t, cases)
}

// saveDisjointGenerations saves two generations of a new group, and returns the path of the only payload of each.
func (f fixture) saveDisjointGenerations(name string) (paths []string) {
	group := f.createGroup(name)
	for offset := range uint64(2) {
		f.appendRecords(group, 1, payloadBytes)
		f.truncateGroup(group, offset)
		f.saveGroups(name)
		paths = append(paths, getPayloadPath(f.getDataPath(group.ID()), f.readRecords(group)[0]))
	}
	return paths
}

func (f fixture) requireRefusedPrune(policy PrunePolicy, message string) {
	f.countWrittenBytes(func() {
		_, err := f.Prune(f.Context(), policy)
		require.ErrorContains(f, err, message)
	})
}
