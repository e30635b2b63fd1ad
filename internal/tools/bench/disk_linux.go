package bench

import (
	"os"

	"golang.org/x/sys/unix"
)

// enableDirectIO preallocates file and enables direct I/O. On a file system
// that refuses either, the probe measures plain writes.
func enableDirectIO(file *os.File) {
	_ = unix.Fallocate(int(file.Fd()), 0, 0, probeFileBytes)
	_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
}

// requestHugePages lets a direct write reach the disk as one contiguous segment.
func requestHugePages(buffer []byte) { _ = unix.Madvise(buffer, unix.MADV_HUGEPAGE) }
