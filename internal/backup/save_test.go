package backup

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/localfile"
	"github.com/milvale/sidelog/internal/storage/faultfs"
)

const payloadBytes = api.SideloadThresholdBytes

func TestGenerations(t *testing.T) {
	runCases(t, map[string]func(fixture){
		"a run writes only what changed": func(f fixture) {
			group := f.createGroup("shared")
			f.appendRecords(group, 50, 100<<10)
			f.appendRecords(group, 2, payloadBytes)
			f.saveGroups("shared")
			require.Less(f, f.countWrittenBytes(func() { f.saveGroups("shared") }), int64(1<<10))

			f.truncateGroup(group, 7)
			f.appendRecords(group, 1, payloadBytes)
			require.Less(f, f.countWrittenBytes(func() { f.saveGroups("shared") }), int64(payloadBytes+8<<10))
			f.restoreGroups(RestoreOptions{NewName: "shared-copy"})
			f.requireSameRecords(f.readRecords(group), f.openGroup("shared-copy"))
		},
		"groups outside the selection stay": func(f fixture) {
			first, second := f.createGroup("scope.a"), f.createGroup("scope:A")
			f.appendRecords(first, 1, 1)
			f.saveGroups("scope.a")
			f.appendRecords(second, 2, 1)
			f.saveGroups("scope:A")
			_, err := f.Prune(f.Context(), PrunePolicy{KeepLast: 1})
			require.NoError(f, err)
			require.NoError(f, first.Delete(f.Context(), true))
			require.NoError(f, second.Delete(f.Context(), true))
			groups := f.restoreGroups(RestoreOptions{}).Groups
			require.Len(f, groups, 2)
			require.Equal(f, []uint64{1, 1, 2, 2}, []uint64{groups[0].Generation, groups[0].NextOffset, groups[1].Generation, groups[1].NextOffset})
		},
		"a failed group keeps its former copy": func(f fixture) {
			kept, lost := f.createGroup("partial-kept"), f.createGroup("partial-lost")
			f.appendRecords(lost, 2, 1)
			f.saveGroups("partial-kept", "partial-lost")
			f.appendRecords(kept, 1, 1)
			require.NoError(f, lost.Delete(f.Context(), true))
			_, err := f.trySave("partial-kept", "partial-lost", "partial-unknown")
			require.ErrorContains(f, err, "generation 2 is partial: 1 groups were saved; 2 failed: partial-lost partial-unknown")

			result := f.restoreGroups(RestoreOptions{Groups: []string{"partial-kept"}, NewName: "partial-default"})
			require.Zero(f, result.Groups[0].NextOffset)
			require.Contains(f, result.Warnings[0], "the partial generation 2 has newer copies")
			result, err = f.tryRestore(RestoreOptions{Generation: new(uint64(2))})
			require.ErrorContains(f, err, "group partial-unknown: it has no copy in generation 2")
			require.Contains(f, result.Warnings[0], "partial-lost could not be saved in generation 2; its copy is from generation 1")
			require.EqualValues(f, 2, f.getStatus(f.openGroup("partial-lost")).NextOffset)
		},
		"a successor is refused unless it was restored or accepted": func(f fixture) {
			group := f.createGroup("successor")
			f.appendRecords(group, 1, payloadBytes)
			f.saveGroups("successor")
			require.NoError(f, group.Delete(f.Context(), true))
			group = f.createGroup("successor")
			f.appendRecords(group, 2, payloadBytes)
			_, err := f.trySave("successor")
			require.ErrorContains(f, err, "holds a backup of another group")
			require.Equal(f, []uint64{1}, f.verifyGenerations())
			_, err = f.Save(f.Context(), f.client, SaveOptions{Groups: []string{"successor"}, AcceptReplaced: true, Timeout: testTimeout})
			require.NoError(f, err)

			require.NoError(f, group.Delete(f.Context(), true))
			f.restoreGroups(RestoreOptions{Generation: new(uint64(1))})
			_, err = f.trySave("successor")
			require.ErrorContains(f, err, "holds a backup of another group", "the restored group lacks the records of generation 2")
			f.appendRecords(f.openGroup("successor"), 2, 1)
			_, err = f.trySave("successor")
			require.ErrorContains(f, err, "holds a backup of another group", "the restored group has other records at the saved offsets")

			require.NoError(f, f.openGroup("successor").Delete(f.Context(), true))
			f.restoreGroups(RestoreOptions{})
			f.truncateGroup(f.openGroup("successor"), 2)
			require.EqualValues(f, 3, f.saveGroups("successor").Generation)
		},
		"damage is found, refused and repaired": func(f fixture) {
			group := f.createGroup("damage")
			f.appendRecords(group, 45, 100<<10)
			f.appendRecords(group, 1, payloadBytes)
			f.saveGroups("damage")
			paths := f.listDataFiles("")
			require.Len(f, paths, 4)
			for _, path := range paths {
				f.flipLastBit(path)
				_, err := f.Verify(f.Context(), new(uint64(1)))
				require.ErrorContains(f, err, filepath.Base(path)+" is damaged")
				_, err = f.tryRestore(RestoreOptions{NewName: "damage-copy"})
				require.ErrorContains(f, err, filepath.Base(path)+" is damaged")
				f.saveGroups("damage")
				f.verifyGenerations()
			}
			_, err := f.client.OpenGroup(f.Context(), "damage-copy")
			require.Equal(f, api.Code_CODE_GROUP_NOT_FOUND, api.GetCode(err))
		},
		"a short file is refused": func(f fixture) {
			group := f.createGroup("short")
			f.appendRecords(group, 1, payloadBytes)
			f.saveGroups("short")
			for _, path := range f.listDataFiles("") {
				content, err := os.ReadFile(path)
				require.NoError(f, err)
				require.NoError(f, os.Truncate(path, int64(len(content)-1)))
				_, err = f.tryRestore(RestoreOptions{NewName: "short-copy"})
				require.ErrorContains(f, err, filepath.Base(path)+" is damaged")
				require.NoError(f, os.WriteFile(path, content, 0o600))
			}
			_, err := f.client.OpenGroup(f.Context(), "short-copy")
			require.Equal(f, api.Code_CODE_GROUP_NOT_FOUND, api.GetCode(err))
		},
		"a run removes partial files and no others": func(f fixture) {
			group := f.createGroup("leftovers")
			f.appendRecords(group, 1, minSegmentBytes)
			f.saveGroups("leftovers")
			for _, dataPath := range []string{f.getDataPath(group.ID()), f.getDataPath(packGroupID)} {
				partialPath, notesPath := filepath.Join(dataPath, localfile.PartialPrefix+"interrupted"), filepath.Join(dataPath, "notes.txt")
				require.NoError(f, errors.Join(os.WriteFile(partialPath, nil, 0o600), os.WriteFile(notesPath, nil, 0o600)))
				f.saveGroups("leftovers")
				require.NoFileExists(f, partialPath)
				require.FileExists(f, notesPath)
			}
		},
		"a restore leaves a used group unchanged, and fills an unused one": func(f fixture) {
			source, used := f.createGroup("target-source"), f.createGroup("target-used")
			f.appendRecords(source, 2, payloadBytes)
			f.appendRecords(used, 1, 4)
			f.saveGroups("target-source")
			usedRecords, sourceRecords := f.readRecords(used), f.readRecords(source)
			_, err := f.tryRestore(RestoreOptions{NewName: "target-used"})
			require.ErrorContains(f, err, "already exists")
			f.requireSameRecords(usedRecords, used)

			require.NoError(f, source.Delete(f.Context(), true))
			source = f.createGroup("target-source")
			_, err = f.trySave("target-source")
			require.ErrorContains(f, err, "holds a backup of another group")
			f.restoreGroups(RestoreOptions{})
			f.requireSameRecords(sourceRecords, source)
		},
		"a damaged generation file stops restore and prune, but not backup": func(f fixture) {
			f.createGroup("damaged")
			f.saveGroups("damaged")
			f.saveGroups("damaged")
			f.flipLastBit(f.getGenerationFilePath(2))
			_, err := f.tryRestore(RestoreOptions{})
			require.ErrorContains(f, err, "00000002.generation is damaged")
			_, err = f.Prune(f.Context(), PrunePolicy{KeepLast: 1})
			require.ErrorContains(f, err, "nothing was removed")
			require.Contains(f, f.saveGroups("damaged").Warnings[0], "generation 2 is ignored")
			generations, err := f.ListGenerations()
			require.NoError(f, err)
			require.Equal(f, "damaged", generations[1].State)
			_, err = f.Prune(f.Context(), PrunePolicy{Generation: new(uint64(2))})
			require.NoError(f, err)
			require.Equal(f, []uint64{1, 3}, f.verifyGenerations())
		},
		"truncation overtakes the run": func(f fixture) {
			group := f.createGroup("overtaken")
			f.appendRecords(group, 3, payloadBytes)
			// The first request for records follows the status.
			truncate := sync.OnceFunc(func() { f.truncateGroup(group, 2) })
			intercept := func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
				if method == api.Log_Read_FullMethodName {
					truncate()
				}
				return invoke(ctx, method, request, response, connection, options...)
			}
			f.client = startClient(f.T, client.Config{Addresses: group.GetRoute().Replicas, DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(intercept)}})
			require.EqualValues(f, 2, f.saveGroups("overtaken").Groups[0].FirstOffset)
			f.verifyGenerations()
		},
	})
}

