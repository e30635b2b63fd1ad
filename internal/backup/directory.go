// Package backup copies groups to a directory and back through the public client.
//
// A backup directory belongs to one cluster:
//
//	_generations/<number>.generation            the file of one run
//	_generations/<digest of a name>.lost        marks a group that a rollback has lost
//	_data/<group ID>/<digest>.records           up to 4 MiB of consecutive records
//	_data/<group ID>/<digest>.keys              consecutive key records
//	_data/<group ID>/<offset>-<digest>.payload  the bytes of one sideloaded record
//	_data/0/<random ID>.pack                    the .records and .keys files below 64 KiB of many groups
//	<group name>/                               format 1, which is only read
//
// No group name starts with "_", and no name becomes part of a new path. A data
// file is identified by its content, so generations share it and a second write
// can only repair it.
//
// The write order is the node's own. Data files are durable before a generation file
// refers to them (I1), and are removed only after the removal of every such
// generation file is durable (I2). A run that fails at any point therefore leaves the
// earlier generations whole, and at most unreferenced files.
package backup

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/backup/backuppb"
	"github.com/milvale/sidelog/internal/localfile"
	"github.com/milvale/sidelog/internal/localpath"
)

const (
	generationsDirectory = "_generations"
	dataDirectory        = "_data"
	// Save and Prune hold writeLockName. Restore and Verify share readLockName, which Prune holds alone.
	writeLockName = "write.lock"
	readLockName  = "read.lock"

	segmentSuffix = ".records"
	keyFileSuffix = ".keys"
)

// Directory is a backup directory.
type Directory struct {
	fs   vfs.FS
	path string
}

// NewDirectory returns the backup directory at path, which need not exist.
func NewDirectory(fs vfs.FS, path string) (*Directory, error) {
	if err := localfile.ValidatePath(path); err != nil {
		return nil, fmt.Errorf("invalid backup directory: %w", err)
	}
	return &Directory{fs: fs, path: localpath.CleanDirectory(path)}, nil
}

func (d *Directory) joinPath(elements ...string) string {
	return filepath.Join(d.path, filepath.Join(elements...))
}

func (d *Directory) getDataPath(groupID uint64) string {
	return d.joinPath(dataDirectory, strconv.FormatUint(groupID, 10))
}

// createLayout durably creates the directory, its parents and its subdirectories.
func (d *Directory) createLayout() error {
	for _, name := range []string{generationsDirectory, dataDirectory} {
		if err := d.fs.MkdirAll(d.joinPath(name), 0o700); err != nil {
			return err
		}
	}
	// Readers cannot create the lock file, because their copy of the directory may be read-only.
	file, err := d.fs.OpenReadWrite(d.joinPath(generationsDirectory, readLockName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	path, err := localpath.MakeAbsolute(d.path)
	if err := errors.Join(err, file.Close(), d.syncDirectory(d.path)); err != nil {
		return err
	}
	// An interrupted run may have created any ancestor. One that cannot be synced is not among them.
	for ; path != filepath.Dir(path); path = filepath.Dir(path) {
		err := d.syncDirectory(filepath.Dir(path))
		if err != nil && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.EINVAL) && !errors.Is(err, syscall.EROFS) {
			return err
		}
	}
	return nil
}

func (d *Directory) syncDirectory(path string) error { return localfile.SyncDirectoryFS(d.fs, path) }

func (d *Directory) lockExclusively(name string) (io.Closer, error) {
	return localfile.LockFile(d.joinPath(generationsDirectory, name))
}

// lockForReading keeps Prune away. Format 1 needs no lock, since Prune leaves it alone.
func (d *Directory) lockForReading() (io.Closer, error) {
	lock, err := localfile.LockFileShared(d.joinPath(generationsDirectory, readLockName))
	if errors.Is(err, fs.ErrNotExist) {
		return io.NopCloser(nil), nil
	}
	return lock, err
}

// listOptionalDirectory returns no names for a directory that does not exist.
func (d *Directory) listOptionalDirectory(path string) ([]string, error) {
	names, err := d.fs.List(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

func (d *Directory) readFile(path string) ([]byte, error) {
	file, err := d.fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	content := make([]byte, info.Size())
	if _, err := io.ReadFull(file, content); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return content, nil
}

func (d *Directory) writeFile(path string, content []byte) error {
	return localfile.WriteAtomicallyFS(d.fs, path, func(output io.Writer) error {
		_, err := output.Write(content)
		return err
	})
}

func formatDataFileName(digest []byte, suffix string) string {
	return fmt.Sprintf("%x%s", digest, suffix)
}

func (d *Directory) getDataFilePath(groupID uint64, digest []byte, suffix string) string {
	return filepath.Join(d.getDataPath(groupID), formatDataFileName(digest, suffix))
}

// prepareDataDirectory creates a group's directory, and removes the partial files of interrupted runs.
func (d *Directory) prepareDataDirectory(groupID uint64) error {
	path := d.getDataPath(groupID)
	if err := d.fs.MkdirAll(path, 0o700); err != nil {
		return err
	}
	names, err := d.fs.List(path)
	for _, name := range names {
		if strings.HasPrefix(name, localfile.PartialPrefix) {
			err = errors.Join(err, d.fs.Remove(filepath.Join(path, name)))
		}
	}
	return err
}

// readDataFile returns the checked content of a segment or key file of saved.
func (d *Directory) readDataFile(saved *backuppb.GroupCopy, digest []byte, suffix string) ([]byte, error) {
	if packed := findPackedFile(saved, digest); packed != nil {
		return d.readPackedFile(packed)
	}
	return d.readCheckedFile(d.getDataFilePath(saved.Status.GetGroupId(), digest, suffix), digest)
}

func (d *Directory) readCheckedFile(path string, digest []byte) ([]byte, error) {
	content, err := d.readFile(path)
	if err != nil {
		return nil, err
	}
	return content, compareDigests(path, api.ComputeDigest(content), digest)
}

// writeDataFile writes a segment or key file into a group's directory, unless that has an intact one.
func (d *Directory) writeDataFile(groupID uint64, digest []byte, suffix string, content []byte) error {
	path := d.getDataFilePath(groupID, digest, suffix)
	if _, err := d.readCheckedFile(path, digest); err == nil {
		return nil
	}
	return d.writeFile(path, content)
}

func compareDigests(path string, actual, expected []byte) error {
	if !bytes.Equal(actual, expected) {
		return fmt.Errorf("%s is damaged: its digest is %x, expected %x", path, actual, expected)
	}
	return nil
}
