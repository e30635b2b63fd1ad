// Package localfile writes the files of client-side commands, such as backups
// and downloaded records. A node uses only SyncDirectoryFS, with its own vfs.FS.
package localfile

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// PartialPrefix starts the name of a file that WriteAtomically has not finished.
const PartialPrefix = ".partial-"

// WriteAtomically replaces path with the output of write. After an error or a
// crash, path holds its former contents or the whole output. Call SyncDirectory
// to make the replacement itself durable. A replaced file keeps its permissions.
func WriteAtomically(path string, write func(io.Writer) error) error {
	return WriteAtomicallyFS(newReplacementFS(path), path, write)
}

// WriteAtomicallyFS is WriteAtomically on fs.
func WriteAtomicallyFS(fs vfs.FS, path string, write func(io.Writer) error) error {
	partialPath := filepath.Join(filepath.Dir(path), PartialPrefix+rand.Text())
	file, err := fs.Create(partialPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	if err = write(file); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = fs.Rename(partialPath, path)
	}
	if err != nil {
		_ = fs.Remove(partialPath)
		return fmt.Errorf("write %s: %w", path, err)
	}
	return nil
}

// SyncDirectory makes the entries of directory durable.
func SyncDirectory(directory string) error { return SyncDirectoryFS(vfs.Default, directory) }

// SyncDirectoryFS is SyncDirectory on fs.
func SyncDirectoryFS(fs vfs.FS, directory string) error {
	file, err := fs.OpenDir(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// LockDirectory takes an exclusive advisory lock on directory without waiting.
// Closing the result, or the end of the process, releases it.
func LockDirectory(directory string) (io.Closer, error) {
	return lockPath(directory, os.O_RDONLY, syscall.LOCK_EX)
}

// LockFile is LockDirectory for a file, which it creates. Unlike a directory's
// lock, a file's also excludes the other clients of a network file system.
func LockFile(path string) (io.Closer, error) {
	return lockPath(path, os.O_RDWR|os.O_CREATE, syscall.LOCK_EX)
}

// LockFileShared excludes only LockFile. The file must exist, and may be read-only.
func LockFileShared(path string) (io.Closer, error) {
	return lockPath(path, os.O_RDONLY, syscall.LOCK_SH)
}

func lockPath(path string, openFlags, lockMode int) (io.Closer, error) {
	file, err := os.OpenFile(path, openFlags, 0o666)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), lockMode|syscall.LOCK_NB); err != nil {
		_ = file.Close()
		if errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, fmt.Errorf("%s is locked by another sidelog process", path)
		}
		return nil, fmt.Errorf("lock %s: %w", path, err)
	}
	return lockedFile{file}, nil
}

type lockedFile struct{ *os.File }

// Close unlocks explicitly, because a child process shares the lock between its fork and its exec.
func (f lockedFile) Close() error {
	return errors.Join(syscall.Flock(int(f.Fd()), syscall.LOCK_UN), f.File.Close())
}

// remotePathPattern matches s3://bucket/key, file:/path and host:/path.
var remotePathPattern = regexp.MustCompile(`^[^/]+:/`)

// ValidatePath refuses a URL, which the file system would take for a relative path.
func ValidatePath(path string) error {
	if path == "" {
		return errors.New("the path is empty, expected a local path")
	}
	if remotePathPattern.MatchString(path) {
		return fmt.Errorf("%q is a URL or a remote path, expected a local path; mount the storage, or write ./%s if it is local", path, path)
	}
	return nil
}

// CreateTemporaryDirectory is os.MkdirTemp that also creates a missing parent.
func CreateTemporaryDirectory(parent, pattern string) (string, error) {
	if parent != "" {
		if err := os.MkdirAll(parent, 0o750); err != nil {
			return "", err
		}
	}
	return os.MkdirTemp(parent, pattern)
}
