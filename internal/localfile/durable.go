package localfile

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"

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

// replacementFS creates files with the permissions, and where permitted the owner and group, of the file that they replace.
type replacementFS struct {
	vfs.FS
	mode            os.FileMode
	userID, groupID int
}

// newReplacementFS returns vfs.Default unless path is a regular file.
func newReplacementFS(path string) vfs.FS {
	info, err := os.Lstat(path)
	if err != nil || !info.Mode().IsRegular() {
		return vfs.Default
	}
	stat := info.Sys().(*syscall.Stat_t)
	// In a directory such as /tmp, another user may have created path to get access to the output.
	if parent, err := os.Stat(filepath.Dir(path)); int(stat.Uid) != os.Geteuid() && (err != nil || parent.Mode()&os.ModeSticky != 0) {
		return vfs.Default
	}
	return replacementFS{vfs.Default, info.Mode().Perm(), int(stat.Uid), int(stat.Gid)}
}

func (r replacementFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	created, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	defer created.Close()
	// Chmod and Chown fail without the privilege, or on a file system that lacks them. The file then keeps what it was created with.
	_ = created.Chmod(0o600) // The umask may deny the second open.
	file, err := r.OpenReadWrite(path, category)
	if err != nil {
		_ = os.Remove(path)
		return nil, err
	}
	mode := r.mode
	if created.Chown(-1, r.groupID) != nil {
		mode = mode&^0o070 | mode&0o007<<3 // Another group gets the permissions of other users.
	}
	_ = created.Chmod(mode)
	_ = created.Chown(r.userID, -1)
	return file, nil
}