func TestBackupWithoutAListOfGroups(t *testing.T) {
	t.Parallel()
	refuseListing := func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if method == api.Cluster_ListGroups_FullMethodName {
			return api.Refusedf(api.Code_CODE_CONFLICT, "injected failure of the meta group")
		}
		return invoke(ctx, method, request, response, connection, options...)
	}
	f := newFixture(t, startClient(t, client.Config{DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(refuseListing)}}))
	group := f.createGroup("known")
	_, err := f.trySave()
	require.ErrorContains(t, err, "no generation was added")
	f.saveGroups("known")
	f.appendRecords(group, 1, 1)
	result, err := f.trySave()
	require.ErrorContains(t, err, "generation 2 is partial")
	require.EqualValues(t, 1, result.Groups[0].NextOffset)
	require.Contains(t, f.restoreGroups(RestoreOptions{Generation: &result.Generation}).Warnings[0], "may lack groups")
}

// prepareSecondRun saves a group, and changes it so that the next run writes every kind of file.
func (f fixture) prepareSecondRun(name string) {
	group := f.createGroup(name)
	f.appendRecords(group, 1, payloadBytes)
	f.saveGroups(name)
	f.truncateGroup(group, 1)
	f.appendRecords(group, 1, payloadBytes)
	f.appendRecords(group, 1, 10)
}

