package disk

import (
	"errors"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// corruptStructureErrno is the error of ext4, XFS and Btrfs for invalid metadata.
const corruptStructureErrno = unix.EUCLEAN

// runSystemCall returns errors.ErrUnsupported for a file without a descriptor.
func runSystemCall(name string, file vfs.File, call func(descriptor int) error) error {
	if file.Fd() == vfs.InvalidFd {
		return errors.ErrUnsupported
	}
	for {
		if err := call(int(file.Fd())); !errors.Is(err, unix.EINTR) {
			return os.NewSyscallError(name, err)
		}
	}
}

func callFcntlDirect(file vfs.File, enabled bool) error {
	flags := 0
	if enabled {
		flags = unix.O_DIRECT
	}
	return runSystemCall("fcntl", file, func(descriptor int) error {
		_, err := unix.FcntlInt(uintptr(descriptor), unix.F_SETFL, flags)
		return err
	})
}

// callFallocate also sets the file's size, because ext4 serializes direct
// writes that extend a file.
func callFallocate(file vfs.File, fromBytes, sizeBytes int64) error {
	return runSystemCall("fallocate", file, func(descriptor int) error { return unix.Fallocate(descriptor, 0, fromBytes, sizeBytes-fromBytes) })
}

func callFtruncate(file vfs.File, sizeBytes int64) error {
	return runSystemCall("ftruncate", file, func(descriptor int) error { return unix.Ftruncate(descriptor, sizeBytes) })
}

// WriteBack sends dirty pages to the device and waits. It gives no durability,
// but it consumes a write error, so the caller must not ignore one.
func WriteBack(file vfs.File, offset, lengthBytes int64) error {
	err := runSystemCall("sync_file_range", file, func(descriptor int) error {
		return unix.SyncFileRange(descriptor, offset, lengthBytes, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	})
	if errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}

// startWriteBack sends dirty pages to the device. It does not wait, so it leaves a write error to the next sync.
func startWriteBack(file vfs.File, offset, lengthBytes int64) {
	_ = runSystemCall("sync_file_range", file, func(descriptor int) error {
		return unix.SyncFileRange(descriptor, offset, lengthBytes, unix.SYNC_FILE_RANGE_WRITE)
	})
}

// ReadCached fills buffer from the page cache, or fails without waiting for the device.
func ReadCached(file vfs.File, buffer []byte, offset int64) error {
	return runSystemCall("preadv2", file, func(descriptor int) error {
		readCount, err := unix.Preadv2(descriptor, [][]byte{buffer}, offset, unix.RWF_NOWAIT)
		if err == nil && readCount < len(buffer) {
			return io.ErrUnexpectedEOF
		}
		return err
	})
}

// DisableCopyOnWrite makes Btrfs overwrite the blocks of a file that is still empty. Other file systems refuse or ignore it.
func DisableCopyOnWrite(file vfs.File) {
	const noCopyOnWriteFlag = 0x00800000 // FS_NOCOW_FL
	_ = runSystemCall("ioctl", file, func(descriptor int) error {
		flags, err := unix.IoctlGetUint32(descriptor, unix.FS_IOC_GETFLAGS)
		if err != nil {
			return err
		}
		return unix.IoctlSetPointerInt(descriptor, unix.FS_IOC_SETFLAGS, int(flags|noCopyOnWriteFlag))
	})
}
