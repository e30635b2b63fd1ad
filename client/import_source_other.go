//go:build !linux

package client

import "os"

// hasWriter is false because only Linux has leases.
func hasWriter(*os.File) bool { return false }

func getInode(os.FileInfo) uint64 { return 0 }

// identifyInode returns only the modification time.
func identifyInode(path string) (inode uint64, timeUnixNs int64, err error) {
	info, err := os.Stat(path)
	if err != nil {
		return 0, 0, err
	}
	return 0, info.ModTime().UnixNano(), nil
}
