package faultfs

import (
	"errors"
	"fmt"
	"math"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// PowerLoss rewrites the base to a crash image chosen by the seed, and releases
// all file locks. Every later operation on fs fails with ErrPowerLoss; call New
// on the same base to restart. A second call does nothing.
func (fs *FS) PowerLoss() (err error) {
	fs.cutPower(func(rewriteErr error) { err = rewriteErr })
	return err
}

// HasLostPower reports whether power was lost.
func (fs *FS) HasLostPower() bool {
	select {
	case <-fs.powerLost:
		return true
	default:
		return false
	}
}

// cutPower calls report after the rewrite and before any blocked operation
// fails, so that the process cannot react to the failure and exit first.
func (fs *FS) cutPower(report func(error)) {
	fs.power.Lock()
	defer fs.power.Unlock()
	if fs.HasLostPower() {
		report(nil)
		return
	}
	close(fs.powerLost)
	report(fs.rewriteBase())
}

func (fs *FS) rewriteBase() error {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	plan := fs.planCrash(0)
	err := fs.revertEntries(plan.assignments)
	for _, node := range fs.retained {
		if node.retainedHandle != nil {
			err = errors.Join(err, node.retainedHandle.Close())
			node.retainedHandle = nil
		}
	}
	for _, node := range plan.files {
		err = errors.Join(err, fs.revertContent(node, plan.outcomes[node]))
	}
	for lock := range fs.locks {
		err = errors.Join(err, lock.base.Close())
	}
	clear(fs.locks)
	if err != nil {
		return fmt.Errorf("write crash image for seed %d: %w", fs.seed, err)
	}
	return nil
}

// revertEntries applies assignments to the base. The present occupants first move
// to temporary names, because another assignment may need them. A file that still
// has a name is linked, not copied, so it keeps its inode number.
func (fs *FS) revertEntries(assignments []assignment) error {
	var temporaries []entry
	for i, a := range assignments {
		occupant := a.entry.directory.children[a.entry.name]
		if occupant == nil {
			continue
		}
		temporary := entry{a.entry.directory, fmt.Sprintf(".faultfs-%d", i)}
		// ErrNotExist means that another program removed the occupant.
		if err := fs.moveEntry(a.entry, temporary); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
		temporaries = append(temporaries, temporary)
	}
	// An entry can be restored only after its directory. The rest are unreachable.
	for {
		index := slices.IndexFunc(assignments, func(a assignment) bool {
			_, reachable := fs.findPath(a.entry.directory)
			return reachable
		})
		if index < 0 {
			break
		}
		if err := fs.restoreEntry(assignments[index]); err != nil {
			return err
		}
		assignments[index] = assignments[0]
		assignments = assignments[1:]
	}
	for _, temporary := range temporaries {
		if name, reachable := fs.findEntryPath(temporary); reachable {
			if err := fs.base.RemoveAll(name); err != nil {
				return err
			}
			temporary.setInode(nil)
		}
	}
	return nil
}

func (fs *FS) moveEntry(source, target entry) error {
	sourceName, _ := fs.findEntryPath(source)
	targetName, _ := fs.findEntryPath(target)
	target.setInode(source.directory.children[source.name])
	source.setInode(nil)
	return fs.base.Rename(sourceName, targetName)
}

func (fs *FS) restoreEntry(a assignment) error {
	if a.node == nil {
		return nil
	}
	name, _ := fs.findEntryPath(a.entry)
	currentName, exists := fs.findPath(a.node)
	var err error
	switch {
	case a.node.isDirectory() && exists:
		return fs.moveEntry(a.node.links[0], a.entry)
	case a.node.isDirectory():
		err = fs.base.MkdirAll(name, 0o755)
	case exists:
		if err = fs.base.Link(currentName, name); errors.Is(err, os.ErrNotExist) {
			return nil // Another program removed the file.
		}
	default:
		err = fs.copyFile(a.node, fs.base, name, outcome{sizeBytes: math.MaxInt64})
	}
	a.entry.setInode(a.node)
	return err
}

// revertContent applies result to a file, if the crash image contains it.
func (fs *FS) revertContent(node *inode, result outcome) error {
	name, exists := fs.findPath(node)
	if !exists {
		return nil
	}
	if _, err := fs.base.Stat(name); errors.Is(err, os.ErrNotExist) {
		return nil // Another program removed the file.
	}
	if fs.inMemory {
		return fs.replaceContent(node, name, result)
	}
	handle, err := fs.base.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(os.Truncate(name, result.sizeBytes), result.writePatches(handle), handle.Close())
}

// replaceContent re-creates a file under all its names, because vfs.FS cannot truncate.
func (fs *FS) replaceContent(node *inode, name string, result outcome) error {
	if err := fs.copyFile(node, fs.base, name, result); err != nil {
		return err
	}
	for _, link := range node.links {
		if linkName, reachable := fs.findEntryPath(link); reachable && linkName != name {
			if err := errors.Join(fs.base.Remove(linkName), fs.base.Link(name, linkName)); err != nil {
				return err
			}
		}
	}
	return nil
}
