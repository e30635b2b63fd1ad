package sidestore

import (
	"io/fs"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// unreadableFS fails each Open of a file with errno, unless that is 0.
type unreadableFS struct {
	vfs.FS
	errno syscall.Errno
}

func (u *unreadableFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if u.errno != 0 {
		return nil, &fs.PathError{Op: "open", Path: name, Err: u.errno}
	}
	return u.FS.Open(name, options...)
}

func (u *unreadableFS) Unwrap() vfs.FS { return u.FS }

func TestOnlyErrorsAboutTheFileCountAsDamage(t *testing.T) {
	for errno, expectedCount := range map[syscall.Errno]int{
		syscall.EIO: 1, syscall.ENODATA: 1, syscall.EILSEQ: 1, syscall.EBADMSG: 1, syscall.EUCLEAN: 1, syscall.EMFILE: 0, syscall.ENOMEM: 0,
	} {
		synctest.Test(t, func(t *testing.T) {
			base := &unreadableFS{FS: vfs.NewMem()}
			f := &fixture{t: t, Store: openStore(t, Config{FS: base, Directory: "/node"})}
			reference := Reference{makeName(1, 1), f.importPayload(makeName(1, 1), generateData(1, 10))}
			base.errno = errno
			require.ErrorIs(t, f.Verify(t.Context(), reference), errno)
			require.Len(t, f.ListDamaged(), expectedCount, "error: %v", errno)
		})
	}
}
