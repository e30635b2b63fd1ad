package backup

import (
	"fmt"
	"os"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/knownbug"
)

// createSmallGroups creates count groups with one record of sizeBytes and its key.
func (f fixture) createSmallGroups(prefix string, count, sizeBytes int) []*client.Group {
	var names []string
	for index := range count {
		names = append(names, fmt.Sprintf("%s%03d", prefix, index))
	}
	groups, err := f.client.CreateGroups(f.Context(), names, 3)
	require.NoError(f, err)
	var appends errgroup.Group
	for _, group := range groups {
		appends.Go(func() error {
			_, err := group.Append(f.Context(), fmt.Appendf(nil, "%*s", sizeBytes, group.Name()), client.WithKey("key"))
			return err
		})
	}
	require.NoError(f, appends.Wait())
	return groups
}

func (f fixture) savePrefix(prefix string) {
	_, err := f.Save(f.Context(), f.client, SaveOptions{Prefix: prefix, Timeout: testTimeout})
	require.NoError(f, err)
}

func TestPacks(t *testing.T) {
	runCases(t, map[string]func(fixture){
		"small groups share their files and syncs": func(f fixture) {
			groups := f.createSmallGroups("shared-", 100, 50<<10)
			var syncCount atomic.Int64
			disk := faultfs.New(vfs.Default, 1)
			disk.SetObserver(func(event faultfs.Event) {
				if event.Operation == faultfs.OperationSync || event.Operation == faultfs.OperationSyncDirectory {
					syncCount.Add(1)
				}
			})
			f.fs = disk
			f.savePrefix("shared-")
			require.Len(f, f.listDataFiles(""), 2)
			require.Less(f, syncCount.Load(), int64(len(groups)/2))
			require.Less(f, f.countWrittenBytes(func() { f.savePrefix("shared-") }), int64(50<<10))

			expected := f.readRecords(groups[99])
			require.NoError(f, groups[99].Delete(f.Context(), true))
			require.Len(f, f.restoreGroups(RestoreOptions{}).Groups, len(groups))
			f.requireSameRecords(expected, f.openGroup("shared-099"))
		},
		"a pack is removed once less than half of it is used": func(f fixture) {
			groups := f.createSmallGroups("sparse-", 3, 1000)
			f.savePrefix("sparse-")
			firstPaths := f.listDataFiles(packSuffix)
			for index, isKept := range []bool{true, false} {
				require.NoError(f, groups[index].Delete(f.Context(), true))
				f.savePrefix("sparse-")
				f.savePrefix("sparse-")
				require.NoError(f, f.tryPruneToLatest())
				require.Len(f, f.listDataFiles(packSuffix), 1)
				require.Equal(f, isKept, f.listDataFiles(packSuffix)[0] == firstPaths[0])
				require.Len(f, f.verifyGenerations(), 1)
			}
		},
		"damage fails only the group at its offset": func(f fixture) {
			f.createSmallGroups("damaged-", 3, 10)
			f.savePrefix("damaged-")
			generation, err := f.readGeneration(1)
			require.NoError(f, err)
			f.damageSegment(generation.Groups[1], 0)
			_, err = f.Verify(f.Context(), nil)
			require.ErrorContains(f, err, "1 failed: damaged-001\n")

			require.NoError(f, os.RemoveAll(f.getDataPath(packGroupID)))
			f.savePrefix("damaged-")
			require.Equal(f, []uint64{1, 2}, f.verifyGenerations())
		},
		"damage stays in a file that the next generation does not need": func(f fixture) {
			group := f.createSmallGroups("grown-", 1, 10)[0]
			f.savePrefix("grown-")
			generation, err := f.readGeneration(1)
			require.NoError(f, err)
			f.damageSegment(generation.Groups[0], 0)
			_, err = group.Append(f.Context(), []byte("second"))
			require.NoError(f, err)
			f.savePrefix("grown-")

			intactNumbers, err := f.Verify(f.Context(), nil)
			require.Contains(f, intactNumbers, uint64(2))
			knownbug.ExpectFailure(f, "A damaged pack can leave a backup's earlier generations damaged", err)
		},
		"a failed write of one pack adds no generation": func(f fixture) {
			f.createSmallGroups("failed-", 100, 50<<10)
			disk := faultfs.New(vfs.Default, 1)
			require.NoError(f, disk.SetFaults(faultfs.Faults{FreeBytes: new(int64(maxPackBytes / 2))}))
			f.fs = disk
			_, err := f.Save(f.Context(), f.client, SaveOptions{Prefix: "failed-", Timeout: testTimeout})
			require.ErrorContains(f, err, "no space left")
			require.NoFileExists(f, f.getGenerationFilePath(1))
		},
	})
}
