package sidestore

import (
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/faultfs"
)

const mebibyte = 1 << 20

func TestLevelsFollowTheCap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, vfs.NewMem(), 64*mebibyte)
		for _, step := range []struct {
			mainStoreMiB              int64
			level                     string
			admitsImport, admitsFetch bool
		}{
			{0, "ok", true, true},
			{48, "imports-refused", false, true},
			{57, "writes-refused", false, false},
			{70, "exhausted", false, false},
			{10, "ok", true, true},
		} {
			f.SetMainStoreBytes(step.mainStoreMiB * mebibyte)
			require.Equal(t, step.level, f.GetSpaceLevel().String())
			for priority, admits := range map[Priority]bool{PriorityImport: step.admitsImport, PriorityBackground: step.admitsFetch} {
				writer, err := f.Stage(StageRequest{SizeBytes: mebibyte, Priority: priority})
				if !admits {
					require.ErrorIs(t, err, ErrNoSpace)
					continue
				}
				require.NoError(t, err)
				writer.Abort()
				synctest.Wait()
			}
		}
	})
}

func TestReserveScalesWithTheDisk(t *testing.T) {
	for _, test := range []struct{ totalBytes, mainStoreBytes, reserveBytes int64 }{
		{64 << 20, 0, 16 << 20},
		{1 << 30, 0, 136 << 20},
		{4 << 40, 0, 1 << 30},
		{4 << 40, 64 << 30, 5 << 30},
	} {
		limit := newSpaceLimit(test.totalBytes, test.totalBytes, test.mainStoreBytes)
		require.Equal(t, test.reserveBytes, test.totalBytes-limit.getHeadroomBytes(PriorityImport))
	}
}

func TestReservationsPrecedeTheFirstByte(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, vfs.NewMem(), 64*mebibyte)
		large := f.startUpload("large", 44*mebibyte)
		_, err := f.Stage(StageRequest{SizeBytes: 5 * mebibyte})
		require.ErrorIs(t, err, ErrNoSpace)

		growing := f.startUpload("growing", UnknownSize)
		require.NoError(t, writeData(growing, generateData(1, 4*mebibyte)))
		require.ErrorIs(t, writeData(growing, generateData(2, 1)), ErrNoSpace)
		large.Abort()
		f.requireEmpty()
	})
}

func (f *fixture) setFreeBytes(freeBytes int64) {
	require.NoError(f.t, f.faults.SetFaults(faultfs.Faults{FreeBytes: &freeBytes}))
}

// newBallastFixture returns a store on a file system that reports its usage.
func newBallastFixture(t *testing.T) *fixture {
	f := newFixture(t, vfs.NewMem(), 0)
	require.NoError(t, f.faults.SetFaults(faultfs.Faults{CapacityBytes: 64 * mebibyte}))
	advanceTime(spacePollInterval)
	require.True(t, f.hasBallast())
	return f
}

func (f *fixture) hasBallast() bool {
	_, err := f.fs.Stat(f.space.ballast.path)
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
		data := generateData(1, maxWrittenBallastBytes+mebibyte)
		_, err = wal.Write(slices.Clone(data[:100])) // Write may modify its argument.
		require.NoError(t, err)
		require.False(t, f.hasBallast())

		// This write exceeds the ballast and waits for space.
		time.AfterFunc(10*time.Minute, func() { _ = f.faults.SetFaults(faultfs.Faults{CapacityBytes: 64 * mebibyte}) })
		_, err = wal.Write(slices.Clone(data[100:]))
		require.NoError(t, err)
		requireFileData(t, f.fs, "/node/1.log", data)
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
		filler := newBallast(f.faults, "/node/filler", f.logger)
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
