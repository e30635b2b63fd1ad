package identity

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"
)

func readStatus(stat func(string) (fs.FileInfo, error), path string) (*syscall.Stat_t, error) {
	info, err := stat(path)
	if err != nil {
		return &syscall.Stat_t{}, err
	}
	return info.Sys().(*syscall.Stat_t), nil
}

func readFileID(path string) (fileID, error) {
	status, err := readStatus(os.Stat, path)
	return fileID{device: uint64(status.Dev), inode: status.Ino}, err
}

// readOrigin returns a path's inode number and birth time, or "" after an error.
func readOrigin(path string) string {
	status, err := readStatus(os.Stat, path)
	if err != nil {
		return ""
	}
	return fmt.Sprintf("%d@%d.%09d", status.Ino, status.Birthtimespec.Sec, status.Birthtimespec.Nsec)
}

// readGeneration is not needed, since APFS never reuses an inode number.
func readGeneration(string) string { return "" }

func isLinkOrMountPoint(path, parent string) (bool, error) {
	status, err := readStatus(os.Lstat, path)
	if err != nil {
		return false, err
	}
	parentID, err := readFileID(parent)
	return err == nil && (status.Mode&syscall.S_IFMT == syscall.S_IFLNK || uint64(status.Dev) != parentID.device), err
}

// readMountID returns "" after an error. macOS has no unique mount ID, so a volume that gets its former device again keeps its ID.
func readMountID(path string) string {
	bootID, bootErr := syscall.Sysctl("kern.bootsessionuuid")
	id, err := readFileID(path)
	if err != nil || bootErr != nil {
		return ""
	}
	return fmt.Sprintf("%s/%d", bootID, id.device)
}

// listBackingDevices always fails, because the volumes of one APFS container have different device numbers.
func listBackingDevices(string) ([]string, error) { return nil, errors.ErrUnsupported }
