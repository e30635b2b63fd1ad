package logstore

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/pb"
)

// cachedFS reads the files of its embedded FS, which stands for the page cache, and those of device with O_DIRECT.
type cachedFS struct {
	vfs.FS
	device vfs.FS
}

func (fs cachedFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	cached, cachedErr := fs.FS.Open(path, options...)
	stored, err := fs.device.Open(path, options...)
	return &cachedFile{File: cached, stored: stored}, errors.Join(cachedErr, err)
}

type cachedFile struct {
	vfs.File
	stored   vfs.File
	isDirect bool
}

func (f *cachedFile) SetDirectIO(enabled bool) error { f.isDirect = enabled; return nil }
func (f *cachedFile) Allocate(int64) error           { return errors.ErrUnsupported }
func (f *cachedFile) Truncate(int64) error           { return errors.ErrUnsupported }

func (f *cachedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.isDirect {
		return f.stored.ReadAt(buffer, offset)
	}
	return f.File.ReadAt(buffer, offset)
}

// I13: a voter may leave once the others have passed this check.
func TestRecountFindsDamageBelowThePageCache(t *testing.T) {
	t.Parallel()
	for _, format := range []string{"format1", "format2"} {
		t.Run(format, func(t *testing.T) {
			n := newTestNode(t, vfs.NewMem(), 1)
			n.runScript("open\ncreate g2\nappend g2 index=2 term=2 100 101 102\ncommit")
			if format == "format1" {
				n.moveEntriesToPebble()
			}
			entry := readFirstEntry(t, n.store, 2)
			require.NoError(t, n.store.db.Flush())
			paths, err := n.store.listTablePaths()
			require.NoError(t, err)
			n.close()
			cache, err := n.fs.CrashImage(1)
			require.NoError(t, err)
			countDamage := func() uint64 {
				store, err := Open(Config{FS: cachedFS{cache, n.fs}, Directory: dataDirectory, MustExist: true, ReadOnly: true, Logger: slog.New(slog.DiscardHandler)})
				require.NoError(t, err)
				defer store.Close()
				require.Equal(t, entry.Encode(), readFirstEntry(t, store, 2).Encode())
				check, err := store.Recount(2, 0, 0, nil)
				require.NoError(t, err)
				return check.DamagedCount
			}
			require.Zero(t, countDamage())
			if format == "format1" {
				n.flipBit(paths[0], 20)
			} else {
				n.damageEntries(entry)
			}
			require.EqualValues(t, 1, countDamage())
		})
	}
}

func TestRecountAfterAScanReadsOnlySuspectGroupsFromTheDevice(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, vfs.NewMem(), 1)
	n.runScript("open\ncreate g2\nappend g2 index=2 term=2 100 101 102\ncommit")
	entry := readFirstEntry(t, n.store, 2)
	require.NoError(t, n.store.db.Flush())
	n.close()
	cache, err := n.fs.CrashImage(1)
	require.NoError(t, err)
	n.damageEntries(entry)
	store, err := Open(Config{FS: cachedFS{cache, n.fs}, Directory: dataDirectory, MustExist: true, ReadOnly: true, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer store.Close()
	for suspectID, expectedCount := range map[uint64]uint64{2: 1, 3: 0} {
		scan := &SegmentScan{suspects: map[uint64][]*pb.EntryRange{suspectID: {{First: 2, Last: 2}}}}
		check, err := store.RecountAfter(scan, 2, 0, 0, nil)
		require.NoError(t, err)
		require.Equal(t, expectedCount, check.DamagedCount)
	}
}
