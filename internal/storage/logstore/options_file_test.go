package logstore

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// I13: Pebble's OPTIONS file holds no state, and every start replaces it.
func TestDamagedOptionsFileHasNoEffect(t *testing.T) {
	t.Parallel()
	fileSystem, directory := vfs.NewMem(), dataDirectory+"/"+DirectoryName
	config := Config{FS: fileSystem, Directory: dataDirectory, BootID: 1, Logger: slog.New(slog.DiscardHandler)}
	store, err := Open(config)
	require.NoError(t, err)
	stamp := store.GetSyncPosition()
	require.NoError(t, store.Close())

	for _, damagedText := range []string{"=", "leveldb.BytewiseComparator", "pebble.concatenate", "[Options]"} {
		names, err := fileSystem.List(directory)
		require.NoError(t, err)
		damagedCount := 0
		for _, name := range names {
			if strings.HasPrefix(name, "OPTIONS-") {
				data, err := fileSystem.UnsafeGetFileDataBuffer(directory + "/" + name)
				require.NoError(t, err)
				data[strings.Index(string(data), damagedText)] ^= 1
				damagedCount++
			}
		}
		require.Equal(t, 1, damagedCount)
		for _, isReadOnly := range []bool{true, false} {
			config.BootID, config.MustExist, config.ReadOnly = config.BootID+1, true, isReadOnly
			store, err = Open(config)
			require.NoError(t, err, damagedText)
			require.True(t, store.HasReached(stamp))
			require.NoError(t, store.Close())
		}
	}
}
