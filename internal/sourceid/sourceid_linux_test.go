package sourceid

import (
	"encoding/hex"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/milvale/sidelog/internal/testing/knownbug"
)

// These handles were recorded on x86-64, from an overlayfs over ext4. Each ends with the inode number recordedInode and a generation.
const (
	recordedInode     = 0xa4c501
	lowerHandle       = "00000000fb1d00010000000000000000000000000000000001c5a4009dc77c86"
	reusedLowerHandle = "00000000fb1d00010000000000000000000000000000000001c5a400a4e5776b"
	upperHandle       = "00000000fb1d04010000000000000000000000000000000001c5a400d081d4cb"
)

func hashTestEntry(t *testing.T, inode uint64, birthTimeUnixSeconds int64, hexHandle string) uint64 {
	handle, err := hex.DecodeString(hexHandle)
	require.NoError(t, err)
	return hashEntry(unix.Statx_t{Ino: inode, Btime: unix.StatxTimestamp{Sec: birthTimeUnixSeconds}}, handle)
}

func TestEntryFingerprintOutlastsCopyUp(t *testing.T) {
	original := hashTestEntry(t, recordedInode, 1, lowerHandle)
	require.Equal(t, original, hashTestEntry(t, recordedInode, 2, lowerHandle))
	require.NotEqual(t, original, hashTestEntry(t, recordedInode, 1, reusedLowerHandle))
}

func TestEntryFingerprintIgnoresOtherHandles(t *testing.T) {
	for _, handle := range []string{"", upperHandle, lowerHandle[:8]} {
		require.Equal(t, hashValues(uint64(recordedInode), int64(1e9)), hashTestEntry(t, recordedInode, 1, handle), handle)
	}
	// The copy of a hard link has another inode number.
	require.Equal(t, hashTestEntry(t, recordedInode+1, 1, ""), hashTestEntry(t, recordedInode+1, 1, lowerHandle))
}

func TestCopyUpWithoutHandle(t *testing.T) {
	var violation error
	if hashTestEntry(t, recordedInode, 1, "") != hashTestEntry(t, recordedInode, 2, "") {
		violation = errors.New("the copy-up has changed the entry fingerprint, so no import finds the file's record")
	}
	knownbug.ExpectFailure(t, "Before Linux 6.6, a saved file in a lower layer of overlayfs is saved again after a rename", violation)
}
