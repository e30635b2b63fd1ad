package disk

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// DropPageCache evicts a file's clean pages, and ignores errors. A file that will be overwritten needs it: its former
// large writes have left folios of up to 2 MiB, and the kernel dirties and charges a whole folio for each small write.
func DropPageCache(fs vfs.FS, path string) {
	if file, err := fs.Open(path); err == nil {
		_ = runSystemCall("fadvise", file, func(descriptor int) error { return unix.Fadvise(descriptor, 0, 0, unix.FADV_DONTNEED) })
		_ = file.Close() // Nothing was written.
	}
}
