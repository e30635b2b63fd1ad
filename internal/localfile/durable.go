package localfile

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/milvale/sidelog/internal/localpath"
)

// WriteDurably is WriteAtomically whose replacement survives a power loss. It follows a symbolic link, and refuses a file that is not regular.
func WriteDurably(path string, write func(io.Writer) error) error {
	// Stat also lets the kernel refuse a link that this user may not follow.
	target, err := os.Stat(path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	} else if err == nil && !target.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file", path)
	}
	if info, err := os.Lstat(path); err == nil && info.Mode()&os.ModeSymlink != 0 {
		if isOpenInProcess(target) {
			return fmt.Errorf("%s is a link to an open descriptor of this command, such as its output; name another file", path)
		}
		if path, err = filepath.EvalSymlinks(path); err != nil {
			return err
		}
	}
	return writeDurably(newReplacementFS(path), localpath.Clean(path), write)
}

// isOpenInProcess recognizes the target of /dev/stdout or /dev/fd/N, to which the caller may be appending.
func isOpenInProcess(file os.FileInfo) bool {
	paths, _ := filepath.Glob("/dev/fd/*") // The pattern is valid.
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil && os.SameFile(info, file) {
			return true
		}
	}
	return false
}

func writeDurably(fs vfs.FS, path string, write func(io.Writer) error) error {
	if err := WriteAtomicallyFS(fs, path, write); err != nil {
		return err
	}
	return SyncDirectoryFS(fs, filepath.Dir(path))
}
