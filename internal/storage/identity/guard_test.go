package identity

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/logstore"
)

// BenchmarkWALSyncCheck measures what the guard adds to each sync of the WAL.
func BenchmarkWALSyncCheck(b *testing.B) {
	directory, err := Open(vfs.Default, b.TempDir(), Options{})
	require.NoError(b, err)
	defer directory.Close()
	path := directory.Join(logstore.DirectoryName, "000001.log")
	require.NoError(b, os.Mkdir(filepath.Dir(path), 0o700))
	file, err := directory.FS().Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(b, err)
	defer file.Close()
	b.ReportAllocs()
	for b.Loop() {
		if err := file.(*guardedFile).finishSync(nil); err != nil {
			b.Fatal(err)
		}
	}
}
