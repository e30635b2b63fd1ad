package disk

import (
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// walExtensionBytes is how far a WAL is filled with zeros beyond its last record.
	walExtensionBytes = 256 << 10
	// zeroWriteBytes is one page. A larger write creates a large folio, which every later record dirties as a whole.
	zeroWriteBytes = 4 << 10
	// walBlockBytes is the largest write of Pebble's log writer.
	walBlockBytes = 32 << 10
	// The device writes each walStepBytes of a large write while the next are copied to the page cache.
	walStepBytes = 512 << 10
)

// walFile extends a WAL in steps, so that most syncs only overwrite. A sync that
// changes a file's size also commits the file system's journal, which doubles its
// latency. Pebble treats the zeros like the stale tail of a recycled WAL.
type walFile struct {
	vfs.File
	offsetBytes, sizeBytes int64
	// hasRoom is false when another file may need the last free blocks.
	hasRoom func() bool
}

// wrapWAL returns any other file than a WAL unchanged.
func wrapWAL(file vfs.File, category vfs.DiskWriteCategory, hasRoom func() bool) vfs.File {
	if !isWALCategory(category) {
		return file
	}
	info, err := file.Stat()
	if err != nil {
		return file
	}
	return &walFile{File: file, sizeBytes: info.Size(), hasRoom: hasRoom}
}

func (f *walFile) Write(data []byte) (count int, err error) {
	for step := range slices.Chunk(data, walStepBytes) {
		if count > 0 {
			startWriteBack(f.File, f.offsetBytes-walStepBytes, walStepBytes)
		}
		stepCount, err := f.File.Write(step)
		if count, f.offsetBytes = count+stepCount, f.offsetBytes+int64(stepCount); err != nil {
			return count, err
		}
	}
	// Syncs of whole blocks gain too little to write their bytes twice.
	if f.offsetBytes > f.sizeBytes && count < walBlockBytes/2 && f.hasRoom() {
		f.extend()
	}
	return count, nil
}

// extend ignores a failed write: no record is affected, and a lasting cause fails the next Write or sync.
func (f *walFile) extend() {
	zeros := make([]byte, zeroWriteBytes)
	for f.sizeBytes = f.offsetBytes; f.sizeBytes < f.offsetBytes+walExtensionBytes; {
		count, err := f.WriteAt(zeros[f.sizeBytes%zeroWriteBytes:], f.sizeBytes)
		if f.sizeBytes += int64(count); err != nil {
			return
		}
	}
}
