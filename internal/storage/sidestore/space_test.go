package sidestore

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/storage/disk"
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
			for class, admits := range map[scheduler.Class]bool{scheduler.ClassImport: step.admitsImport, scheduler.ClassCatchUp: step.admitsFetch} {
				writer, err := f.Stage(StageRequest{SizeBytes: mebibyte, Class: class})
				if !admits {
					require.ErrorIs(t, err, disk.ErrNoSpace)
					continue
				}
				require.NoError(t, err)
				writer.Abort()
				synctest.Wait()
			}
		}
	})
}

func TestReservationsPrecedeTheFirstByte(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, vfs.NewMem(), 64*mebibyte)
		large := f.startUpload("large", 44*mebibyte)
		_, err := f.Stage(StageRequest{SizeBytes: 5 * mebibyte, Class: scheduler.ClassImport})
		require.ErrorIs(t, err, disk.ErrNoSpace)

		growing := f.startUpload("growing", UnknownSize)
		require.NoError(t, writeData(growing, generateData(1, 4*mebibyte)))
		require.ErrorIs(t, writeData(growing, generateData(2, 1)), disk.ErrNoSpace)
		large.Abort()
		f.requireEmpty()
	})
}
