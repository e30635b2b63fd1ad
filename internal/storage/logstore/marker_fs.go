package logstore

import (
	"errors"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// orderedMarkerFS makes Pebble's marker files safe on file systems that persist
// unsynced directory operations in any order.
//
// Pebble names its current MANIFEST in a marker file. On every Open it creates
// a MANIFEST, creates the new marker and unlinks the old one, and only then
// syncs the directory. A crash could keep the marker without its MANIFEST, or
// the unlink without the new marker; either makes the database unreadable. A
// directory sync on each side of the marker's creation orders the three steps.
type orderedMarkerFS struct{ vfs.FS }

func (fs orderedMarkerFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if !strings.HasPrefix(fs.PathBase(name), "marker.") {
		return fs.FS.Create(name, category)
	}
	directory, err := fs.OpenDir(fs.PathDir(name))
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	if err := directory.Sync(); err != nil {
		return nil, fmt.Errorf("sync directory before creating %s: %w", name, err)
	}
	marker, err := fs.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	if err := directory.Sync(); err != nil {
		return nil, errors.Join(fmt.Errorf("sync directory after creating %s: %w", name, err), marker.Close())
	}
	return marker, nil
}

func (fs orderedMarkerFS) Unwrap() vfs.FS { return fs.FS }
