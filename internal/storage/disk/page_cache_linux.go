package disk

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// DropPageCache evicts a file's clean pages, and ignores errors. A file that will be overwritten needs it: its former
// large writes have left folios of up to 2 MiB, and the kernel dirties and charges a whole folio for each small write.
func DropPageCache(fs vfs.FS, path string) {
	if file, err := fs.Open(path); err == nil {
		EvictPages(file, 0, 0)
		_ = file.Close() // Nothing was written.
	}
}

// EvictPages is DropPageCache for a range of an open file. A lengthBytes of 0 extends to its end.
func EvictPages(file vfs.File, offset, lengthBytes int64) {
	_ = runSystemCall("fadvise", file, func(descriptor int) error { return unix.Fadvise(descriptor, offset, lengthBytes, unix.FADV_DONTNEED) })
}
