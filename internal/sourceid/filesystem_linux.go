package sourceid

import (
	"path/filepath"
	"unsafe"

	"golang.org/x/sys/unix"
)

// IdentifyFileSystem does not follow a symbolic link at the end of path. It returns the zero value after an error.
func IdentifyFileSystem(path string) FileSystem {
	directory, _ := filepath.Split(path)
	directory += "."
	var entry, parent unix.Stat_t
	if unix.Lstat(path, &entry) != nil || unix.Stat(directory, &parent) != nil {
		return FileSystem{}
	}
	if entry.Mode&unix.S_IFMT != unix.S_IFREG && entry.Mode&unix.S_IFMT != unix.S_IFDIR {
		path = directory
	}
	var stat unix.Statfs_t
	if unix.Statfs(path, &stat) != nil {
		return FileSystem{}
	}
	kind := uint32(stat.Type)
	result := FileSystem{ID: hashValues(kind, stat.Fsid.Val), device: entry.Dev, directoryDevice: parent.Dev}
	switch kind {
	case unix.EXT4_SUPER_MAGIC, unix.TMPFS_MAGIC:
		result.isIndependent = true
	case unix.XFS_SUPER_MAGIC:
		// The f_fsid of XFS is the device number, which a reboot can change.
		uuid := readXFSUUID(path)
		if uuid == nil && entry.Dev == parent.Dev {
			uuid = readXFSUUIDOfAncestor(directory, parent)
		}
		if uuid != nil {
			result.ID, result.isIndependent = hashValues(kind, uuid), true
		}
	}
	return result
}

// These describe XFS_IOC_FSGEOMETRY_V1 and its struct xfs_fsop_geom_v1. The request needs no privileges.
const (
	xfsGeometryRequest = 0x80705864
	xfsGeometryBytes   = 112
	xfsUUIDIndex       = 64
	xfsUUIDBytes       = 16
)

// readXFSUUID returns nil after an error.
func readXFSUUID(path string) []byte {
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	defer unix.Close(descriptor)
	var geometry [xfsGeometryBytes]byte
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(descriptor), xfsGeometryRequest, uintptr(unsafe.Pointer(&geometry))); errno != 0 {
		return nil
	}
	return geometry[xfsUUIDIndex:][:xfsUUIDBytes]
}

// readXFSUUIDOfAncestor tries directory, whose status is stat, and its ancestors on that device, so that the
// ID does not depend on which of them the user can read. It returns nil if all of them fail.
func readXFSUUIDOfAncestor(directory string, stat unix.Stat_t) []byte {
	if uuid := readXFSUUID(directory); uuid != nil {
		return uuid
	}
	directory += "/.."
	var parent unix.Stat_t
	if unix.Stat(directory, &parent) != nil || parent.Dev != stat.Dev || parent.Ino == stat.Ino {
		return nil
	}
	return readXFSUUIDOfAncestor(directory, parent)
}
