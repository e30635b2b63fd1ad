package faultfs_test

import (
	"io"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/faultfs"
)

func TestBadBlockFailsOverlappingReadsUntilItIsWritten(t *testing.T) {
	const blockBytes = faultfs.BlockBytes
	d := newMemoryDisk(t, 1)
	file := d.writeSyncedFile("a", strings.Repeat("x", 3*blockBytes))
	readTwoBytes := func(offset int64) error {
		_, err := file.ReadAt(make([]byte, 2), offset)
		return err
	}
	require.NoError(t, d.AddBadBlocks([]faultfs.BadBlock{{Path: d.getPath("missing")}, {Path: d.getPath("a"), Offset: blockBytes + 7}}))
	require.NoError(t, d.SetFaults(faultfs.Faults{}))
	require.NoError(t, d.Rename(d.getPath("a"), d.getPath("b")))
	require.NoError(t, readTwoBytes(blockBytes-2))
	require.ErrorIs(t, readTwoBytes(blockBytes-1), syscall.EIO)
	require.ErrorIs(t, readTwoBytes(2*blockBytes-1), syscall.EIO)
	require.NoError(t, readTwoBytes(2*blockBytes))
	reopened, err := d.Open(d.getPath("b"))
	require.NoError(t, err)
	_, err = io.ReadAll(reopened)
	require.ErrorIs(t, err, syscall.EIO)

	_, err = file.WriteAt(make([]byte, blockBytes), blockBytes)
	require.NoError(t, err)
	require.NoError(t, readTwoBytes(blockBytes))
}
