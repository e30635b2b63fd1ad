//go:build !linux

package client

import "os"

// hasWriter is false because only Linux has leases.
func hasWriter(*os.File) bool { return false }

func getInode(os.FileInfo) uint64 { return 0 }

// renameExclusively fails if newPath exists. The caller removes oldPath.
func renameExclusively(oldPath, newPath string) error { return os.Link(oldPath, newPath) }
