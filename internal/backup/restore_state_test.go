package backup

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestRestoredState(t *testing.T) {
	runCases(t, map[string]func(fixture){
		"an earlier import check admits no inline file": func(f fixture) {
			checkRenamedFileIsSavedOnce(f, 1)
		},
		"an earlier import check admits no sideloaded file": func(f fixture) {
			checkRenamedFileIsSavedOnce(f, api.SideloadThresholdBytes)
		},
		"an unfinished group refuses the commands of other callers": func(f fixture) {
			ctx, group, id := f.Context(), f.createGroup("exclusive"), make([]byte, api.DigestBytes)
			step := &api.CommandRequest{Command: &api.CommandRequest_Restore{Restore: &api.Restore{Id: id}}}
			// The second step is the rerun of an earlier release's restore. The third does not end its exclusion.
			for _, restoreID := range [][]byte{nil, id, nil} {
				_, err := group.ExecuteForRestore(ctx, restoreID, step)
				require.NoError(f, err)
			}
			for name, execute := range map[string]func() (*api.GroupStatus, error){
				"cursor":    func() (*api.GroupStatus, error) { return group.SetCursor(ctx, "reader", 0) },
				"fence":     func() (*api.GroupStatus, error) { return group.Fence(ctx, 0) },
				"seal":      func() (*api.GroupStatus, error) { return group.Seal(ctx, 0) },
				"retention": func() (*api.GroupStatus, error) { return group.SetRetention(ctx, &api.Retention{}) },
			} {
				_, err := execute()
				require.ErrorContains(f, err, "is being restored", name)
			}
		},
		"a used group with the same records is no restore": func(f fixture) {
			source := f.createGroup("same")
			f.appendRecords(source, 2, 1)
			f.saveGroups("same")
			f.restoreGroups(RestoreOptions{})
			savedTime := time.UnixMilli(f.readRecords(source)[1].TimeUnixMs)
			time.Sleep(time.Until(savedTime.Add(time.Second)))
			f.appendRecords(f.createGroup("same-bytes"), 2, 1)
			_, err := f.tryRestore(RestoreOptions{NewName: "same-bytes"})
			require.ErrorContains(f, err, "already exists")

			f.restoreGroups(RestoreOptions{NewName: "same-earlier"})
			for _, change := range []struct {
				expected string
				execute  func(*client.Group) (*api.GroupStatus, error)
			}{
				{"its cursor reader", func(g *client.Group) (*api.GroupStatus, error) { return g.SetCursor(f.Context(), "reader", 1) }},
				{"its epoch", func(g *client.Group) (*api.GroupStatus, error) { return g.Fence(f.Context(), 3) }},
				{"not sealed", func(g *client.Group) (*api.GroupStatus, error) { return g.Seal(f.Context(), 3) }},
				{"its retention", func(g *client.Group) (*api.GroupStatus, error) { return g.SetRetention(f.Context(), &api.Retention{}) }},
			} {
				_, err := change.execute(source)
				require.NoError(f, err)
				f.saveGroups("same")
				_, err = f.tryRestore(RestoreOptions{NewName: "same-earlier"})
				require.ErrorContains(f, err, change.expected)
				_, err = change.execute(f.openGroup("same-earlier"))
				require.NoError(f, err)
				f.restoreGroups(RestoreOptions{NewName: "same-earlier"})
			}
		},
		"a used group must have the added import IDs": func(f fixture) {
			path := filepath.Join(f.TempDir(), "part")
			require.NoError(f, os.WriteFile(path, []byte("bytes"), 0o600))
			importFile := func(groupName, id string) {
				_, err := f.client.Import(f.Context(), []client.ImportFile{{GroupName: groupName, Path: path, ID: id}}, client.ImportOptions{JobID: "j"})
				require.NoError(f, err)
			}
			f.createGroup("ids")
			importFile("ids", "")
			f.saveGroups("ids")
			f.restoreGroups(RestoreOptions{NewName: "ids-copy"})
			importFile("ids", "x")
			f.saveGroups("ids")
			_, err := f.tryRestore(RestoreOptions{NewName: "ids-copy"})
			require.ErrorContains(f, err, `lacks the backup's import ID "x"`)
			importFile("ids-copy", "x")
			f.restoreGroups(RestoreOptions{NewName: "ids-copy"})
		},
		"a cursor's lag has the age of the restored record": func(f fixture) {
			_, err := f.createAgedGroup("lag", 3*time.Hour).SetCursor(f.Context(), "reader", 0)
			require.NoError(f, err)
			overview, err := f.client.GetGroupOverview(f.Context(), "lag")
			require.NoError(f, err)
			require.GreaterOrEqual(f, overview.Cursors[0].LagAgeMs, uint64(2*time.Hour.Milliseconds()))
		},
	})
}

func TestRestoreResizesAnUnusedGroup(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startClient(t, client.Config{Addresses: devtest.StartCluster(t, devcluster.Config{NodeCount: 5}).Addresses()}))
	source, err := f.client.CreateGroup(t.Context(), "source", 5)
	require.NoError(t, err)
	f.appendRecords(source, 1, 1)
	f.saveGroups("source")
	unused := f.createGroup("unused")
	f.restoreGroups(RestoreOptions{NewName: "unused"})
	for deadline := time.Now().Add(testTimeout); len(f.getStatus(unused).Replicas) != 5 && time.Now().Before(deadline); {
		time.Sleep(20 * time.Millisecond)
	}
	require.Len(t, f.getStatus(unused).Replicas, 5)

	records := f.readRecords(source)
	cluster := devtest.StartCluster(t, devcluster.Config{})
	f.client = startClient(t, client.Config{Addresses: cluster.Addresses()})
	small := f.createGroup("source")
	_, err = f.tryRestore(RestoreOptions{})
	require.ErrorContains(t, err, "everything but its replica count was restored")
	f.requireSameRecords(records, small)
	_, err = f.tryRestore(RestoreOptions{})
	require.ErrorContains(t, err, "everything but its replica count was restored")
	for range 2 {
		_, err = cluster.AddNode(t.Context())
		require.NoError(t, err)
	}
	// A rerun neither accepts a lower count nor undoes an operator's resize.
	requireUnchangedCount := func() {
		_, err := f.tryRestore(RestoreOptions{})
		require.ErrorContains(t, err, "it has 3 replicas, and the backup 5")
		require.EqualValues(t, 3, f.openGroup("source").GetRoute().ReplicaCount)
	}
	requireUnchangedCount()
	_, err = small.SetReplicaCount(t.Context(), 5)
	require.NoError(t, err)
	f.restoreGroups(RestoreOptions{})
	require.EqualValues(t, 5, f.openGroup("source").GetRoute().ReplicaCount)
	_, err = small.SetReplicaCount(t.Context(), 3)
	require.NoError(t, err)
	requireUnchangedCount()
}
