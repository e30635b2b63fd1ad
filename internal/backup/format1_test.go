package backup

import (
	"archive/zip"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
)

// extractFormat1 fills the directory with a backup that the first release made. Never regenerate it.
func (f fixture) extractFormat1() { f.extractArchive("testdata/format1.zip") }

func (f fixture) extractArchive(path string) {
	archive, err := zip.OpenReader(path)
	require.NoError(f, err)
	defer archive.Close()
	require.NoError(f, os.CopyFS(f.path, archive))
}

// requireFormat1Events checks a restore of the fixture's group "events", and returns its records.
func (f fixture) requireFormat1Events(name string) []*api.Record {
	group := f.openGroup(name)
	status, records := f.getStatus(group), f.readRecords(group)
	actual := &api.GroupStatus{
		FirstOffset: status.FirstOffset, Epoch: status.Epoch, Sealed: status.Sealed, Cursors: status.Cursors,
		Snapshot: status.Snapshot, Retention: status.Retention, SideFileCount: status.SideFileCount,
	}
	expected := &api.GroupStatus{
		FirstOffset: 2, Epoch: 3, Sealed: true, Cursors: []*api.Cursor{{Name: "overtaken", Offset: 1}, {Name: "current", Offset: 5}},
		Snapshot: &api.Snapshot{Offset: 5, CoversBefore: 4}, Retention: &api.Retention{MaxBytes: 1 << 30}, SideFileCount: 1,
	}
	require.Equal(f, expected.String(), actual.String())
	var contents []string
	for _, record := range records {
		contents = append(contents, string(record.Metadata)+":"+string(record.Data))
	}
	require.Equal(f, []string{":two", ":three", "file:" + strings.Repeat("x", payloadBytes), ":state", "m:last"}, contents)
	require.False(f, records[0].BatchEnd)
	return records
}

func TestFormat1(t *testing.T) {
	runCases(t, map[string]func(fixture){
		"restore, and a backup into the same directory": func(f fixture) {
			f.extractFormat1()
			require.Equal(f, []uint64{0}, f.verifyGenerations())
			result := f.restoreGroups(RestoreOptions{})
			require.Len(f, result.Groups, 2)
			require.Contains(f, result.Warnings[0], "2 groups were restored without idempotency keys")
			require.EqualValues(f, 1799408485355, f.requireFormat1Events("events")[0].TimeUnixMs)

			f.countWrittenBytes(func() {
				f.saveGroups("events")
				f.saveGroups("events")
				_, err := f.Prune(f.Context(), PrunePolicy{KeepLast: 1})
				require.NoError(f, err)
			})
			require.Equal(f, []uint64{0, 2}, f.verifyGenerations())
			groups, err := f.ListGroups(2)
			require.NoError(f, err)
			require.Equal(f, []any{"empty", uint64(0), "events", uint64(2)}, []any{groups[0].Group, groups[0].Generation, groups[1].Group, groups[1].Generation})

			require.NoError(f, os.RemoveAll(f.joinPath("events")))
			f.restoreGroups(RestoreOptions{Groups: []string{"events"}, NewName: "events-copy"})
			f.requireFormat1Events("events-copy")
		},
		"damage, and another group of the name": func(f fixture) {
			f.extractFormat1()
			require.NoError(f, os.Rename(f.joinPath("events"), f.joinPath("other")))
			f.appendRecords(f.createGroup("other"), 8, 1)
			_, err := f.trySave("other")
			require.ErrorContains(f, err, "holds a backup of another group")
			f.flipLastBit(f.joinPath("other", format1LogName))
			_, err = f.tryRestore(RestoreOptions{Groups: []string{"other"}, NewName: "other-copy"})
			require.ErrorContains(f, err, "log.backup is damaged")
		},
	})
}

// A restore at cluster version 1 marked its group with a cursor until it had finished.
func TestInterruptedRestoreOfClusterVersion1Continues(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startClient(t, client.Config{}))
	f.extractFormat1()
	f.restoreGroups(RestoreOptions{Groups: []string{"events"}, NewName: "complete"})
	restoreID := f.getStatus(f.openGroup("complete")).Restore.Id
	_, err := f.createGroup("events").SetCursor(t.Context(), fmt.Sprintf("%s%x", markerPrefix, restoreID), 0)
	require.NoError(t, err)
	require.True(t, f.restoreGroups(RestoreOptions{Groups: []string{"events"}}).Groups[0].LacksKeys)
	f.requireFormat1Events("events")
}
