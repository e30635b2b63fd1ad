package backup

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/backup/backuppb"
	"github.com/milvale/sidelog/internal/storage/faultfs"
)

// prepareUnconfirmedCopy saves two groups as release 9e0eb49 does, and truncates the first. It returns their names.
func (f fixture) prepareUnconfirmedCopy(prefix string) []string {
	names := []string{prefix + "-truncated", prefix + "-unchanged"}
	for _, name := range names {
		f.appendRecords(f.createGroup(name), 1, 10)
	}
	f.saveGroups(names...)
	f.editCopies(1, func(saved *backuppb.GroupCopy) { saved.Status.Leader = "" })
	f.truncateGroup(f.openGroup(names[0]), 1)
	return names
}

func (f fixture) tryPruneToLatest() error {
	_, err := f.Prune(f.Context(), PrunePolicy{KeepLast: 1})
	return err
}

// requireReducedGeneration requires that generation 1 is intact, and has only the copy of name.
func (f fixture) requireReducedGeneration(name string) {
	require.Contains(f, f.verifyGenerations(), uint64(1))
	generation, err := f.readGeneration(1)
	require.NoError(f, err)
	require.Equal(f, []string{name}, listCopyNames(generation))
}

type linklessFS struct{ vfs.FS }

func (linklessFS) Link(string, string) error { return syscall.EPERM }

func TestUnconfirmedCopies(t *testing.T) {
	runCases(t, map[string]func(fixture){
		"only AcceptReplaced removes them": func(f fixture) {
			names := f.prepareUnconfirmedCopy("policy")
			f.saveGroups(names...)
			f.countWrittenBytes(func() {
				_, err := f.Prune(f.Context(), PrunePolicy{KeepLast: 1, DryRun: true})
				require.NoError(f, err)
			})
			for _, policy := range []PrunePolicy{{Generation: new(uint64(1))}, {KeepLast: 1}, {KeepLast: 5}} {
				_, err := f.Prune(f.Context(), policy)
				require.NoError(f, err)
				f.requireReducedGeneration(names[0])
			}
			f.fs = unreadableFS{vfs.Default, f.getReducedFilePath(1)}
			f.requireRefusedPrune(PrunePolicy{KeepLast: 1}, "unconfirmed copies of generation 1 are unknown")
			_, err := f.Prune(f.Context(), PrunePolicy{KeepLast: 1, AcceptReplaced: true})
			require.NoError(f, err)
			require.Equal(f, []uint64{2}, f.verifyGenerations())
			require.Len(f, f.listDataFiles(packSuffix), 1)
			require.NoFileExists(f, f.getReducedFilePath(1))
		},
		"a backup with AcceptReplaced keeps none": func(f fixture) {
			_, err := f.Save(f.Context(), f.client, SaveOptions{Groups: f.prepareUnconfirmedCopy("accepted"), AcceptReplaced: true, Timeout: testTimeout})
			require.NoError(f, err)
			require.NoError(f, f.tryPruneToLatest())
			require.Equal(f, []uint64{2}, f.verifyGenerations())
		},
		"prune needs either free space or hard links": func(f fixture) {
			names, fullDisk := f.prepareUnconfirmedCopy("space"), faultfs.New(vfs.Default, 1)
			f.saveGroups(names...)
			require.NoError(f, fullDisk.SetFaults(faultfs.Faults{FreeBytes: new(int64(0))}))
			for _, disk := range []vfs.FS{fullDisk, linklessFS{vfs.Default}} {
				clone := f.cloneDirectory()
				clone.fs = disk
				require.NoError(f, clone.tryPruneToLatest())
				clone.requireReducedGeneration(names[0])
			}
		},
		"power loss": func(f fixture) {
			names := f.prepareUnconfirmedCopy("power")
			saveAndPrune := func(f fixture) error {
				if _, err := f.trySave(names[0]); err != nil {
					return err
				}
				return f.tryPruneToLatest()
			}
			f.visitPowerLosses(2, saveAndPrune, func(f fixture, _ bool) {
				require.NoError(f, saveAndPrune(f))
				f.requireReducedGeneration(names[0])
			})
		},
	})
}
