package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/milvale/sidelog/internal/localfile"
)

const (
	// overlayCompactionBytes is how far compactions may grow the overlay beyond the WALs that it replaces (I8).
	overlayCompactionBytes = 128 << 20
	// overlayTemporaryName is one that Pebble removes when it opens.
	overlayTemporaryName = "temporary.000000.dbtmp"
	markerPrefix         = "marker."
)

// overlayFS lets Pebble open on a full disk. Pebble flushes the replayed WALs before
// it accepts the truncation that would make room, and no ballast is certain to hold them.
//
// While the overlay is active, only WALs and segments change on the disk. Every other new file is
// in memory, and its removal is deferred. The disk therefore keeps the MANIFEST and the tables
// from before the start and every WAL since, from which a restart recovers the same state.
type overlayFS struct {
	vfs.FS
	// isActive is set before Pebble opens, and permanently cleared by persistFiles.
	isActive  atomic.Bool
	directory string

	// token guards the fields below, and overlayFile.File. It is a channel because it is held across I/O.
	token               chan struct{}
	memory              *vfs.MemFS
	files               map[string]*overlayFile
	sizeBytes, maxBytes int64
	// unreadWALs holds the WALs that Pebble has not replayed. They were obsolete before the start.
	unreadWALs       map[string]bool
	deferredRemovals []string
}

func newOverlayFS(base vfs.FS) *overlayFS { return &overlayFS{FS: base, token: make(chan struct{}, 1)} }

func (o *overlayFS) activate(directory string, walPaths []string, walBytes int64) error {
	o.directory, o.maxBytes = directory, walBytes+overlayCompactionBytes
	o.memory, o.files, o.unreadWALs = vfs.NewMem(), map[string]*overlayFile{}, map[string]bool{}
	for _, path := range walPaths {
		o.unreadWALs[path] = true
	}
	o.isActive.Store(true)
	return o.memory.MkdirAll(directory, 0o700)
}

// lock takes the token unless the overlay has ended, and reports whether it is active.
func (o *overlayFS) lock() (isActive bool, unlock func()) {
	if !o.isActive.Load() {
		return false, func() {}
	}
	o.token <- struct{}{}
	return o.isActive.Load(), func() { <-o.token }
}

// findLayerLocked returns the file system that holds path.
func (o *overlayFS) findLayerLocked(path string) vfs.FS {
	if o.files[path] != nil {
		return o.memory
	}
	return o.FS
}

func (o *overlayFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	isActive, unlock := o.lock()
	defer unlock()
	if !isActive || category == walCategory || category == SlotCategory || isSegment(o, path) {
		return o.FS.Create(path, category)
	}
	file, err := o.memory.Create(path, category)
	if err != nil {
		return nil, err
	}
	o.files[path] = &overlayFile{File: file, overlay: o, category: category}
	return o.files[path], nil
}

func (o *overlayFS) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	isActive, unlock := o.lock()
	defer unlock()
	if !isActive || isSegment(o, oldPath) {
		return o.FS.ReuseForWrite(oldPath, newPath, category)
	}
	o.deferredRemovals = append(o.deferredRemovals, oldPath)
	return o.FS.Create(newPath, category)
}

func (o *overlayFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	isActive, unlock := o.lock()
	defer unlock()
	if isActive {
		delete(o.unreadWALs, path)
	}
	return o.findLayerLocked(path).Open(path, options...)
}

func (o *overlayFS) Stat(path string) (vfs.FileInfo, error) {
	_, unlock := o.lock()
	defer unlock()
	return o.findLayerLocked(path).Stat(path)
}

// Rename is only called for a new OPTIONS file.
func (o *overlayFS) Rename(oldPath, newPath string) error {
	_, unlock := o.lock()
	defer unlock()
	err := o.findLayerLocked(oldPath).Rename(oldPath, newPath)
	if file := o.files[oldPath]; file != nil && err == nil {
		o.files[newPath] = file
		delete(o.files, oldPath)
	}
	return err
}

func (o *overlayFS) Remove(path string) error {
	isActive, unlock := o.lock()
	defer unlock()
	switch file := o.files[path]; {
	case file != nil:
		o.sizeBytes -= file.sizeBytes
		delete(o.files, path)
		return o.memory.Remove(path)
	case !isActive || o.unreadWALs[path] || isSegment(o, path) || o.PathBase(path) == overlayTemporaryName:
		return o.FS.Remove(path)
	default:
		o.deferredRemovals = append(o.deferredRemovals, path)
		return nil
	}
}

func (o *overlayFS) Unwrap() vfs.FS { return o.FS }

// getRequiredBytes returns the space that persistFiles needs.
func (o *overlayFS) getRequiredBytes() int64 {
	_, unlock := o.lock()
	defer unlock()
	return o.sizeBytes + int64(len(o.files))*RoundUpToBlock(1)
}

