package logstore

import (
	"fmt"
	"io"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/slow"
)

// TestDamagedFileIsReportedAsDamage deletes, shortens and alters each file of the
// main store. Any error other than ErrDamaged would keep the node from rejoining.
func TestDamagedFileIsReportedAsDamage(t *testing.T) {
	slow.SkipIfShort(t)
	skipEnumerationInRaceBuild(t)
	const offsetCount = 120
	n := startNodeWithImports(t)
	n.runScript("close\nopen\nvote g2 term=3\ncommit\nclose")
	directory := dataDirectory + "/" + DirectoryName
	names, err := n.fs.List(directory)
	require.NoError(t, err)
	for _, name := range names {
		path := directory + "/" + name
		file, err := n.fs.Open(path)
		require.NoError(t, err)
		original, err := io.ReadAll(file)
		require.NoError(t, err)
		require.NoError(t, file.Close())

		checkDamage := func(description string, content []byte) {
			image := vfs.NewMem()
			_, err := vfs.Clone(n.fs, image, dataDirectory, dataDirectory)
			require.NoError(t, err)
			require.NoError(t, image.Remove(path))
			if content != nil {
				file, err := image.Create(path, vfs.WriteCategoryUnspecified)
				require.NoError(t, err)
				_, err = file.Write(slices.Clone(content))
				require.NoError(t, err)
			}
			store, err := Open(Config{FS: image, Directory: dataDirectory, BootID: 1, MaxDiskBytes: testDiskBytes, MustExist: true, Logger: slog.New(slog.DiscardHandler)})
			if err == nil {
				_, err = store.ListReferences()
				_ = store.Close()
			}
			if err != nil {
				assert.ErrorIs(t, err, ErrDamaged, "%s, %s", name, description)
			}
		}
		checkDamage("deleted", nil)
		for offset := len(original) - 1; offset >= 0; offset -= 1 + len(original)/offsetCount {
			checkDamage(fmt.Sprintf("shortened to %d bytes", offset), original[:offset])
			altered := slices.Clone(original)
			altered[offset] ^= 1 << (offset % 8)
			checkDamage(fmt.Sprintf("altered at offset %d", offset), altered)
		}
	}
}

// The edit of a failed MANIFEST sync stays readable, so a repeated flush would add every key twice.
func TestFailedManifestSyncIsNeverRetried(t *testing.T) {
	n := startNodeWithImports(t)
	n.injectError(faultfs.OperationSync, "MANIFEST-*", 1)
	flushed, err := n.store.db.AsyncFlush()
	require.NoError(t, err)
	<-n.store.pebbleContext.Done()
	select {
	case <-flushed:
		assert.Fail(t, "the flush was repeated")
	case <-time.After(3 * pebbleRetryInterval):
	}
	n.close()
	n.open()
	n.requireConsistent()
}

func TestFailedManifestSyncEndsOpen(t *testing.T) {
	n := startNodeWithImports(t)
	n.close()
	n.injectError(faultfs.OperationSync, "MANIFEST-*", 1)
	_, err := Open(Config{FS: n.fs, Directory: dataDirectory, BootID: 1, MustExist: true, Logger: slog.New(slog.DiscardHandler)})
	require.ErrorContains(t, err, "MANIFEST sync failed")
	require.NotErrorIs(t, err, ErrDamaged)
}
