// Package localfile writes the files of client-side commands, such as backups
// and downloaded records. A node's own files go through vfs.FS instead.
package localfile

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
)

// PartialPrefix starts the name of a file that WriteAtomically has not finished.
const PartialPrefix = ".partial-"

// WriteAtomically replaces path with the output of write. After an error or a
// crash, path holds its former contents or the whole output. Call SyncDirectory
// to make the replacement itself durable.
func WriteAtomically(path string, write func(io.Writer) error) error {
	partialPath := filepath.Join(filepath.Dir(path), PartialPrefix+rand.Text())
	file, err := os.OpenFile(partialPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	if err = write(file); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = os.Rename(partialPath, path)
	}
	if err != nil {
		_ = os.Remove(partialPath)
		return fmt.Errorf("write %s: %w", path, err)
	}
	return nil
}

// SyncDirectory makes the entries of directory durable.
func SyncDirectory(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// LockDirectory takes an exclusive advisory lock on directory without waiting.
// Closing the result, or the end of the process, releases it.
func LockDirectory(directory string) (io.Closer, error) {
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		_ = file.Close()
		if errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, fmt.Errorf("directory %s is locked by another sidelog process", directory)
		}
		return nil, fmt.Errorf("lock directory %s: %w", directory, err)
	}
	return file, nil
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
