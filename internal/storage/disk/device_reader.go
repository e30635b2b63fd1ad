package disk

import (
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// deviceReadBytes bounds one direct read.
	deviceReadBytes = 256 << 10
	// maxFolioBytes is the alignment of an eviction, since the kernel keeps a folio that is only partly in the range.
	maxFolioBytes = 2 << 20
)

var deviceBuffers = sync.Pool{New: func() any { return new([deviceReadBytes + BlockBytes]byte) }}

// deviceReader is a file whose ReadAt uses O_DIRECT, and needs no alignment.
type deviceReader struct {
	vfs.File
	// isCached means that the file system has refused O_DIRECT.
	isCached atomic.Bool
}

// BypassPageCache makes ReadAt of a read-only file return what the device holds, since an intact
// cached page would hide damage there (I13). If O_DIRECT is refused, each read evicts its pages first.
func BypassPageCache(file vfs.File) vfs.File {
	reader := &deviceReader{File: file}
	reader.isCached.Store(SetDirectIO(file, true) != nil)
	return reader
}

// Prefetch would only fill the page cache.
func (*deviceReader) Prefetch(_, _ int64) error { return nil }

func (r *deviceReader) ReadAt(data []byte, offset int64) (count int, _ error) {
	if r.isCached.Load() {
		EvictPages(r.File, offset&^(maxFolioBytes-1), (offset%maxFolioBytes+int64(len(data)))&^(maxFolioBytes-1)+maxFolioBytes)
		return r.File.ReadAt(data, offset)
	}
	buffer := deviceBuffers.Get().(*[deviceReadBytes + BlockBytes]byte)
	defer deviceBuffers.Put(buffer)
	aligned := buffer[-uintptr(unsafe.Pointer(buffer))%BlockBytes:]
	for count < len(data) {
		position := offset + int64(count)
		skippedBytes := position % BlockBytes
		neededBytes := min(skippedBytes+int64(len(data)-count), deviceReadBytes)
		blocks := aligned[:RoundUpToBlock(neededBytes)]
		readCount, err := r.File.ReadAt(blocks, position-skippedBytes)
		// A file system may accept the flag and refuse the transfer.
		if readCount == 0 && errors.Is(err, syscall.EINVAL) {
			_ = SetDirectIO(r.File, false) // If it fails, so does the read.
			r.isCached.Store(true)
			return r.ReadAt(data, offset)
		}
		count += copy(data[count:], blocks[skippedBytes:max(skippedBytes, int64(readCount))])
		if int64(readCount) < neededBytes {
			return count, err
		}
	}
	return count, nil
}
