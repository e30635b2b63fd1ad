package identity

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// listBackingDevices returns the names of the whole devices that store the file system of path. It fails
// for one that hides them, such as ZFS, NFS or overlayfs. A tmpfs is a device of its own, which no image includes.
func listBackingDevices(path string) ([]string, error) {
	var fileSystem unix.Statfs_t
	id, err := readFileID(path)
	if err := errors.Join(err, unix.Statfs(path, &fileSystem)); err != nil {
		return nil, err
	}
	number := fmt.Sprintf("%d:%d", unix.Major(id.device), unix.Minor(id.device))
	switch uint32(fileSystem.Type) {
	case unix.TMPFS_MAGIC:
		return []string{"tmpfs " + number}, nil
	case unix.BTRFS_SUPER_MAGIC: // Each subvolume has another st_dev, which is no block device.
		return listDevicesOfMembers(filepath.Join("/sys/fs/btrfs", readBtrfsUUID(path), "devices"))
	default:
		return listDevicesBelow(filepath.Join("/sys/dev/block", number))
	}
}

// listDevicesBelow takes the sysfs directory of a block device. It follows a partition to its disk,
// a loop device to its file, and a device of the device mapper or of a software RAID to its members.
func listDevicesBelow(device string) ([]string, error) {
	device, err := filepath.EvalSymlinks(device)
	if err != nil {
		return nil, err
	}
	if _, err := os.Stat(filepath.Join(device, "partition")); err == nil {
		return listDevicesBelow(filepath.Dir(device))
	}
	if file, err := os.ReadFile(filepath.Join(device, "loop", "backing_file")); err == nil {
		return listBackingDevices(strings.TrimSuffix(string(file), "\n"))
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	members, err := listDevicesOfMembers(filepath.Join(device, "slaves"))
	if len(members) == 0 {
		return []string{filepath.Base(device)}, err
	}
	return members, err
}

// listDevicesOfMembers takes a sysfs directory of links to block devices.
func listDevicesOfMembers(directory string) (names []string, err error) {
	members, err := os.ReadDir(directory)
	for _, member := range members {
		memberNames, memberErr := listDevicesBelow(filepath.Join(directory, member.Name()))
		names, err = append(names, memberNames...), errors.Join(err, memberErr)
	}
	return names, err
}
