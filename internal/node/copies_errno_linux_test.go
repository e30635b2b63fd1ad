package node

import (
	"io/fs"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/sidestore"
)

// openErrorFS fails each Open with errno.
type openErrorFS struct {
	vfs.FS
	errno syscall.Errno
}

func (f openErrorFS) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	return nil, &fs.PathError{Op: "open", Path: name, Err: f.errno}
}

// A recovery continues without a damaged copy, but must not omit an intact one after a temporary error.
func TestRecoveryCountsOnlyErrorsAboutASideFileAsDamage(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		for errno, expectedErr := range map[syscall.Errno]error{
			syscall.ENOENT: nil, syscall.EIO: nil, syscall.ENODATA: nil, syscall.EILSEQ: nil, syscall.EBADMSG: nil, syscall.EUCLEAN: nil,
			syscall.EMFILE: syscall.EMFILE, syscall.ENOMEM: syscall.ENOMEM,
		} {
			service := &recoveryService{fs: openErrorFS{errno: errno}, directory: c.nodes[0].directory}
			chunk, err := service.readUncheckedChunk(sidestore.FileName{GroupID: 2, Index: 1, Term: 1}, 0)
			require.ErrorIs(t, err, expectedErr, "errno: %v", errno)
			require.Empty(t, chunk)
		}
	})
}
