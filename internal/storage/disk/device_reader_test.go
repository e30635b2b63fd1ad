package disk

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/faultfs"
)

func TestDeviceReaderReadsUnalignedRanges(t *testing.T) {
	t.Parallel()
	content, random := make([]byte, 2*deviceReadBytes+100), rand.New(rand.NewPCG(1, 2))
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for path, fs := range map[string]vfs.FS{t.TempDir() + "/file": vfs.Default, "/file": faultfs.New(vfs.NewMem(), 1)} {
		file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(bytes.Clone(content))
		require.NoError(t, err)
		require.NoError(t, file.Close())
		file, err = fs.Open(path)
		require.NoError(t, err)
		file = BypassPageCache(file)
		for range 200 {
			offset, data := random.IntN(len(content)+BlockBytes), make([]byte, 1+random.IntN(len(content)>>random.IntN(12)))
			count, err := file.ReadAt(data, int64(offset))
			expected := content[min(offset, len(content)):min(offset+len(data), len(content))]
			require.True(t, bytes.Equal(expected, data[:count]), "%d bytes at offset %d of %s", len(data), offset, path)
			require.Equal(t, count < len(data), err != nil, "error %v", err)
		}
		require.NoError(t, file.Close())
	}
}
