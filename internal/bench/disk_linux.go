package bench

import (
	"os"

	"golang.org/x/sys/unix"
)

// prepareProbeFile preallocates file and enables direct I/O. On a file system
// that refuses either, the probe measures plain writes.
func prepareProbeFile(file *os.File) {
	_ = unix.Fallocate(int(file.Fd()), 0, 0, probeFileBytes)
	_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
}
