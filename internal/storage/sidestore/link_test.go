package sidestore

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/storage/disk"
	"github.com/milvale/sidelog/internal/storage/faultfs"
)

func (f *fixture) takeTrace() (lines []string) {
	synctest.Wait()
	for _, event := range f.faults.TakeTrace() {
		lines = append(lines, string(event.Operation)+" "+f.fs.PathBase(event.Path))
	}
	return lines
}

func TestImportOrdersItsOperations(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.faults.StartTrace()
		first, second := f.stagePayload("first", generateData(1, 10)), f.stagePayload("second", generateData(2, 10))
		_, err := f.Link([]Link{{first, makeName(1, 1)}, {second, makeName(2, 1)}, {first, makeName(3, 1)}})
		require.NoError(t, err)
		require.Equal(t, []string{
			"create g7-s1.staged", "preallocate g7-s1.staged", "write g7-s1.staged", "sync g7-s1.staged",
			"create g7-s2.staged", "preallocate g7-s2.staged", "write g7-s2.staged", "sync g7-s2.staged",
			"rename g7-s1.staged", "rename g7-s2.staged", "link g7-i1-t1.payload", "sync-directory side",
		}, f.takeTrace())

		f.Release([]FileName{makeName(1, 1)})
		require.Empty(t, f.takeTrace(), "I2: the payload is pinned")
		first.Unpin()
		require.Equal(t, []string{"remove g7-i1-t1.payload"}, f.takeTrace())
		require.EqualValues(t, 2*disk.BlockBytes, f.GetSpace().UsedBytes, "index 3 still uses the blocks")
	})
}

func TestReferencesAreCounted(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		name, payload := makeName(1, 1), f.stagePayload("upload", generateData(1, 10))
		f.linkPayload(payload, name)
		f.linkPayload(payload, name)
		payload.Unpin()
		payload.Unpin()
		f.Release([]FileName{name})
		require.Equal(t, []string{name.String()}, f.listFiles())
		f.Release([]FileName{name})
		f.requireEmpty()
		require.Panics(t, func() { f.Release([]FileName{name}) })
	})
}

func TestLinkSurvivesAnUnlinkOfTheSameName(t *testing.T) {
	// The first name's unlink is under way; the second is queued behind it.
	for _, name := range []FileName{makeName(1, 1), makeName(2, 1)} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.importPayload(makeName(1, 1), generateData(1, 10))
			f.importPayload(makeName(2, 1), generateData(2, 10))
			f.setRules(makeRule(faultfs.OperationRemove, faultfs.Rule{Delay: time.Second, Count: 1}))
			f.Release([]FileName{makeName(1, 1), makeName(2, 1)})
			synctest.Wait()

			data := generateData(3, 20)
			f.importPayload(name, data)
			advanceTime(time.Minute)
			require.Equal(t, []string{name.String()}, f.listFiles())
			requireFileData(t, f.fs, f.getPath(name.String()), data)
		})
	}
}

func TestLinkTakesANameFromAPinnedPayload(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		name, oldData, newData := makeName(1, 1), generateData(1, 10), generateData(2, 10)
		oldPayload, newPayload := f.stagePayload("old", oldData), f.stagePayload("new", newData)
		f.linkPayload(oldPayload, name)
		_, err := f.Link([]Link{{newPayload, makeName(2, 1)}, {newPayload, name}})
		require.ErrorContains(t, err, "still referenced with another payload")

		f.Release([]FileName{name})
		f.linkPayload(newPayload, name)
		requireFileData(t, f.fs, f.getPath(name.String()), newData)
		requirePayloadData(t, oldData, oldPayload)
		oldPayload.Unpin()
		newPayload.Unpin()
		require.Equal(t, []string{name.String()}, f.listFiles(), "the failed Link kept a reference")
	})
}

func TestLinkWaitsForTheSyncOfAnExistingName(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		name, payload := makeName(1, 1), f.stagePayload("upload", generateData(1, 10))
		f.setRules(makeRule(faultfs.OperationSyncDirectory, faultfs.Rule{Stall: true}))
		results := make(chan error, 8)
		f.faults.StartTrace()
		for range cap(results) {
			go func() {
				_, err := f.Link([]Link{{payload, name}})
				results <- err
			}()
			synctest.Wait()
		}
		require.Empty(t, results, "I1")
		f.setRules()
		for range cap(results) {
			require.NoError(t, <-results)
		}
		require.Equal(t, []string{"rename g7-s1.staged", "sync-directory side", "sync-directory side"}, f.takeTrace())
	})
}

func TestFailedDirectorySyncIsFatal(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		payload := f.stagePayload("upload", generateData(1, 10))
		f.setRules(makeRule(faultfs.OperationSyncDirectory, faultfs.Rule{Error: faultfs.EIO, Count: 1}))
		for range 2 {
			_, err := f.Link([]Link{{payload, makeName(1, 1)}})
			require.ErrorIs(t, err, syscall.EIO)
		}
		require.Len(t, f.fatals, 1)
		require.Nil(t, f.Acquire(testGroupID, payload.PayloadInfo()))
		_, err := stageData(f.Store, "other", nil)
		require.ErrorIs(t, err, syscall.EIO)
	})
}

func TestStagedPayloadExpiresUnlessAcquired(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		data := generateData(1, 10)
		payload := f.stagePayload("upload", data)
		payloadInfo := payload.PayloadInfo()
		payload.Unpin()
		advanceTime(stagedGracePeriod - time.Nanosecond)
		payload = f.Acquire(testGroupID, payloadInfo)
		advanceTime(time.Hour)
		requirePayloadData(t, data, payload)

		payload.Unpin()
		advanceTime(stagedGracePeriod)
		require.Nil(t, f.Acquire(testGroupID, payloadInfo))
		f.requireEmpty()

		f.stagePayload("discarded", data).Discard()
		f.requireEmpty()
	})
}

func TestAcquireComparesTheWholePayloadInfo(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		oldData, newData := generateData(1, 10), generateData(2, 10)
		oldPayloadInfo := f.stagePayload("upload", oldData).PayloadInfo()
		f.stagePayload("upload", newData)
		requirePayloadData(t, oldData, f.Acquire(testGroupID, oldPayloadInfo))
		requirePayloadData(t, newData, f.AcquireUpload(testGroupID, []byte("upload")))

		require.Nil(t, f.Acquire(testGroupID+1, oldPayloadInfo))
		changed := oldPayloadInfo.CloneVT()
		changed.ChunkChecksums[0]++
		require.Nil(t, f.Acquire(testGroupID, changed))
	})
}

func TestFailedUnlinkIsRetried(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.importPayload(makeName(1, 1), generateData(1, 10))
		f.setRules(makeRule(faultfs.OperationRemove, faultfs.Rule{Error: faultfs.EIO, Count: 2}))
		f.Release([]FileName{makeName(1, 1)})
		require.Len(t, f.listFiles(), 1)
		require.NotZero(t, f.GetSpace().UsedBytes)
		advanceTime(2 * unlinkRetryInterval)
		f.requireEmpty()
	})
}

func TestUnlinkBypassesASaturatedScheduler(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.importPayload(makeName(1, 1), generateData(1, 10))
		defer f.GetQueue().Submit(scheduler.Request{CostBytes: 1 << 30}).Release()
		f.Release([]FileName{makeName(1, 1)})
		require.Len(t, f.listFiles(), 1)
		advanceTime(maxUnlinkDelay)
		require.Empty(t, f.listFiles())
	})
}
