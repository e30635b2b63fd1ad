package sidestore

import (
	"os"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/milvale/sidelog/internal/storage/disk"
)

// bufferedFS accepts O_DIRECT, and refuses the reads with it.
type bufferedFS struct{ vfs.FS }

func (fs bufferedFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	return bufferedFile{file}, err
}

type bufferedFile struct{ vfs.File }

func (f bufferedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if flags, _ := unix.FcntlInt(f.Fd(), unix.F_GETFL, 0); flags&unix.O_DIRECT != 0 {
		return 0, syscall.EINVAL
	}
	return f.File.ReadAt(buffer, offset)
}

// A file system without a device, such as tmpfs, cannot fail this test.
func TestChecksReadTheDeviceIfDirectIOIsRefused(t *testing.T) {
	fs, data, name := bufferedFS{vfs.Default}, generateData(1, 3*ChunkBytes), makeName(1, 1)
	f := &fixture{t: t, Store: openStore(t, Config{FS: fs, Directory: t.TempDir()})}
	reference, path := Reference{name, f.importPayload(name, data)}, f.getPath(name.String())
	process, err := procfs.Self()
	require.NoError(t, err)
	measureDeviceReads := func(read func() error) uint64 {
		before, err := process.IO()
		require.NoError(t, err)
		require.NoError(t, read())
		after, err := process.IO()
		require.NoError(t, err)
		return after.ReadBytes - before.ReadBytes
	}
	fillPageCache := func() error {
		_, err := os.ReadFile(path)
		return err
	}
	disk.DropPageCache(fs, path)
	expectedBytes := min(measureDeviceReads(fillPageCache), ChunkBytes)
	require.GreaterOrEqual(t, measureDeviceReads(func() error { return f.Verify(t.Context(), reference) }), expectedBytes)

	require.NoError(t, fillPageCache())
	file, err := fs.Open(path)
	require.NoError(t, err)
	defer file.Close()
	buffer, offset := make([]byte, ChunkBytes), ChunkBytes+100
	require.GreaterOrEqual(t, measureDeviceReads(func() error {
		_, err := disk.BypassPageCache(file).ReadAt(buffer, int64(offset))
		return err
	}), expectedBytes)
	require.Equal(t, data[offset:offset+ChunkBytes], buffer)
}
