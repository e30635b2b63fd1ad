package localfile

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// A child process holds a duplicate of every descriptor between its fork and its exec.
func TestCloseReleasesALockWhoseDescriptorWasDuplicated(t *testing.T) {
	path := filepath.Join(t.TempDir(), "lock")
	lock, err := LockFile(path)
	require.NoError(t, err)
	duplicate, err := syscall.Dup(int(lock.(interface{ Fd() uintptr }).Fd()))
	require.NoError(t, err)
	defer syscall.Close(duplicate)
	_, err = LockFile(path)
	require.ErrorContains(t, err, "is locked by another sidelog process")

	require.NoError(t, lock.Close())
	lock, err = LockFile(path)
	require.NoError(t, err)
	require.NoError(t, lock.Close())
}
