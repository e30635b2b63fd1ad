package identity

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/milvale/sidelog/internal/storage/logstore"
)

// ErrReplaced means that the directory of a running node, or a part of it, was deleted, moved or overwritten.
var ErrReplaced = errors.New("the data directory is no longer the one that the node opened")

// fileID is the device and inode that a path led to. It is zero on an in-memory file system.
type fileID struct{ device, inode uint64 }

// guardFS keeps a store from acknowledging through descriptors of files that a restart
// would not find (I7). A sync of the WAL or of the side directory succeeds only if its path
// still leads to the same inode afterwards, which costs one system call for each batch.
// After a failure it changes no name, since the path may hold another store by then.
type guardFS struct {
	vfs.FS
	// memory is the base of an in-memory FS, and otherwise nil.
	memory                  *vfs.MemFS
	mainStorePath, sidePath string
	failure                 atomic.Pointer[error]

	mutex sync.Mutex
	// watched holds the directories and every file of the main store. A path
	// leaves it before the node removes it, and enters after the node created it.
	watched map[string]*fileID
}

func (d *Directory) startGuard() error {
	g := &guardFS{
		FS: d.fs, mainStorePath: d.Join(logstore.DirectoryName), sidePath: d.JoinSide(),
		watched: map[string]*fileID{},
	}
	g.memory, _ = vfs.Root(d.fs).(*vfs.MemFS)
	d.fs, d.guard = g, g
	paths := []string{d.path, d.Join(lockFileName), g.PathJoin(d.side.path, lockFileName)}
	names, err := g.List(g.mainStorePath)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	for _, name := range names {
		paths = append(paths, g.PathJoin(g.mainStorePath, name))
	}
	for _, path := range paths {
		_, watchErr := g.watch(path)
		err = errors.Join(err, watchErr)
	}
	return err
}

// Check is CheckFiles that also detects a restore over the directory. It waits for a running rename of the sync position file.
func (d *Directory) Check() error {
	if err := d.CheckFiles(); err != nil {
		return err
	}
	if err := d.checkSyncPositionFileIsSole(); err != nil {
		return d.guard.fail(err)
	}
	return nil
}

// CheckFiles returns ErrReplaced if a file or directory that the store needs is gone. The error is permanent.
func (d *Directory) CheckFiles() error {
	g := d.guard
	if err := g.getFailure(); err != nil {
		return err
	}
	g.mutex.Lock()
	watched := maps.Clone(g.watched)
	g.mutex.Unlock()
	// The directory itself comes first, since its loss explains that of everything in it.
	if err := g.comparePath(d.path, *watched[d.path]); err != nil {
		return g.fail(err)
	}
	for path, id := range watched {
		if err := g.comparePath(path, *id); err != nil && g.isWatched(path, id) {
			return g.fail(err)
		}
	}
	// The record has no fixed inode: an editor may replace it.
	if _, err := g.readID(d.Join(RecordFileName)); err != nil {
		return g.fail(err)
	}
	return nil
}

func (g *guardFS) fail(cause error) error {
	g.failure.CompareAndSwap(nil, new(fmt.Errorf("%w: %s", ErrReplaced, cause.Error())))
	return g.getFailure()
}

func (g *guardFS) getFailure() error {
	if err := g.failure.Load(); err != nil {
		return *err
	}
	return nil
}

func (g *guardFS) readID(path string) (fileID, error) {
	if g.memory != nil {
		_, err := g.memory.Stat(path)
		return fileID{}, err
	}
	return readFileID(path)
}

func (g *guardFS) comparePath(path string, expected fileID) error {
	actual, err := g.readID(path)
	if err == nil && actual != expected {
		return fmt.Errorf("%s is inode %d of device %x, expected inode %d of device %x", path, actual.inode, actual.device, expected.inode, expected.device)
	}
	return err
}

func (g *guardFS) watch(path string) (fileID, error) {
	id, err := g.readID(path)
	if err != nil {
		return id, g.fail(err)
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.watched[path] = &id
	return id, nil
}

func (g *guardFS) isWatched(path string, id *fileID) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.watched[path] == id
}

