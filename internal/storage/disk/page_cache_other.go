//go:build !linux

package disk

import "github.com/cockroachdb/pebble/v2/vfs"

// DropPageCache does nothing.
func DropPageCache(vfs.FS, string) {}

// EvictPages does nothing.
func EvictPages(vfs.File, int64, int64) {}
