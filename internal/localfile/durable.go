package localfile

import (
	"io"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/milvale/sidelog/internal/localpath"
)

// WriteDurably is WriteAtomically whose replacement survives a power loss.
func WriteDurably(path string, write func(io.Writer) error) error {
	return writeDurably(vfs.Default, localpath.Clean(path), write)
}

func writeDurably(fs vfs.FS, path string, write func(io.Writer) error) error {
	if err := WriteAtomicallyFS(fs, path, write); err != nil {
		return err
	}
	return SyncDirectoryFS(fs, filepath.Dir(path))
}
