package node

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// readOrigin returns a path's inode number and birth time, or "" for a file system without them.
func readOrigin(path string) string {
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &status) != nil {
		return ""
	}
	return fmt.Sprintf("%d@%d.%09d", status.Ino, status.Btime.Sec, status.Btime.Nsec)
}
