package faultfs_test

import (
	"errors"
	"io"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/faultfs"
)

type extendedFile interface {
	vfs.File
	SetDirectIO(enabled bool) error
	Allocate(sizeBytes int64) error
	Truncate(sizeBytes int64) error
}

func TestUnsyncedTruncationMayLeaveTheLength(t *testing.T) {
	for _, newDisk := range []func(*testing.T, uint64) disk{newMemoryDisk, newRealDisk} {
		contents := map[string]bool{}
		for seed := range uint64(16) {
			d := newDisk(t, seed)
			require.NoError(t, d.writeDurableFile("unsynced", "abcd").(extendedFile).Truncate(2))
			synced := d.writeDurableFile("synced", "abcd").(extendedFile)
			require.NoError(t, synced.Truncate(1))
			require.NoError(t, synced.Allocate(3))
			require.NoError(t, synced.Sync())
			files := d.readAfterPowerLoss()
			require.Equal(t, "a\x00\x00", files["synced"])
			contents[files["unsynced"]] = true
		}
		require.Equal(t, map[string]bool{"ab": true, "ab\x00\x00": true}, contents)
	}
}

func TestOtherHandlesContinueAfterATruncation(t *testing.T) {
	for _, newDisk := range []func(*testing.T, uint64) disk{newMemoryDisk, newRealDisk} {
		d := newDisk(t, 1)
		writer := d.writeDurableFile("file", "ab")
		require.NoError(t, writer.(extendedFile).Allocate(8))
		other, err := d.OpenReadWrite(d.getPath("file"), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		reader, err := d.Open(d.getPath("file"))
		require.NoError(t, err)
		require.NoError(t, errors.Join(other.(extendedFile).Truncate(4), other.Close()))
		_, err = writer.Write([]byte("c"))
		require.NoError(t, errors.Join(err, writer.Sync()))
		content, err := io.ReadAll(reader)
		require.NoError(t, errors.Join(err, reader.Close()))
		require.Equal(t, "abc\x00", string(content))
		require.Equal(t, "abc\x00", d.readAfterPowerLoss()["file"])
	}
}

func TestAllocationTakesSpaceAndTruncationFreesIt(t *testing.T) {
	d := newMemoryDisk(t, 1)
	require.NoError(t, d.SetFaults(faultfs.Faults{CapacityBytes: 100}))
	first, second := d.createFile("first").(extendedFile), d.createFile("second").(extendedFile)
	require.NoError(t, first.Allocate(80))
	require.ErrorIs(t, second.Allocate(30), syscall.ENOSPC)
	require.NoError(t, first.Truncate(70))
	require.NoError(t, second.Allocate(30))
}

func TestDirectIORequiresAlignment(t *testing.T) {
	file := newMemoryDisk(t, 1).createFile("file").(extendedFile)
	require.NoError(t, file.SetDirectIO(true))
	_, err := file.WriteAt(make([]byte, 100), 0)
	require.ErrorIs(t, err, syscall.EINVAL)
	_, err = file.ReadAt(make([]byte, blockBytes), 1)
	require.ErrorIs(t, err, syscall.EINVAL)
	require.NoError(t, file.SetDirectIO(false))
	_, err = file.WriteAt(make([]byte, 100), 0)
	require.NoError(t, err)
}

func TestLinkCountIsKnownOnlyForCreatedFiles(t *testing.T) {
	d := newMemoryDisk(t, 1)
	d.createFile("file")
	require.NoError(t, d.Link(d.getPath("file"), d.getPath("link")))
	info, err := d.Stat(d.getPath("file"))
	require.NoError(t, err)
	require.EqualValues(t, 2, info.Sys().(*syscall.Stat_t).Nlink)
	info, err = faultfs.New(d.Unwrap(), 1).Stat(d.getPath("file"))
	require.NoError(t, err)
	require.Nil(t, info.Sys())
}
