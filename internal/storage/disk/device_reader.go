package disk

import (
	"errors"
	"sync"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// deviceReadBytes bounds one direct read.
const deviceReadBytes = 256 << 10

var deviceBuffers = sync.Pool{New: func() any { return new([deviceReadBytes + BlockBytes]byte) }}

// deviceReader is a file with O_DIRECT whose ReadAt needs no alignment.
type deviceReader struct{ vfs.File }

// BypassPageCache makes ReadAt of a read-only file return what the device holds, since an intact
// cached page would hide damage there (I13). It has no effect on a file system without O_DIRECT.
func BypassPageCache(file vfs.File) vfs.File {
	if SetDirectIO(file, true) != nil {
		return file
	}
	return deviceReader{file}
}

// Prefetch would only fill the page cache.
func (deviceReader) Prefetch(_, _ int64) error { return nil }

func (r deviceReader) ReadAt(data []byte, offset int64) (count int, _ error) {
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
		if readCount == 0 && errors.Is(err, syscall.EINVAL) && SetDirectIO(r.File, false) == nil {
			readCount, err = r.File.ReadAt(blocks, position-skippedBytes)
		}
		count += copy(data[count:], blocks[skippedBytes:max(skippedBytes, int64(readCount))])
		if int64(readCount) < neededBytes {
			return count, err
		}
	}
	return count, nil
}
