package client

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// hasWriter reports whether the kernel knows of a process that has file open for writing: it then
// refuses a read lease. The result is false if the caller may not take one, as for another user's file.
func hasWriter(file *os.File) bool {
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	if err == nil {
		_, _ = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK) // Closing the file releases it too.
	}
	var fileSystem unix.Statfs_t
	if !errors.Is(err, unix.EAGAIN) || unix.Fstatfs(int(file.Fd()), &fileSystem) != nil {
		return false
	}
	// These also refuse a lease that their server has not delegated.
	switch uint32(fileSystem.Type) {
	case unix.NFS_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC:
		return false
	}
	return true
}

func getInode(info os.FileInfo) uint64 {
	if stat, isStat := info.Sys().(*syscall.Stat_t); isStat {
		return stat.Ino
	}
	return 0
}

// renameExclusively fails if newPath exists. With protected_hardlinks, link(2) would refuse another user's read-only file.
func renameExclusively(oldPath, newPath string) error {
	return os.NewSyscallError("renameat2", unix.Renameat2(unix.AT_FDCWD, oldPath, unix.AT_FDCWD, newPath, unix.RENAME_NOREPLACE))
}
