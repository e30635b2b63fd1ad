package logstore

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// The first WAL has no sync offsets, so Pebble takes any damage in it for a torn end (I7).
func TestDamageToTheFirstWALLosesNoCommitSilently(t *testing.T) {
	skipEnumerationInRaceBuild(t)
	t.Parallel()
	for _, lastCommand := range []string{"commit", "checkpoint", "compact"} {
		n := newTestNode(t, vfs.NewMem(), 1)
		n.disableMaintenance = true
		n.runScript("open\ncreate g2\ncommit\nvote g2 term=3\ncommit\n" + lastCommand)
		position := n.store.GetSyncPosition()
		image, err := n.fs.CrashImage(1)
		require.NoError(t, err)
		n.close()
		paths := listWALPaths(t, image)
		require.Len(t, paths, 1)
		content, err := image.UnsafeGetFileDataBuffer(paths[0])
		require.NoError(t, err)
		for offset := 0; offset < min(len(content), 12<<10); offset += 1 + offset/8 {
			description := fmt.Sprintf("offset %d after %s", offset, lastCommand)
			content[offset] ^= 0xff
			if store, err := Open(Config{FS: image, Directory: dataDirectory, ReadOnly: true, MustExist: true, Logger: slog.New(slog.DiscardHandler)}); err != nil {
				require.ErrorIs(t, err, ErrDamaged, description)
			} else {
				require.True(t, store.HasReached(position), description)
				require.NoError(t, store.Close())
			}
			content[offset] ^= 0xff
		}
	}
}
