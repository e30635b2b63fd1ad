//go:build !linux

package disk

import (
	"errors"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const corruptStructureErrno = syscall.EIO

// Other systems use buffered I/O, and the final sync does all write-back.

func callFcntlDirect(vfs.File, bool) error       { return errors.ErrUnsupported }
func callFallocate(vfs.File, int64, int64) error { return errors.ErrUnsupported }
func callFtruncate(vfs.File, int64) error        { return errors.ErrUnsupported }

// WriteBack does nothing.
func WriteBack(vfs.File, int64, int64) error { return nil }

func startWriteBack(vfs.File, int64, int64) {}

// ReadCached always fails, so the caller makes an ordinary read.
func ReadCached(vfs.File, []byte, int64) error { return errors.ErrUnsupported }

// DisableCopyOnWrite does nothing.
func DisableCopyOnWrite(vfs.File) {}
