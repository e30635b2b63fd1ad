package faultfs

import (
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// An unlinked file is kept restorable by an open descriptor, which the kernel
// frees if the process is killed. Beyond these limits the oldest unlinks become
// durable, as they would through background writeback.
const (
	maxRetainedFiles = 256
	maxRetainedBytes = 256 << 20
)

// inode is a file or directory that some operation has named. Hard links that
// existed before New are treated as separate files.
type inode struct {
	id uint64

	// Guarded by FS.mu.
	children        map[string]*inode // nil for a file; filled lazily from the base
	links           []entry
	hasKnownLinks   bool // set for a file that this FS created
	allocatedBytes  int64
	retainedHandle  vfs.File
	badBlockOffsets []int64

	// mu serializes the writes and syncs of a file, and guards content.
	mu      sync.Mutex
	content content
	// replacement is open on the in-memory file that the last truncation has created, or nil.
	replacement atomic.Pointer[vfs.File]
}

func (n *inode) isDirectory() bool { return n.children != nil }

// entry is one name in one directory.
type entry struct {
	directory *inode
	name      string
}

// assignment points an entry at an inode, or removes it if node is nil.
type assignment struct {
	entry entry
	node  *inode
}

// change is one atomic namespace operation: one edit, or two for a rename.
type change struct {
	durable    bool
	syncFailed bool
}

// edit is the undo record of one assignment.
type edit struct {
	sequence      uint64
	entry         entry
	before, after *inode
	change        *change
}

func (fs *FS) newInode(isDirectory bool) *inode {
	fs.inodeCount++
	node := &inode{id: fs.inodeCount}
	if isDirectory {
		node.children = map[string]*inode{}
	}
	return node
}

// findPath returns a current absolute path of node, or false if it has none.
func (fs *FS) findPath(node *inode) (string, bool) {
	if node == fs.root {
		return "/", true
	}
	for _, link := range node.links {
		if name, found := fs.findEntryPath(link); found {
			return name, true
		}
	}
	return "", false
}

func (fs *FS) findEntryPath(e entry) (string, bool) {
	directory, found := fs.findPath(e.directory)
	return path.Join(directory, e.name), found
}

// findEntry resolves name's parent directory. The root's entry has an empty name.
func (fs *FS) findEntry(name string) (entry, error) {
	absolute := path.Join("/", name)
	if !fs.inMemory {
		var err error
		if absolute, err = filepath.Abs(name); err != nil {
			return entry{}, err
		}
	}
	components := strings.Split(absolute[1:], "/")
	directory := fs.root
	for _, component := range components[:len(components)-1] {
		directory = fs.loadInode(entry{directory, component})
		if directory == nil {
			return entry{}, &os.PathError{Op: "lookup", Path: name, Err: syscall.ENOENT}
		}
		if !directory.isDirectory() {
			return entry{}, &os.PathError{Op: "lookup", Path: name, Err: syscall.ENOTDIR}
		}
	}
	return entry{directory, components[len(components)-1]}, nil
}

func (fs *FS) findExisting(name string) (entry, *inode, error) {
	e, err := fs.findEntry(name)
	if err != nil {
		return entry{}, nil, err
	}
	node := fs.loadInode(e)
	if node == nil {
		return entry{}, nil, &os.PathError{Op: "lookup", Path: name, Err: syscall.ENOENT}
	}
	return e, node, nil
}

func (fs *FS) findInode(name string) (*inode, error) {
	_, node, err := fs.findExisting(name)
	return node, err
}

// loadInode returns the inode at e, or nil. One seen for the first time is durable.
func (fs *FS) loadInode(e entry) *inode {
	if e.name == "" {
		return e.directory
	}
	if node := e.directory.children[e.name]; node != nil {
		return node
	}
	name, found := fs.findEntryPath(e)
	if !found {
		return nil
	}
	info, err := fs.base.Stat(name)
	if err != nil {
		return nil
	}
	node := fs.newInode(info.IsDir())
	if !info.IsDir() {
		node.allocatedBytes = info.Size()
		node.content = content{sizeBytes: info.Size(), syncedBytes: info.Size()}
	}
	e.setInode(node)
	return node
}

// setInode updates the tracked tree only, not the base.
func (e entry) setInode(node *inode) {
	if previous := e.directory.children[e.name]; previous != nil {
		previous.links = slices.DeleteFunc(previous.links, func(link entry) bool { return link == e })
		delete(e.directory.children, e.name)
	}
	if node != nil {
		e.directory.children[e.name] = node
		node.links = append(node.links, e)
	}
}

// changeEntries calls applyToBase and, if it succeeds, logs assignments as one
// unsynced change. Only the first assignment may drop a file's last link.
func (fs *FS) changeEntries(applyToBase func() error, assignments ...assignment) error {
	replaced := fs.loadInode(assignments[0].entry)
	dropsLastLink := replaced != nil && !replaced.isDirectory() && len(replaced.links) == 1
	var handle vfs.File
	if dropsLastLink {
		handle = fs.openForRetention(replaced)
	}
	if err := applyToBase(); err != nil {
		if handle != nil {
			_ = handle.Close()
		}
		return err
	}
	shared := &change{}
	for _, a := range assignments {
		fs.editCount++
		fs.edits = append(fs.edits, edit{fs.editCount, a.entry, a.entry.directory.children[a.entry.name], a.node, shared})
		a.entry.setInode(a.node)
	}
	if dropsLastLink {
		fs.space.allocatedBytes -= replaced.allocatedBytes
		fs.retainFile(replaced, handle)
	}
	return nil
}

// openForRetention returns nil if the file cannot be read, or if the base is so
// full that the unlink must free its space at once.
func (fs *FS) openForRetention(node *inode) vfs.File {
	name, _ := fs.findPath(node)
	if usage, err := fs.base.GetDiskUsage(name); err == nil && usage.AvailBytes < maxRetainedBytes {
		return nil
	}
	handle, err := fs.base.Open(name)
	if err != nil {
		return nil
	}
	return handle
}

func (fs *FS) retainFile(node *inode, handle vfs.File) {
	node.retainedHandle = handle
	fs.retained = append(fs.retained, node)
	var retainedBytes int64
	for _, retained := range fs.retained {
		retainedBytes += retained.allocatedBytes
	}
	switch {
	case handle == nil:
		fs.persistUnlinks(fs.retained)
	case len(fs.retained) > maxRetainedFiles || retainedBytes > maxRetainedBytes:
		fs.persistUnlinks(fs.retained[:(len(fs.retained)+1)/2])
	}
}

// persistUnlinks makes every change that involves nodes durable, so that no
// crash image contains them.
func (fs *FS) persistUnlinks(nodes []*inode) {
	for _, e := range fs.edits {
		if slices.Contains(nodes, e.before) || slices.Contains(nodes, e.after) {
			e.change.durable = true
		}
	}
	fs.pruneEdits()
}

// finishDirectorySync records the result of a sync that began after edit lastSequence.
func (fs *FS) finishDirectorySync(directory *inode, lastSequence uint64, succeeded bool) {
	for _, e := range fs.edits {
		if e.entry.directory != directory || e.sequence > lastSequence {
			continue
		}
		if !succeeded {
			e.change.syncFailed = true
		} else if !e.change.syncFailed {
			e.change.durable = true
		}
	}
	fs.pruneEdits()
}

// pruneEdits drops the edits that no longer affect a crash image, and releases
// the files that no image can contain. A durable edit stays while it overrides
// an earlier unsynced edit of the same entry.
func (fs *FS) pruneEdits() {
	undecided := map[entry]bool{}
	restorable := map[*inode]bool{}
	fs.edits = slices.DeleteFunc(fs.edits, func(e edit) bool {
		if !e.change.durable {
			undecided[e.entry] = true
			restorable[e.before], restorable[e.after] = true, true
		}
		return !undecided[e.entry]
	})
	fs.retained = slices.DeleteFunc(fs.retained, func(node *inode) bool {
		if !restorable[node] {
			fs.releaseFile(node)
		}
		return !restorable[node]
	})
}

func (fs *FS) releaseFile(node *inode) {
	delete(fs.dirty, node)
	if handle := node.retainedHandle; handle != nil {
		node.retainedHandle = nil
		// The last close frees the blocks, which is too slow to do under fs.mu.
		go func() { _ = handle.Close() }()
	}
}
