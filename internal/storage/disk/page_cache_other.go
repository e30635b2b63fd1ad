//go:build !linux

package disk

import "github.com/cockroachdb/pebble/v2/vfs"

// DropPageCache does nothing.
func DropPageCache(vfs.FS, string) {}