// visitPowerLosses cuts the power before each of run's file operations in turn, and once after the last.
func (f fixture) visitPowerLosses(seedCount uint64, run func(fixture) error, check func(f fixture, isFinished bool)) {
	for operationCount, isFinished := int64(0), false; !isFinished; operationCount++ {
		for seed := range seedCount {
			crashed, disk := f.cloneDirectory(), faultfs.New(vfs.Default, uint64(operationCount)<<8|seed)
			disk.CutPowerAfter(operationCount)
			crashed.fs = disk
			err := run(crashed)
			if isFinished = !disk.HasLostPower(); isFinished {
				require.NoError(f, err)
			}
			require.NoError(f, disk.PowerLoss())
			crashed.fs = vfs.Default
			check(crashed, isFinished)
			require.NoError(f, os.RemoveAll(crashed.path))
		}
	}
}

func TestDestinationFailures(t *testing.T) {
	runCases(t, map[string]func(fixture){
		"power loss during a backup": func(f fixture) {
			f.prepareSecondRun("power")
			f.appendRecords(f.createGroup("power-new"), 1, 10)
			f.visitPowerLosses(3, func(f fixture) error {
				_, err := f.trySave("power", "power-new")
				return err
			}, func(f fixture, isFinished bool) {
				intact := f.verifyGenerations()
				require.Contains(f, intact, uint64(1))
				if isFinished {
					require.Equal(f, []uint64{1, 2}, intact)
				}
			})
		},
		"power loss after the first backup": func(f fixture) {
			f.appendRecords(f.createGroup("first"), 1, 10)
			for seed := range uint64(10) {
				disk := faultfs.New(vfs.Default, seed)
				f.Directory = &Directory{fs: disk, path: filepath.Join(f.TempDir(), "new", "parents", "backup")}
				f.saveGroups("first")
				require.NoError(f, disk.PowerLoss())
				f.fs = vfs.Default
				require.Equal(f, []uint64{1}, f.verifyGenerations())
			}
		},
		"power loss during a prune": func(f fixture) {
			f.prepareSecondRun("pruned")
			f.saveGroups("pruned")
			prune := func(f fixture) error {
				_, err := f.Prune(f.Context(), PrunePolicy{KeepLast: 1})
				return err
			}
			f.visitPowerLosses(20, prune, func(f fixture, _ bool) {
				require.Contains(f, f.verifyGenerations(), uint64(2))
				require.NoError(f, prune(f))
				require.Equal(f, []uint64{2}, f.verifyGenerations())
				require.Len(f, f.listDataFiles(""), 2)
			})
		},
		"a full or failing disk": func(f fixture) {
			f.prepareSecondRun("full")
			failSync := func(operation faultfs.Operation, pattern string) faultfs.Faults {
				return faultfs.Faults{Rules: []faultfs.Rule{{Operations: []faultfs.Operation{operation}, PathPattern: pattern, Error: faultfs.EIO}}}
			}
			for _, faults := range []faultfs.Faults{
				{FreeBytes: new(int64(0))}, {FreeBytes: new(int64(payloadBytes / 2))},
				failSync(faultfs.OperationSync, "_data/*/*"), failSync(faultfs.OperationSyncDirectory, "_data/*"), failSync(faultfs.OperationSync, "_generations/*"),
				failSync(faultfs.OperationSync, "_data/0/*"), failSync(faultfs.OperationSyncDirectory, "_data/0"),
			} {
				f, disk, expected := f.cloneDirectory(), faultfs.New(vfs.Default, 1), syscall.EIO
				if faults.FreeBytes != nil {
					expected = syscall.ENOSPC
				}
				require.NoError(f, disk.SetFaults(faults))
				f.fs = disk
				result, err := f.trySave("full")
				require.ErrorIs(f, err, expected)
				require.Empty(f, result.Groups)
				require.Equal(f, []uint64{1}, f.verifyGenerations())
				require.Empty(f, f.listDataFiles(".partial-*"))
				require.NoError(f, disk.SetFaults(faultfs.Faults{}))
				f.saveGroups("full")
				require.Equal(f, []uint64{1, 2}, f.verifyGenerations())
			}
		},
		"commands exclude each other": func(f fixture) {
			f.prepareSecondRun("locked")
			other, disk, hasChecked := *f.Directory, faultfs.New(vfs.Default, 1), false
			disk.SetObserver(func(event faultfs.Event) {
				if !strings.HasSuffix(event.NewPath, ".generation") {
					return
				}
				// The new data files have no reference yet.
				_, err := other.Prune(context.Background(), PrunePolicy{KeepLast: 1})
				require.ErrorContains(f, err, "write.lock is locked")
				_, err = other.Save(context.Background(), f.client, SaveOptions{Timeout: testTimeout})
				require.ErrorContains(f, err, "write.lock is locked")
				hasChecked = true
			})
			f.fs = disk
			restore, err := f.OpenRestore(RestoreOptions{})
			require.NoError(f, err)
			defer restore.Close()
			f.saveGroups("locked")
			require.True(f, hasChecked)
			_, err = f.Prune(f.Context(), PrunePolicy{KeepLast: 1})
			require.ErrorContains(f, err, "read.lock is locked")
		},
	})
}
