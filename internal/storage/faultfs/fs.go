// Package faultfs is a vfs.FS that simulates power loss and injects disk faults.
//
// Every operation goes straight to a base file system, so the base always holds
// what the page cache would, and a killed process leaves exactly what it wrote.
// Beside it, FS keeps an undo log in memory: the directory changes and file
// blocks that no sync has covered yet. Power loss decides by seed which of them
// reached the disk and reverts the others.
//
// The model is the weakest that POSIX file systems are known to provide:
//
//   - Each unsynced create, mkdir, link, rename and unlink survives independently
//     of the others. A rename is atomic.
//   - Each unsynced block survives independently, and so does the file's length.
//     An unsynced truncation destroys the bytes, and may leave the length.
//   - A file's sync does not cover its directory entry. SyncTo and Preallocate
//     make nothing durable.
//   - A failed sync loses the dirty bytes permanently. They stay readable until
//     power is lost, and a later successful sync does not cover them.
//
// Whatever the base holds when New is called counts as durable.
package faultfs

import (
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrPowerLoss is returned by every operation after power was lost.
var ErrPowerLoss = errors.New("simulated power loss")

// FS is the fault layer. It is safe for concurrent use. On an in-memory base,
// the same seed and sequence of operations give the same faults and images.
type FS struct {
	base     vfs.FS
	seed     uint64
	inMemory bool

	// power is read-locked during each operation on the base and write-locked
	// while a crash image is built. Lock order: power, inode.mu, mu.
	power     sync.RWMutex
	powerLost chan struct{}

	mu         sync.Mutex
	root       *inode
	inodeCount uint64
	edits      []edit
	editCount  uint64
	dirty      map[*inode]struct{}
	retained   []*inode // unlinked files that a crash may restore, oldest first
	locks      map[*fileLock]struct{}
	space      space

	random         *rand.Rand
	rules          []activeRule
	faultsReplaced chan struct{}
	operationCount int64
	cutAtOperation int64
	observer       func(Event)
	tracing        bool
	trace          []Event
}

var _ vfs.FS = (*FS)(nil)

// New returns a fault layer over base, which is vfs.Default or a *vfs.MemFS.
func New(base vfs.FS, seed uint64) *FS {
	_, inMemory := vfs.Root(base).(*vfs.MemFS)
	fs := &FS{
		base:           base,
		seed:           seed,
		inMemory:       inMemory,
		powerLost:      make(chan struct{}),
		dirty:          map[*inode]struct{}{},
		locks:          map[*fileLock]struct{}{},
		random:         rand.New(rand.NewPCG(seed, 0)),
		faultsReplaced: make(chan struct{}),
	}
	fs.root = fs.newInode(true)
	return fs
}

// runPowered calls action unless power is lost. No crash image is built meanwhile.
func (fs *FS) runPowered(action func() error) error {
	fs.power.RLock()
	defer fs.power.RUnlock()
	if fs.HasLostPower() {
		return ErrPowerLoss
	}
	return action()
}

// runNamespaceOperation injects the faults for event, then calls action under fs.mu.
func (fs *FS) runNamespaceOperation(event Event, action func() error) error {
	if err := fs.beginOperation(event); err != nil {
		return err
	}
	return fs.runPowered(func() error {
		fs.mu.Lock()
		defer fs.mu.Unlock()
		return action()
	})
}

// Create implements vfs.FS.
func (fs *FS) Create(name string, category vfs.DiskWriteCategory) (created vfs.File, err error) {
	err = fs.runNamespaceOperation(Event{Operation: OperationCreate, Path: name}, func() error {
		entry, err := fs.findEntry(name)
		if err != nil {
			return err
		}
		var handle vfs.File
		node := fs.newInode(false)
		node.hasKnownLinks = true
		err = fs.changeEntries(func() (err error) {
			handle, err = fs.base.Create(name, category)
			return err
		}, assignment{entry, node})
		if err == nil {
			created = &file{fs: fs, base: handle, node: node, name: name, writable: true}
		}
		return err
	})
	return created, err
}

// Link implements vfs.FS.
func (fs *FS) Link(oldName, newName string) error {
	return fs.runNamespaceOperation(Event{Operation: OperationLink, Path: oldName, NewPath: newName}, func() error {
		_, node, err := fs.findExisting(oldName)
		if err != nil {
			return err
		}
		target, err := fs.findEntry(newName)
		if err != nil {
			return err
		}
		return fs.changeEntries(func() error { return fs.base.Link(oldName, newName) }, assignment{target, node})
	})
}

// Rename implements vfs.FS.
func (fs *FS) Rename(oldName, newName string) error {
	return fs.runNamespaceOperation(Event{Operation: OperationRename, Path: oldName, NewPath: newName}, func() error {
		source, node, err := fs.findExisting(oldName)
		if err != nil {
			return err
		}
		target, err := fs.findEntry(newName)
		if err != nil {
			return err
		}
		if fs.loadInode(target) == node {
			return nil // POSIX keeps both names of one file.
		}
		return fs.changeEntries(func() error { return fs.base.Rename(oldName, newName) },
			assignment{target, node}, assignment{source, nil})
	})
}

// Remove implements vfs.FS.
func (fs *FS) Remove(name string) error {
	return fs.runNamespaceOperation(Event{Operation: OperationRemove, Path: name}, func() error {
		entry, _, err := fs.findExisting(name)
		if err != nil {
			return err
		}
		return fs.changeEntries(func() error { return fs.base.Remove(name) }, assignment{entry, nil})
	})
}

// RemoveAll implements vfs.FS as one Remove per entry, so a crash can interrupt it.
func (fs *FS) RemoveAll(name string) error {
	info, err := fs.Stat(name)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	if info.IsDir() {
		children, err := fs.List(name)
		if err != nil {
			return err
		}
		for _, child := range children {
			if err := fs.RemoveAll(fs.PathJoin(name, child)); err != nil {
				return err
			}
		}
	}
	return fs.Remove(name)
}

// MkdirAll implements vfs.FS. Each new directory is durable once its parent is synced.
func (fs *FS) MkdirAll(directory string, permissions os.FileMode) error {
	info, err := fs.Stat(directory)
	if err == nil && info.IsDir() {
		return nil
	}
	if parent := fs.PathDir(directory); parent != directory {
		if err := fs.MkdirAll(parent, permissions); err != nil {
			return err
		}
	}
	return fs.runNamespaceOperation(Event{Operation: OperationMkdir, Path: directory}, func() error {
		entry, err := fs.findEntry(directory)
		if err != nil {
			return err
		}
		makeDirectory := func() error { return fs.base.MkdirAll(directory, permissions) }
		if fs.loadInode(entry) != nil {
			return makeDirectory()
		}
		return fs.changeEntries(makeDirectory, assignment{entry, fs.newInode(true)})
	})
}

// openExisting wraps the handle that openBase returns for name.
func (fs *FS) openExisting(name string, writable bool, openBase func() (vfs.File, error)) (opened vfs.File, err error) {
	err = fs.runNamespaceOperation(Event{Operation: OperationOpen, Path: name}, func() error {
		node, err := fs.findInode(name)
		if err != nil {
			return err
		}
		handle, err := openBase()
		if err == nil {
			opened = &file{fs: fs, base: handle, node: node, name: name, writable: writable, initialReplacement: node.replacement.Load()}
		}
		return err
	})
	return opened, err
}

// Open implements vfs.FS.
func (fs *FS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return fs.openExisting(name, false, func() (vfs.File, error) { return fs.base.Open(name, options...) })
}

// OpenDir implements vfs.FS.
func (fs *FS) OpenDir(name string) (vfs.File, error) {
	return fs.openExisting(name, false, func() (vfs.File, error) { return fs.base.OpenDir(name) })
}

// OpenReadWrite implements vfs.FS.
func (fs *FS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	opened, err := fs.openExisting(name, true, func() (vfs.File, error) {
		return fs.base.OpenReadWrite(name, category, options...)
	})
	if errors.Is(err, os.ErrNotExist) {
		return fs.Create(name, category)
	}
	return opened, err
}

// ReuseForWrite implements vfs.FS. A crash can expose the old content under either name.
func (fs *FS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := fs.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return fs.OpenReadWrite(newName, category)
}

// fileLock is released by Close or by power loss, whichever comes first.
type fileLock struct {
	fs   *FS
	base io.Closer
}

func (l *fileLock) Close() error {
	l.fs.mu.Lock()
	defer l.fs.mu.Unlock()
	if _, held := l.fs.locks[l]; !held {
		return nil
	}
	delete(l.fs.locks, l)
	return l.base.Close()
}

// Lock implements vfs.FS. The lock file is empty, so its creation is not tracked.
func (fs *FS) Lock(name string) (closer io.Closer, err error) {
	err = fs.runNamespaceOperation(Event{Operation: OperationOpen, Path: name}, func() error {
		base, err := fs.base.Lock(name)
		if err == nil {
			lock := &fileLock{fs: fs, base: base}
			fs.locks[lock] = struct{}{}
			closer = lock
		}
		return err
	})
	return closer, err
}

// List implements vfs.FS. The names are sorted, which keeps seeded runs deterministic.
func (fs *FS) List(directory string) (names []string, err error) {
	err = fs.runPowered(func() error {
		names, err = fs.base.List(directory)
		return err
	})
	slices.Sort(names)
	return names, err
}

// Stat implements vfs.FS.
func (fs *FS) Stat(name string) (info vfs.FileInfo, err error) {
	err = fs.runPowered(func() error {
		if info, err = fs.base.Stat(name); err == nil && fs.inMemory && !info.IsDir() {
			info = fs.addLinkCount(name, info)
		}
		return err
	})
	return info, err
}

// PathBase implements vfs.FS.
func (fs *FS) PathBase(path string) string { return fs.base.PathBase(path) }

// PathJoin implements vfs.FS.
func (fs *FS) PathJoin(elements ...string) string { return fs.base.PathJoin(elements...) }

// PathDir implements vfs.FS.
func (fs *FS) PathDir(path string) string { return fs.base.PathDir(path) }

// Unwrap implements vfs.FS.
func (fs *FS) Unwrap() vfs.FS { return fs.base }
