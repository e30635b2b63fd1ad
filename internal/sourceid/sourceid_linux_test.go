package sourceid

import (
	"errors"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/milvale/sidelog/internal/testing/knownbug"
)

// A rename on overlayfs copies a lower layer's file up. That keeps its inode number, size and modification time, and sets its birth and change times.
func TestFingerprintAfterCopyUp(t *testing.T) {
	creationTime, renameTime := unix.StatxTimestamp{Sec: 1, Nsec: 1}, unix.StatxTimestamp{Sec: 2, Nsec: 1}
	lower := unix.Statx_t{Mask: unix.STATX_BTIME, Ino: 7, Nlink: 1, Size: 1, Btime: creationTime, Ctime: creationTime, Mtime: creationTime}
	upper := lower
	upper.Btime, upper.Ctime = renameTime, renameTime
	var violation error
	if makeFile(lower, lower).EntryFingerprint != makeFile(upper, upper).EntryFingerprint {
		violation = errors.New("the copy-up has changed the entry fingerprint, so no import finds the file's record")
	}
	knownbug.ExpectFailure(t, "A saved file in a lower layer of overlayfs is saved again after a rename", violation)
}
