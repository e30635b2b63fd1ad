package costs

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
)

// BenchmarkSideFiles times one group of 256 KiB side files, by file count. It
// needs 1.75 MiB of disk for each file, or 0.75 MiB without backup and restore.
func BenchmarkSideFiles(b *testing.B) {
	runScales(b, 10_000, func(f fixture, count int) {
		group, data := f.createGroup("files"), generateData(api.SideloadThresholdBytes)
		f.prepare("upload/grpc", count, func(f fixture) {
			f.runParallel(count, func(int) error {
				_, err := group.Append(f.Context(), data)
				return err
			})
		})
		f.measure("read-all/grpc", 1, count, func(f fixture) { f.readAll(group, count, client.ReadOptions{}) })
		f.measure("read-all/cli", 1, count, func(f fixture) { require.Equal(f, count*len(data), f.runCommand(nil, "read", "files", "--raw")) })
		measureExport(f, count)
		f.measureBackup("files", count)
		f.measureChecks(count)
		f.measure("truncate/grpc", 1, 1, func(f fixture) { f.truncateAll(group) })
	})
}

// BenchmarkSmallFiles times the import of 1 KiB files into one group, by file count.
func BenchmarkSmallFiles(b *testing.B) {
	runScales(b, 10_000, func(f fixture, count int) {
		const fileBytes = 1 << 10
		directory, data := f.TempDir(), generateData(count*fileBytes)
		for i := range count {
			require.NoError(f, os.WriteFile(filepath.Join(directory, fmt.Sprintf("%07d", i)), data[i*fileBytes:][:fileBytes], 0o600))
		}
		f.createGroup("files")
		importFiles := func(f fixture) { f.runCommand(nil, "import", "files", directory) }
		f.prepare("import/cli", count, importFiles)
		f.measure("import-rerun/cli", 1, count, importFiles)
		measureExport(f, count)
	})
}

func measureExport(f fixture, count int) {
	directory := f.TempDir()
	f.measure("read-output-dir/cli", 1, count, func(f fixture) { f.runCommand(nil, "read", "files", "--output-dir", directory) })
	require.NoError(f, os.RemoveAll(directory))
}
