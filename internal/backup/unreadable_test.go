package backup

import (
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

func TestUnreadableManifestIsNotTakenForDamaged(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startClient(t, client.Config{}))
	for _, name := range []string{"hourly", "archive"} {
		f.appendRecords(f.createGroup(name), 1, 10)
		f.saveGroups(name)
	}
	first, err := f.readGeneration(1)
	require.NoError(t, err)
	f.fs = unreadableFS{vfs.Default, f.getManifestPath(2)}
	_, err = f.trySave("hourly")
	require.ErrorIs(t, err, syscall.EIO)
	_, err = (&Restore{directory: f.Directory, generation: first}).findRevocations()
	require.ErrorIs(t, err, syscall.EIO)

	// The step that the error names ends a lasting failure.
	clone := f.cloneDirectory()
	clone.fs = unreadableFS{vfs.Default, clone.getManifestPath(2)}
	number := uint64(2)
	_, err = clone.Prune(t.Context(), PrunePolicy{Generation: &number})
	require.NoError(t, err)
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
	f.fs = unreadableFS{vfs.Default, f.listDataFiles(segmentSuffix)[0]}
	_, err := f.trySave("g")
	require.ErrorContains(t, err, "cannot compare")
	f.fs = vfs.Default
	f.saveGroups("g")
}
