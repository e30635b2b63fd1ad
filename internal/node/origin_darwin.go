package node

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// readOrigin returns a path's inode number and birth time, or "" for a file system without them.
func readOrigin(path string) string {
	var status unix.Stat_t
	if unix.Stat(path, &status) != nil {
		return ""
	}
	return fmt.Sprintf("%d@%d.%09d", status.Ino, status.Btim.Sec, status.Btim.Nsec)
}
