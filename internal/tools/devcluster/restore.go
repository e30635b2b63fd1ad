package devcluster

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// RestoreMethod is how an old copy replaces a data directory.
type RestoreMethod int

// The methods differ in the inodes that they keep, and in what they do with files that the copy lacks.
const (
	// RestoreByRename acts as rm -r and mv.
	RestoreByRename RestoreMethod = iota
	// RestoreByOverwrite acts as cp -r.
	RestoreByOverwrite
	// RestoreByMirror acts as rsync --archive --delete.
	RestoreByMirror
	// RestoreByMirrorInPlace acts as rsync --archive --delete --inplace.
	RestoreByMirrorInPlace
)

const copySuffix = ".copy"

// VisitDirectories calls visit for the data directory, and for the side directory if that is another.
func (n *Node) VisitDirectories(visit func(directory string) error) error {
	if err := visit(n.Directory); err != nil || n.SideDirectory == n.Directory {
		return err
	}
	return visit(n.SideDirectory)
}

// SaveCopy copies the directories of a stopped node for RestoreCopy.
func (n *Node) SaveCopy() error {
	return n.VisitDirectories(func(directory string) error { return os.CopyFS(directory+copySuffix, os.DirFS(directory)) })
}

// RestoreCopy returns the directories of a stopped node to the state of SaveCopy, and removes the copies.
func (n *Node) RestoreCopy(method RestoreMethod) error {
	return n.VisitDirectories(func(directory string) error { return restoreDirectory(directory+copySuffix, directory, method) })
}

func restoreDirectory(source, destination string, method RestoreMethod) error {
	if method == RestoreByRename {
		return errors.Join(os.RemoveAll(destination), os.Rename(source, destination))
	}
	removeError := fs.WalkDir(os.DirFS(destination), ".", func(name string, entry fs.DirEntry, err error) error {
		_, statError := os.Stat(filepath.Join(source, name))
		isKept := method == RestoreByOverwrite || statError == nil && (method == RestoreByMirrorInPlace || entry.IsDir())
		if isKept || errors.Is(err, fs.ErrNotExist) { // The walk also enters a directory that it has just removed.
			return nil
		}
		return errors.Join(err, os.RemoveAll(filepath.Join(destination, name)))
	})
	writeError := fs.WalkDir(os.DirFS(source), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return errors.Join(err, os.MkdirAll(filepath.Join(destination, name), 0o750))
		}
		data, err := os.ReadFile(filepath.Join(source, name))
		return errors.Join(err, os.WriteFile(filepath.Join(destination, name), data, 0o600))
	})
	return errors.Join(removeError, writeError, os.RemoveAll(source))
}
