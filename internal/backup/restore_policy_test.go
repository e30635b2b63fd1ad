package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
)

func TestRerunWithAnotherRetentionFailsForAFinishedGroup(t *testing.T) {
	f := newFixture(t, startClient(t, client.Config{}))
	group := f.createGroup("g")
	f.appendRecords(group, 1, 10)
	_, err := group.SetRetention(t.Context(), &api.Retention{MaxAgeMs: 3_600_000})
	require.NoError(t, err)
	f.saveGroups("g")
	f.restoreGroups(RestoreOptions{NewName: "copy"})

	keepAll := RestoreOptions{NewName: "copy", Retention: &api.Retention{}}
	_, err = f.tryRestore(keepAll)
	require.ErrorContains(t, err, "'sidelog group set' changes the retention")
	_, err = f.openGroup("copy").SetRetention(t.Context(), keepAll.Retention)
	require.NoError(t, err)
	f.restoreGroups(keepAll)
	f.restoreGroups(RestoreOptions{NewName: "copy"})
}

func TestRerunAcceptsOnlyTheTruncationOfTheRetention(t *testing.T) {
	cases := map[string]func(fixture){}
	// Each policy drops the first of the 4-byte records, once the restored group has a cursor and a fourth record.
	for name, retention := range map[string]*api.Retention{
		"age": {MaxAgeMs: uint64(24 * time.Hour.Milliseconds())}, "size": {MaxBytes: 13, DropOldest: true}, "consumed": {TruncateConsumed: true},
	} {
		cases[name] = func(f fixture) {
			f.createAgedGroup(name, 48*time.Hour, 0, 0)
			f.saveGroups(name)
			options := RestoreOptions{NewName: name + "-copy", Retention: retention, AllowDrop: true}
			f.restoreGroups(options)
			group := f.openGroup(options.NewName)
			f.appendRecords(group, 1, 4)
			_, err := group.SetCursor(f.Context(), "reader", 1)
			require.NoError(f, err)
			f.waitForFirstOffset(options.NewName, 1)
			require.Contains(f, f.restoreGroups(options).Warnings[0], "its retention has dropped the records below offset 1")

			for _, beforeOffset := range []uint64{2, 4} {
				f.truncateGroup(group, beforeOffset)
				_, err = f.tryRestore(options)
				require.ErrorContains(f, err, "now holds only offsets")
			}
		}
	}
	runCases(t, cases)
}

func TestRerunAfterTheTruncationOfAppendedRecords(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startClient(t, client.Config{}))
	f.appendRecords(f.createGroup("g"), 3, 10)
	f.saveGroups("g")
	options := RestoreOptions{NewName: "copy", Retention: &api.Retention{MaxBytes: 100, DropOldest: true}}
	f.restoreGroups(options)
	group := f.openGroup("copy")

	// With 91 bytes after the last saved record, the retention drops that record. With 90, it does not.
	f.appendRecords(group, 1, 90)
	f.truncateGroup(group, 4)
	_, err := f.tryRestore(options)
	require.ErrorContains(t, err, "now holds only offsets [4, 4)")
	f.appendRecords(group, 1, 1)
	require.Contains(t, f.restoreGroups(options).Warnings[0], "its retention has dropped the records below offset 4")

	options.NewName = "unattended"
	f.restoreGroups(options)
	f.appendRecords(f.openGroup(options.NewName), 2, 60)
	f.waitForFirstOffset(options.NewName, 4)
	require.Contains(t, f.restoreGroups(options).Warnings[0], "its retention has dropped the records below offset 4")
}
