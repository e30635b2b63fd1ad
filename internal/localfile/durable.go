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
	info, err := os.Stat(path)
	output, _ := os.Stdout.Stat() // A closed one is no file's.
	switch {
	case errors.Is(err, os.ErrNotExist):
	case err != nil:
		return err
	case !info.Mode().IsRegular():
		return fmt.Errorf("%s is not a regular file", path)
	case os.SameFile(info, output):
		return fmt.Errorf("%s is the standard output, which cannot be replaced", path)
	}
	if info, err := os.Lstat(path); err == nil && info.Mode()&os.ModeSymlink != 0 {
		if path, err = filepath.EvalSymlinks(path); err != nil {
			return err
		}
	}
	return writeDurably(vfs.Default, localpath.Clean(path), write)
}

func writeDurably(fs vfs.FS, path string, write func(io.Writer) error) error {
	if err := WriteAtomicallyFS(fs, path, write); err != nil {
		return err
	}
	return SyncDirectoryFS(fs, filepath.Dir(path))
}
