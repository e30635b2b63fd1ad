package sourceid

import (
	"bytes"
	"encoding/binary"

	"golang.org/x/sys/unix"
)

// IdentifyFile includes the change time in the version, because no program can set that back.
func IdentifyFile(path string) (File, error) {
	entry, err := statFile(path, unix.AT_SYMLINK_NOFOLLOW)
	target := entry
	if err == nil && entry.Mode&unix.S_IFMT == unix.S_IFLNK {
		target, err = statFile(path, 0)
	}
	if err != nil {
		return File{}, err
	}
	return File{
		Fingerprint: hashValues(target.Ino, getUnixNs(target.Btime)), EntryFingerprint: hashEntry(entry, readOverlayHandle(path)),
		HasHardLinks: entry.Nlink > 1, Version: hashValues(target.Ino, target.Size, getUnixNs(target.Mtime), getUnixNs(target.Ctime)),
		hasBirthTime: target.Mask&unix.STATX_BTIME != 0, hasPreciseChangeTime: target.Ctime.Nsec != 0,
	}, nil
}

// The layout of a file handle of overlayfs is that of struct ovl_fh in Linux. It ends with the handle of one layer's file.
const (
	overlayHandleType  = 0xf8
	overlayFlagsIndex  = 6
	overlayHeaderBytes = 24
	overlayUpperFlag   = 1 << 2
)

// readOverlayHandle does not follow a symbolic link. It returns nil unless path is on an overlayfs that reports handles, as it does from Linux 6.6 on.
func readOverlayHandle(path string) []byte {
	handle, _, err := unix.NameToHandleAt(unix.AT_FDCWD, path, unix.AT_HANDLE_FID)
	if err != nil || handle.Type() != overlayHandleType {
		return nil
	}
	return handle.Bytes()
}

// hashEntry replaces the birth time, which a copy-up changes, by overlayHandle if that is the handle of a lower layer's file.
// It must contain the inode number: a copy-up that changes the number, as for a hard link, keeps the handle only while the inode is cached.
func hashEntry(entry unix.Statx_t, overlayHandle []byte) uint64 {
	if len(overlayHandle) > overlayHeaderBytes && overlayHandle[overlayFlagsIndex]&overlayUpperFlag == 0 &&
		bytes.Contains(overlayHandle[overlayHeaderBytes:], binary.NativeEndian.AppendUint32(nil, uint32(entry.Ino))) {
		return hashValues(entry.Ino, overlayHandle)
	}
	return hashValues(entry.Ino, getUnixNs(entry.Btime))
}

// statFile substitutes the modification time for a missing birth time.
func statFile(path string, flags int) (stat unix.Statx_t, err error) {
	err = unix.Statx(unix.AT_FDCWD, path, flags, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &stat)
	if stat.Mask&unix.STATX_BTIME == 0 {
		stat.Btime = stat.Mtime
	}
	return stat, err
}

func getUnixNs(timestamp unix.StatxTimestamp) int64 { return timestamp.Sec*1e9 + int64(timestamp.Nsec) }
