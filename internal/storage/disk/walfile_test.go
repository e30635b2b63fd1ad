package disk

import (
	"bytes"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestWALGrowsInStepsAndKeepsItsRecords(t *testing.T) {
	for _, fs := range []vfs.FS{vfs.Default, vfs.NewMem()} {
		directory := t.TempDir()
		require.NoError(t, fs.MkdirAll(directory, 0o700))
		path := fs.PathJoin(directory, "000001.log")
		created, err := fs.Create(path, walCategory)
		require.NoError(t, err)
		file := wrapWAL(created, walCategory, func() bool { return true })
		var expected []byte
		sizes := map[int64]bool{}
		for index := range 600 {
			record := bytes.Repeat([]byte{byte(index%255 + 1)}, 1000)
			expected = append(expected, record...)
			_, err := file.Write(record)
			require.NoError(t, err)
			info, err := file.Stat()
			require.NoError(t, err)
			sizes[info.Size()] = true
		}
		require.Len(t, sizes, len(expected)/walExtensionBytes+1)
		large := bytes.Repeat([]byte("large record"), walStepBytes/5)
		expected = append(expected, large...) // With -race, vfs.MemFS alters the argument of Write.
		count, err := file.Write(large)
		require.NoError(t, err)
		require.Equal(t, len(large), count)
		require.NoError(t, file.Close())

		reader, err := fs.Open(path)
		require.NoError(t, err)
		content, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.NoError(t, reader.Close())
		require.True(t, bytes.Equal(expected, bytes.TrimRight(content, "\x00")))
	}
}
