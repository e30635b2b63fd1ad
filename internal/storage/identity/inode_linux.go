package identity

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

func callStatx(path string, flags, mask int) (status unix.Statx_t, err error) {
	for err = unix.EINTR; err == unix.EINTR; { //nolint:errorlint // A system call returns a bare errno.
		err = unix.Statx(unix.AT_FDCWD, path, flags, mask, &status)
	}
	if err != nil {
		return status, &fs.PathError{Op: "statx", Path: path, Err: err}
	}
	return status, nil
}

// readFileID asks for no timestamp: after such a query, Linux updates the inode on the next write.
func readFileID(path string) (fileID, error) {
	status, err := callStatx(path, 0, unix.STATX_INO)
	return fileID{device: unix.Mkdev(status.Dev_major, status.Dev_minor), inode: status.Ino}, err
}

// readOrigin returns a path's inode number and birth time, or "" after an error.
func readOrigin(path string) string {
	status, err := callStatx(path, 0, unix.STATX_INO|unix.STATX_BTIME)
	if err != nil {
		return ""
	}
	return fmt.Sprintf("%d@%d.%09d", status.Ino, status.Btime.Sec, status.Btime.Nsec)
}

// readGeneration tells a reused inode number from the original on a file system
// without birth times. A file handle includes the inode's generation number.
func readGeneration(path string) string {
	if status, err := callStatx(path, 0, unix.STATX_BTIME); err != nil || status.Mask&unix.STATX_BTIME != 0 {
		return ""
	}
	handle, _, err := unix.NameToHandleAt(unix.AT_FDCWD, path, 0)
	if err != nil {
		return ""
	}
	return string(handle.Bytes())
}

func isLinkOrMountPoint(path, parent string) (bool, error) {
	status, err := callStatx(path, unix.AT_SYMLINK_NOFOLLOW, unix.STATX_TYPE)
	if err != nil {
		return false, err
	}
	parentID, err := readFileID(parent)
	return err == nil && (status.Mode&unix.S_IFMT == unix.S_IFLNK || status.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0 ||
		unix.Mkdev(status.Dev_major, status.Dev_minor) != parentID.device), err
}

// readMountID returns "" after an error, and where the kernel reuses mount IDs.
func readMountID(path string) string {
	bootID, bootErr := os.ReadFile("/proc/sys/kernel/random/boot_id")
	status, err := callStatx(path, 0, unix.STATX_MNT_ID_UNIQUE|unix.STATX_SUBVOL)
	if err != nil || bootErr != nil {
		return ""
	}
	volume := fmt.Sprintf("%s/%d:%d/%d", strings.TrimSpace(string(bootID)), status.Dev_major, status.Dev_minor, status.Subvol)
	// ext4, XFS and Btrfs have a directory in sysfs while they are mounted, whose inode number is not reused.
	// Unlike a mount ID, it stays the same for a container or a service that binds the volume at each start.
	device, _ := os.Readlink(fmt.Sprintf("/sys/dev/block/%d:%d", status.Dev_major, status.Dev_minor))
	_, device = filepath.Split(device)
	for driver, name := range map[string]string{"ext4": device, "xfs": device, "btrfs": readBtrfsUUID(path)} {
		if id, err := readFileID(filepath.Join("/sys/fs", driver, name)); err == nil && name != "" {
			return fmt.Sprintf("%s/%s-%d", volume, driver, id.inode)
		}
	}
	if status.Mask&unix.STATX_MNT_ID_UNIQUE == 0 {
		return ""
	}
	return fmt.Sprintf("%s/mount-%d", volume, status.Mnt_id)
}

// readBtrfsUUID returns "" on any other file system.
func readBtrfsUUID(path string) string {
	// These are BTRFS_IOC_FS_INFO and the layout of struct btrfs_ioctl_fs_info_args.
	const request, infoBytes, uuidOffset = 0x8400941f, 1024, 16
	directory, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer directory.Close()
	var info [infoBytes]byte
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, directory.Fd(), request, uintptr(unsafe.Pointer(&info))); errno != 0 {
		return ""
	}
	uuid := info[uuidOffset:]
	return fmt.Sprintf("%x-%x-%x-%x-%x", uuid[:4], uuid[4:6], uuid[6:8], uuid[8:10], uuid[10:16])
}
