package faultfs_test

import (
	"crypto/rand"
	"path"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/faultfs"
)

// BenchmarkImport writes, syncs and removes 32 MiB files, with and without the fault layer.
func BenchmarkImport(b *testing.B) {
	const chunkCount = 32
	chunk := make([]byte, 1<<20)
	rand.Read(chunk)
	for name, fs := range map[string]vfs.FS{"plain": vfs.Default, "faultfs": faultfs.New(vfs.Default, 1)} {
		b.Run(name, func(b *testing.B) {
			payloadPath := path.Join(b.TempDir(), "payload")
			b.SetBytes(int64(chunkCount * len(chunk)))
			b.ReportAllocs()
			for b.Loop() {
				file, err := fs.Create(payloadPath, vfs.WriteCategoryUnspecified)
				require.NoError(b, err)
				for range chunkCount {
					_, err := file.Write(chunk)
					require.NoError(b, err)
				}
				require.NoError(b, file.Sync())
				require.NoError(b, file.Close())
				require.NoError(b, fs.Remove(payloadPath))
			}
		})
	}
}
