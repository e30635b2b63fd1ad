package disk

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/faultfs"
)

const mebibyte = 1 << 20

func TestReserveScalesWithTheDisk(t *testing.T) {
	for _, test := range []struct{ totalBytes, mainStoreBytes, reserveBytes int64 }{
		{64 << 20, 0, 16 << 20},
		{1 << 30, 0, 136 << 20},
		{4 << 40, 0, 1 << 30},
		{4 << 40, 64 << 30, 5 << 30},
	} {
		limit := newSpaceLimit(test.totalBytes, test.totalBytes, test.mainStoreBytes)
		require.Equal(t, test.reserveBytes, test.totalBytes-limit.getImportHeadroomBytes())
	}
}

func (f *fixture) setFreeBytes(freeBytes int64) {
	require.NoError(f.t, f.faults.SetFaults(faultfs.Faults{FreeBytes: &freeBytes}))
}

// newBallastFixture returns a store on a file system that reports its usage.
func newBallastFixture(t *testing.T) *fixture {
	f := newFixture(t)
	require.NoError(t, f.faults.SetFaults(faultfs.Faults{CapacityBytes: 64 * mebibyte}))
	advanceTime(spacePollInterval)
	require.True(t, f.hasBallast())
	return f
}

func (f *fixture) hasBallast() bool {
	_, err := f.faults.Stat(f.space.ballast.path)
	return err == nil
}

func TestWALUsesTheBallastAndLevelsRecover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newBallastFixture(t)
		wal, err := f.MainStoreFS().Create("/node/1.log", walCategory)
		require.NoError(t, err)
		defer wal.Close()

		f.setFreeBytes(0)
		advanceTime(spacePollInterval)
		require.Equal(t, SpaceExhausted, f.GetSpaceLevel())
		data := generateData(maxWrittenBallastBytes + mebibyte)
		_, err = wal.Write(slices.Clone(data[:100])) // Write may modify its argument.
		require.NoError(t, err)
		require.False(t, f.hasBallast())

		// This write exceeds the ballast and waits for space.
		time.AfterFunc(10*time.Minute, func() { _ = f.faults.SetFaults(faultfs.Faults{CapacityBytes: 64 * mebibyte}) })
		_, err = wal.Write(slices.Clone(data[100:]))
		require.NoError(t, err)
		file, err := f.faults.Open("/node/1.log")
		require.NoError(t, err)
		defer file.Close()
		written, err := io.ReadAll(file)
		require.NoError(t, err)
		require.True(t, slices.Equal(data, written), "the WAL has other bytes")
		advanceTime(spacePollInterval)
		require.Equal(t, SpaceOK, f.GetSpaceLevel())
		require.True(t, f.hasBallast())

		f.setFreeBytes(0)
		time.AfterFunc(time.Minute, f.StopWaitingForSpace)
		_, err = wal.Write(slices.Clone(data))
		require.ErrorIs(t, err, syscall.ENOSPC)
	})
}

func TestCompactionOnAFullDiskPausesAndKeepsTheBallast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newBallastFixture(t)
		mainStoreFS := f.MainStoreFS()
		table, err := mainStoreFS.Create("/node/1.sst", compactionCategory)
		require.NoError(t, err)
		defer table.Close()
		f.setFreeBytes(0)
		startTime := time.Now()
		_, err = table.Write(make([]byte, mebibyte))
		require.ErrorIs(t, err, syscall.ENOSPC)
		require.Zero(t, time.Since(startTime), "the incomplete table holds its blocks during the pause")
		nextTable, err := mainStoreFS.Create("/node/2.sst", compactionCategory)
		require.NoError(t, err)
		defer nextTable.Close()
		require.Equal(t, diskFullRetryInterval, time.Since(startTime))
		require.True(t, f.hasBallast())
	})
}

