package logstore

import (
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/milvale/sidelog/internal/localfile"
)

const (
	manifestPrefix = "MANIFEST-"
	// manifestLengthPrefix starts the name of an empty file, which continues with a MANIFEST's name, a dot and its synced length.
	manifestLengthPrefix = "length."
)

// manifestLengthFS records the synced length of each MANIFEST before Pebble acts on an edit, so that a start can tell
// a lost edit from a torn one (I7). A name needs no block, and changes atomically.
type manifestLengthFS struct {
	vfs.FS
	// isEnabled is false before format 4. The next sync then records the whole length of an open MANIFEST.
	isEnabled func() bool
}

func (m manifestLengthFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if !strings.HasPrefix(m.PathBase(path), manifestPrefix) {
		return m.FS.Create(path, category)
	}
	if err := m.removeObsoleteLengths(path); err != nil {
		return nil, err
	}
	file, err := m.FS.Create(path, category)
	if err != nil {
		return nil, err
	}
	return &manifestLengthFile{File: file, fs: m, path: path}, nil
}

// removeObsoleteLengths removes the lengths of missing MANIFESTs, and those of the one at newPath.
func (m manifestLengthFS) removeObsoleteLengths(newPath string) error {
	directory := m.PathDir(newPath)
	names, err := m.List(directory)
	for _, name := range names {
		if manifestName, _, isValid := parseManifestLength(name); isValid {
			if _, statErr := m.Stat(m.PathJoin(directory, manifestName)); errors.Is(statErr, fs.ErrNotExist) || manifestName == m.PathBase(newPath) {
				err = errors.Join(err, m.Remove(m.PathJoin(directory, name)))
			}
		}
	}
	return err
}

func (m manifestLengthFS) Unwrap() vfs.FS { return m.FS }

func parseManifestLength(name string) (manifestName string, lengthBytes int64, isValid bool) {
	rest, hasPrefix := strings.CutPrefix(name, manifestLengthPrefix)
	manifestName, digits, _ := strings.Cut(rest, ".")
	lengthBytes, err := strconv.ParseInt(digits, 10, 64)
	return manifestName, lengthBytes, hasPrefix && err == nil
}

// findManifestLength returns the synced length of the MANIFEST at path, or 0 if its last edit precedes format 4.
func findManifestLength(fs vfs.FS, path string) (syncedBytes int64, err error) {
	names, err := fs.List(fs.PathDir(path))
	for _, name := range names {
		if manifestName, lengthBytes, isValid := parseManifestLength(name); isValid && manifestName == fs.PathBase(path) {
			syncedBytes = max(syncedBytes, lengthBytes)
		}
	}
	return syncedBytes, err
}

type manifestLengthFile struct {
	vfs.File
	fs   manifestLengthFS
	path string
	// syncedBytes is in the name of the length file, which does not exist while it is 0.
	writtenBytes, syncedBytes int64
}

func (f *manifestLengthFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	f.writtenBytes += int64(count)
	return count, err
}

func (f *manifestLengthFile) Sync() error {
	if err := f.File.Sync(); err != nil || f.writtenBytes == f.syncedBytes || !f.fs.isEnabled() {
		return err
	}
	if err := f.saveLength(); err != nil {
		return fmt.Errorf("record the length of %s: %w", f.path, err)
	}
	f.syncedBytes = f.writtenBytes
	return localfile.SyncDirectoryFS(f.fs, f.fs.PathDir(f.path))
}

func (f *manifestLengthFile) saveLength() error {
	if f.syncedBytes > 0 {
		return f.fs.Rename(f.makeLengthPath(f.syncedBytes), f.makeLengthPath(f.writtenBytes))
	}
	file, err := f.fs.Create(f.makeLengthPath(f.writtenBytes), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return file.Close()
}

func (f *manifestLengthFile) makeLengthPath(lengthBytes int64) string {
	return f.fs.PathJoin(f.fs.PathDir(f.path), fmt.Sprintf("%s%s.%d", manifestLengthPrefix, f.fs.PathBase(f.path), lengthBytes))
}
