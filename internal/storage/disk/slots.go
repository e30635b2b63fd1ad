package disk

import "github.com/cockroachdb/pebble/v2/vfs"

// SlotCategory is that of a file of package slotfile, which is overwritten in place and never kept in the overlay.
const SlotCategory vfs.DiskWriteCategory = "slots"

func (m *mainStoreFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	open := func() (vfs.File, error) { return m.FS.OpenReadWrite(name, category, options...) }
	if category != SlotCategory && category != SegmentCategory {
		return open()
	}
	return m.openFile(category, open)
}

// WriteAt waits for space like Write. On a file system that copies on write, an overwrite needs it too.
func (f *mainStoreFile) WriteAt(data []byte, offset int64) (writtenCount int, err error) {
	err = f.fs.retryWhileFull(f.category, func() error {
		count, err := f.File.WriteAt(data[writtenCount:], offset+int64(writtenCount))
		writtenCount += count
		return err
	})
	return writtenCount, err
}
