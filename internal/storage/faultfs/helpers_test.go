package faultfs_test

import (
	"io"
	"path"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/faultfs"
)

const blockBytes = 4096

// disk is a fault layer over one directory. Its methods take relative names and fail the test on errors.
type disk struct {
	*faultfs.FS
	t    *testing.T
	root string
}

func newMemoryDisk(t *testing.T, seed uint64) disk {
	base := vfs.NewMem()
	require.NoError(t, base.MkdirAll("/data", 0o755))
	return disk{faultfs.New(base, seed), t, "/data"}
}

// noSyncFS keeps tests on real directories quick. They check the simulated durability only.
type noSyncFS struct{ vfs.FS }

type noSyncFile struct{ vfs.File }

func (noSyncFile) Sync() error { return nil }

func (fs noSyncFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	return noSyncFile{file}, err
}

func (fs noSyncFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name, category)
	return noSyncFile{file}, err
}

func (fs noSyncFS) OpenDir(name string) (vfs.File, error) {
	file, err := fs.FS.OpenDir(name)
	return noSyncFile{file}, err
}

func newRealDisk(t *testing.T, seed uint64) disk {
	return disk{faultfs.New(noSyncFS{vfs.Default}, seed), t, t.TempDir()}
}

func (d disk) getPath(name string) string { return path.Join(d.root, name) }

func (d disk) createFile(name string) vfs.File {
	file, err := d.Create(d.getPath(name), vfs.WriteCategoryUnspecified)
	require.NoError(d.t, err)
	d.t.Cleanup(func() { _ = file.Close() })
	return file
}

func (d disk) writeText(file vfs.File, text string) {
	_, err := file.Write([]byte(text))
	require.NoError(d.t, err)
}

// writeSyncedFile syncs the file but not its directory.
func (d disk) writeSyncedFile(name, text string) vfs.File {
	file := d.createFile(name)
	d.writeText(file, text)
	require.NoError(d.t, file.Sync())
	return file
}

func (d disk) writeDurableFile(name, text string) vfs.File {
	file := d.writeSyncedFile(name, text)
	require.NoError(d.t, d.syncDirectory(path.Dir(name)))
	return file
}

func (d disk) syncDirectory(name string) error {
	directory, err := d.OpenDir(d.getPath(name))
	require.NoError(d.t, err)
	defer directory.Close()
	return directory.Sync()
}

func (d disk) failOnce(operation faultfs.Operation) {
	rule := faultfs.Rule{Operations: []faultfs.Operation{operation}, Error: faultfs.EIO, Count: 1}
	require.NoError(d.t, d.SetFaults(faultfs.Faults{Rules: []faultfs.Rule{rule}}))
}

// tree maps each file's relative name to its content. A directory's name ends in a slash.
type tree map[string]string

func readTree(t *testing.T, fs vfs.FS, root string) tree {
	result := tree{}
	names, err := fs.List(root)
	require.NoError(t, err)
	for _, name := range names {
		info, err := fs.Stat(path.Join(root, name))
		require.NoError(t, err)
		if info.IsDir() {
			result[name+"/"] = ""
			for child, text := range readTree(t, fs, path.Join(root, name)) {
				result[name+"/"+child] = text
			}
			continue
		}
		file, err := fs.Open(path.Join(root, name))
		require.NoError(t, err)
		data, err := io.ReadAll(file)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		result[name] = string(data)
	}
	return result
}

func (d disk) readAfterPowerLoss() tree {
	require.NoError(d.t, d.PowerLoss())
	return readTree(d.t, d.Unwrap(), d.root)
}