func (g *guardFS) isMainStoreFile(path string) bool { return g.PathDir(path) == g.mainStorePath }

// changeNames runs operation, which removes oldPath and creates newPath. Either may be "".
func (g *guardFS) changeNames(oldPath, newPath string, operation func() error) (id fileID, err error) {
	if err := g.getFailure(); err != nil {
		return id, err
	}
	if !g.isMainStoreFile(oldPath) && !g.isMainStoreFile(newPath) {
		return id, operation()
	}
	g.mutex.Lock()
	delete(g.watched, oldPath)
	delete(g.watched, newPath)
	g.mutex.Unlock()
	if err := operation(); err != nil || newPath == "" {
		return id, err
	}
	return g.watch(newPath)
}

// createFile compares the new file's directory too, or a WAL could start in a replacement of it.
func (g *guardFS) createFile(oldPath, path string, create func() (vfs.File, error)) (file vfs.File, err error) {
	id, err := g.changeNames(oldPath, path, func() (err error) {
		file, err = create()
		return err
	})
	isWAL := g.isMainStoreFile(path) && strings.HasSuffix(path, ".log")
	if err == nil && isWAL {
		_, err = g.watchDirectory(g.mainStorePath)
	}
	if err != nil && file != nil {
		return nil, errors.Join(err, file.Close())
	} else if err != nil || !isWAL {
		return file, err
	}
	return &guardedFile{File: file, guard: g, path: path, id: id}, nil
}

// watchDirectory keeps the first inode that it found at path.
func (g *guardFS) watchDirectory(path string) (fileID, error) {
	g.mutex.Lock()
	id := g.watched[path]
	g.mutex.Unlock()
	if id == nil {
		return g.watch(path)
	}
	if err := g.comparePath(path, *id); err != nil {
		return *id, g.fail(err)
	}
	return *id, nil
}

func (g *guardFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return g.createFile("", path, func() (vfs.File, error) { return g.FS.Create(path, category) })
}

func (g *guardFS) ReuseForWrite(oldPath, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return g.createFile(oldPath, path, func() (vfs.File, error) { return g.FS.ReuseForWrite(oldPath, path, category) })
}

func (g *guardFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	if err := g.getFailure(); err != nil {
		return nil, err
	}
	return g.FS.OpenReadWrite(path, category, options...)
}

func (g *guardFS) Rename(oldPath, newPath string) error {
	_, err := g.changeNames(oldPath, newPath, func() error { return g.FS.Rename(oldPath, newPath) })
	return err
}

func (g *guardFS) Link(oldPath, newPath string) error {
	_, err := g.changeNames("", newPath, func() error { return g.FS.Link(oldPath, newPath) })
	return err
}

func (g *guardFS) Remove(path string) error {
	_, err := g.changeNames(path, "", func() error { return g.FS.Remove(path) })
	return err
}

func (g *guardFS) RemoveAll(path string) error {
	_, err := g.changeNames(path, "", func() error { return g.FS.RemoveAll(path) })
	return err
}

func (g *guardFS) OpenDir(path string) (vfs.File, error) {
	file, err := g.FS.OpenDir(path)
	if err != nil || path != g.sidePath {
		return file, err
	}
	id, err := g.watchDirectory(path)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &guardedFile{File: file, guard: g, path: path, id: id}, nil
}

func (g *guardFS) Unwrap() vfs.FS { return g.FS }

// guardedFile is a WAL or the side directory. Its descriptor keeps its inode number from being reused.
type guardedFile struct {
	vfs.File
	guard *guardFS
	path  string
	id    fileID
}

func (f *guardedFile) Sync() error     { return f.finishSync(f.File.Sync()) }
func (f *guardedFile) SyncData() error { return f.finishSync(f.File.SyncData()) }

func (f *guardedFile) finishSync(err error) error {
	if err != nil {
		return err
	}
	if err := f.guard.comparePath(f.path, f.id); err != nil {
		return f.guard.fail(err)
	}
	return f.guard.getFailure()
}