func TestRewriteBallastServesOnlyWhatFreesSpaceAndGrowsBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newBallastFixture(t)
		f.SetMainStoreBytes(8 * mebibyte)
		advanceTime(2 * spacePollInterval)
		writeTable := func(category vfs.DiskWriteCategory) error {
			table, err := f.MainStoreFS().Create("/node/table", category)
			require.NoError(t, err)
			_, err = table.Write(make([]byte, GetSegmentBytes(f.GetCapacityBytes())))
			require.NoError(t, table.Close())
			require.NoError(t, f.faults.Remove("/node/table"))
			return err
		}
		require.NoError(t, f.faults.Remove(f.space.ballast.path))
		filler := newBallast(f.faults, "/node/filler", f.config.Logger)
		for range 3 {
			filler.growFile(filler.measureBytes() + f.space.measureFreeBytes())
			require.Zero(t, f.space.measureFreeBytes())
			require.ErrorIs(t, writeTable(compactionCategory), syscall.ENOSPC)
			require.ErrorIs(t, writeTable(flushCategory), syscall.ENOSPC)
			require.NoError(t, writeTable(SurvivorCategory))
			require.True(t, filler.shrinkFile(mebibyte/8)) // The garbage of the victim.
			advanceTime(spacePollInterval)
		}
	})
}

// The checkpoint that ends a rewrite needs space while the rewrite still holds the ballast.
func TestWALUsesTheUnwrittenEndOfABorrowedBallast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const path = "/node/" + SegmentPrefix + "1.data"
		f := newBallastFixture(t)
		f.SetMainStoreBytes(8 * mebibyte)
		advanceTime(2 * spacePollInterval)
		wal, err := f.MainStoreFS().Create("/node/1.log", walCategory)
		require.NoError(t, err)
		defer wal.Close()
		f.space.ballast.removeFile()
		f.space.startBallast.shrinkFile(unlimitedBytes)
		f.setFreeBytes(0)
		advanceTime(spacePollInterval)
		segment, borrowedBytes := f.BorrowRewriteBallast(path)
		survivors := generateData(mebibyte/4 + 1)
		_, err = segment.Write(slices.Clone(survivors))
		require.NoError(t, errors.Join(err, segment.Close()))

		f.StopWaitingForSpace()
		var writtenBytes int64
		for ; err == nil; writtenBytes += BlockBytes {
			_, err = wal.Write(make([]byte, BlockBytes))
		}
		require.GreaterOrEqual(t, writtenBytes, borrowedBytes-int64(len(survivors)))
		file, err := f.faults.Open(path)
		require.NoError(t, err)
		defer file.Close()
		stored, err := io.ReadAll(file)
		require.NoError(t, err)
		require.True(t, bytes.HasPrefix(stored, survivors), "the release has cut off the copy")
	})
}

// The second rewrite can fill its file. Its checkpoint then needs the end of the first one's, which only that checkpoint returns.
func TestWALUsesTheFirstBorrowedBallastDuringASecondRewrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const victimPath = "/node/" + SegmentPrefix + "1.log"
		f := newBallastFixture(t)
		f.SetMainStoreBytes(8 * mebibyte)
		advanceTime(2 * spacePollInterval)
		writeBlock := func(file vfs.File) error {
			_, err := file.Write(make([]byte, BlockBytes))
			return errors.Join(err, file.Close())
		}
		victim, err := f.faults.Create(victimPath, SegmentCategory)
		require.NoError(t, err)
		require.NoError(t, writeBlock(victim))
		wal, err := f.MainStoreFS().Create("/node/1.log", walCategory)
		require.NoError(t, err)
		f.setFreeBytes(0)
		advanceTime(spacePollInterval)
		f.space.ballast.removeFile()
		f.space.startBallast.shrinkFile(unlimitedBytes)
		f.setFreeBytes(0)

		first, _ := f.BorrowRewriteBallast("/node/" + SegmentPrefix + "2.data")
		require.NoError(t, writeBlock(first))
		require.True(t, f.ReplaceRewriteBallast(victimPath))
		second, borrowedBytes := f.BorrowRewriteBallast("/node/" + SegmentPrefix + "3.data")
		require.EqualValues(t, BlockBytes, borrowedBytes)
		require.NoError(t, writeBlock(second))
		f.StopWaitingForSpace()
		require.NoError(t, writeBlock(wal))
	})
}

// A restart with a lower cap keeps the larger file.
func TestReserveIsLowBeforeAnOversizedStartBallastHasNoSpareBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newBallastFixture(t)
		b := &f.space.startBallast
		b.growFile(4 * f.space.computeStartBallastBytes(f.space.getBallastBytes()))
		f.FinishStart()
		require.True(t, f.space.ballast.removeFile())
		require.True(t, b.shrinkFile(b.getReleasableBytes()*3/4))
		f.setFreeBytes(0)
		advanceTime(spacePollInterval)
		require.Equal(t, SpaceReserveLow, f.GetSpaceLevel())
	})
}
