package localfile

import (
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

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
