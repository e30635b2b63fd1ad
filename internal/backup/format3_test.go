package backup

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
)

// format3Archive is a backup that commit 9e0eb49 made of the cluster in internal/node/testdata/format3.zip. Never regenerate it.
const format3Archive = "testdata/format3.zip"

func TestFormat3(t *testing.T) {
	runCases(t, map[string]func(fixture){"restore": func(f fixture) { f.checkArchiveOfFixtureCluster(format3Archive) }})
}

func (f fixture) checkArchiveOfFixtureCluster(path string) {
	f.extractArchive(path)
	require.Len(f, f.restoreGroups(RestoreOptions{}).Groups, 4)
	events := f.openGroup("events")
	status := f.getStatus(events)
	actual := &api.GroupStatus{FirstOffset: status.FirstOffset, Epoch: status.Epoch, Cursors: status.Cursors, Snapshot: status.Snapshot, Retention: status.Retention}
	expected := &api.GroupStatus{
		FirstOffset: 2, Epoch: 5, Cursors: []*api.Cursor{{Name: "reader", Offset: 4}},
		Snapshot: &api.Snapshot{Offset: 5, CoversBefore: 3}, Retention: &api.Retention{MaxBytes: 1 << 25},
	}
	require.Equal(f, expected.String(), actual.String())
	var contents []string
	for _, record := range f.readRecords(events) {
		contents = append(contents, string(record.Data))
	}
	require.Equal(f, []string{"checkpointed", strings.Repeat("sideloaded record ", 60_000), "", "state", "after the checkpoint"}, contents)
	require.True(f, f.getStatus(f.openGroup("sealed")).Sealed)
	require.Len(f, f.readRecords(f.openGroup("files")), 2)
	require.Len(f, f.readRecords(f.openGroup("lines")), 100)
}