// measureDeferredBytes returns the space that persistFiles frees.
func (o *overlayFS) measureDeferredBytes() (sizeBytes int64) {
	_, unlock := o.lock()
	defer unlock()
	for _, path := range o.deferredRemovals {
		if info, err := o.FS.Stat(path); err == nil {
			sizeBytes += info.Size()
		}
	}
	return sizeBytes
}

// countFiles returns the inodes that persistFiles needs.
func (o *overlayFS) countFiles() int64 {
	_, unlock := o.lock()
	defer unlock()
	return int64(len(o.files))
}

// errOverlayUndecided means that a restart may find either MANIFEST, so that neither may change.
var errOverlayUndecided = errors.New("switch to the new MANIFEST")

// persistFiles moves the files to the disk, runs the deferred removals and ends the overlay.
// The marker that names the new MANIFEST is the commit point. It may be called again after
// any error except errOverlayUndecided.
func (o *overlayFS) persistFiles() (err error) {
	_, unlock := o.lock()
	defer unlock()
	copies := map[string]vfs.File{}
	copyFiles := func(areMarkers bool) (err error) {
		for _, path := range slices.Sorted(maps.Keys(o.files)) {
			if strings.HasPrefix(o.PathBase(path), markerPrefix) == areMarkers {
				file, err := o.copyToDisk(path)
				if err != nil {
					return err
				}
				copies[path] = file
			}
		}
		return localfile.SyncDirectoryFS(o.FS, o.directory)
	}
	if err = copyFiles(false); err == nil {
		if err = copyFiles(true); err != nil && o.mayHaveNewMarker() {
			err = fmt.Errorf("%w: %w", errOverlayUndecided, err)
		}
	}
	for path, copied := range copies {
		if file := o.files[path]; err == nil && !file.isClosed {
			file.File = copied
			continue
		}
		_ = copied.Close() // It is synced.
		if err != nil && !errors.Is(err, errOverlayUndecided) {
			_ = o.FS.Remove(path) // Pebble removes a leftover when it opens.
		}
	}
	if err != nil {
		return err
	}
	for _, path := range o.deferredRemovals {
		_ = o.FS.Remove(path) // As above.
	}
	_ = localfile.SyncDirectoryFS(o.FS, o.directory) // Some file systems free the space only now.
	o.memory, o.files = nil, nil
	o.isActive.Store(false)
	return nil
}

// mayHaveNewMarker is false if no marker of the overlay has its name on the disk.
func (o *overlayFS) mayHaveNewMarker() bool {
	for path := range o.files {
		if _, err := o.FS.Stat(path); strings.HasPrefix(o.PathBase(path), markerPrefix) && !errors.Is(err, fs.ErrNotExist) {
			return true
		}
	}
	return false
}

// copyToDisk returns the synced copy, open for appending. The name appears only with
// the whole content, because Pebble fails to open beside a torn OPTIONS file.
func (o *overlayFS) copyToDisk(path string) (vfs.File, error) {
	source, err := o.memory.Open(path)
	if err != nil {
		return nil, err
	}
	defer source.Close()
	temporaryPath := o.PathJoin(o.directory, overlayTemporaryName)
	file, err := o.FS.Create(temporaryPath, o.files[path].category)
	if err != nil {
		return nil, err
	}
	if _, err = io.CopyBuffer(struct{ io.Writer }{file}, source, make([]byte, minImportBytes)); err == nil {
		err = file.Sync()
	}
	if err == nil {
		err = o.FS.Rename(temporaryPath, path)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close(), o.FS.Remove(temporaryPath))
	}
	return file, nil
}

// overlayFile is a file that Pebble writes sequentially. persistFiles may replace File between two calls.
type overlayFile struct {
	vfs.File
	overlay   *overlayFS
	category  vfs.DiskWriteCategory
	sizeBytes int64
	isClosed  bool
}

func (f *overlayFile) Write(data []byte) (int, error) {
	o := f.overlay
	isActive, unlock := o.lock()
	defer unlock()
	if isActive {
		// A flush needs no limit, since it holds no more than the WALs on the full disk.
		if f.category == compactionCategory && o.sizeBytes > o.maxBytes {
			return 0, &fs.PathError{Op: "write", Path: o.directory, Err: syscall.ENOSPC}
		}
		f.sizeBytes += int64(len(data))
		o.sizeBytes += int64(len(data))
	}
	return f.File.Write(data)
}

func (f *overlayFile) Sync() error {
	_, unlock := f.overlay.lock()
	defer unlock()
	return f.File.Sync()
}

func (f *overlayFile) Close() error {
	_, unlock := f.overlay.lock()
	defer unlock()
	f.isClosed = true
	return f.File.Close()
}

func (f *overlayFile) SyncData() error                { return f.Sync() }
func (f *overlayFile) SyncTo(int64) (bool, error)     { return false, nil }
func (f *overlayFile) Preallocate(int64, int64) error { return nil }
func (f *overlayFile) Fd() uintptr                    { return vfs.InvalidFd }
